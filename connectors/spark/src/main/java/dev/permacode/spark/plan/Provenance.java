package dev.permacode.spark.plan;

import dev.permacode.client.Mark;
import java.util.List;
import java.util.Set;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.types.Metadata;

/**
 * Where the paths to a column's cells end. Spark's own metadata can't say: it gives a union that of
 * its first part, and a folder that of one file.
 *
 * @param columns every one that the cells have been in
 * @param lookups the metadata of each lookup that gave some
 * @param breaks what ended each path that leads to no lookup, scan or table, in words
 */
public record Provenance(
    List<Attribute> columns,
    List<Metadata> lookups,
    List<Scan> scans,
    List<OfTable> tables,
    List<String> breaks) {
  /**
   * A column of codes or bitmaps in an Iceberg table of the command's.
   *
   * @param files the kinds that are read. Unless all are covered, the path has a break too.
   */
  public record OfTable(Mark mark, String table, Set<FileKind> files) {
    /** Whether the mark is known to be that of some cells, or there are none. */
    public boolean isMarked() {
      return files.isEmpty() || files.contains(FileKind.COVERED);
    }

    public boolean isCovered() {
      return files.stream().allMatch(FileKind.COVERED::equals);
    }
  }

  /** How a table's file stands to the table's mark. */
  public enum FileKind {
    COVERED,
    /** The command wrote it, in a history that the table has left since. */
    LOST,
    /** Another program added or compacted it. */
    FOREIGN
  }

  /** A column of plain Parquet files. */
  public record Scan(ParquetFiles files, String column) {}
}
