package dev.permacode.formats.parquet;

import dev.permacode.core.Bytes;
import dev.permacode.formats.Source;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;

/**
 * What a table's metadata says of a file that this module has written.
 *
 * @param splitOffsets where each row group starts
 * @param added the file's last columns
 */
public record ParquetSummary(long rows, List<Long> splitOffsets, List<Added> added) {
  /**
   * One of the columns that were written here, and not copied.
   *
   * @param fieldId 0 if it has none
   * @param isText false for a column of values if one of them is not UTF-8
   * @param range from the least to the greatest code. It counts nothing in any other column.
   */
  public record Added(
      String name,
      int fieldId,
      long bytes,
      long nulls,
      boolean isText,
      LongSummaryStatistics range) {}

  public static ParquetSummary of(Source file, int addedColumns) {
    Footer footer = Footer.read(file);
    List<RowGroup> groups = Objects.requireNonNull(footer.metadata().row_groups);
    List<Footer.Column> columns = footer.columns();
    return new ParquetSummary(
        footer.metadata().num_rows,
        groups.stream().map(group -> group.file_offset).toList(),
        columns.subList(columns.size() - addedColumns, columns.size()).stream()
            .map(column -> summaryOf(column, groups))
            .toList());
  }

  private static Added summaryOf(Footer.Column column, List<RowGroup> groups) {
    long bytes = 0;
    long nulls = 0;
    LongSummaryStatistics range = new LongSummaryStatistics();
    for (RowGroup group : groups) {
      ColumnMetaData chunk =
          Objects.requireNonNull(group.columns.get(column.chunkIndex()).meta_data);
      Statistics statistics = Objects.requireNonNull(chunk.statistics);
      bytes += chunk.total_compressed_size;
      nulls += statistics.null_count;
      if (chunk.type == Type.INT64 && statistics.isSetMin_value()) {
        range.accept(Bytes.getLong(statistics.getMin_value(), 0));
        range.accept(Bytes.getLong(statistics.getMax_value(), 0));
      }
    }
    return new Added(
        column.name(),
        column.element().field_id,
        bytes,
        nulls,
        column.element().converted_type == ConvertedType.UTF8,
        range);
  }
}
