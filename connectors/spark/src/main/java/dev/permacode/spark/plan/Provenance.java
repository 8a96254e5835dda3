package dev.permacode.spark.plan;

import dev.permacode.client.Mark;
import java.util.List;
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
  /** A column of an Iceberg table whose mark covers all that is read of it. */
  public record OfTable(Mark mark, String table) {}

  /** A column of plain Parquet files. */
  public record Scan(ParquetFiles files, String column) {}
}
