package dev.permacode.spark;

import java.io.IOException;
import java.util.List;
import java.util.function.LongConsumer;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnReader;
import org.apache.parquet.column.impl.ColumnReaderImpl;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData;
import org.apache.parquet.io.api.PrimitiveConverter;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;

/** The highest number in a Parquet file's column: by its statistics, or else by its pages. */
final class HighestCode {
  private HighestCode() {}

  /** It is 0 if there is none. */
  static long in(ParquetFileReader file, String column) throws IOException {
    long highest = 0;
    List<BlockMetaData> rowGroups = file.getRowGroups();
    for (int rowGroup = 0; rowGroup < rowGroups.size(); rowGroup++) {
      for (ColumnChunkMetaData chunk : chunksOf(rowGroups.get(rowGroup), column)) {
        Statistics<?> statistics = chunk.getStatistics();
        if (statistics.hasNonNullValue() && statistics.genericGetMax() instanceof Number most) {
          highest = Math.max(highest, most.longValue());
        } else if (!hasOnlyNulls(chunk)) {
          highest = Math.max(highest, read(file, rowGroup, chunk));
        }
      }
    }
    return highest;
  }

  /** As far as its statistics show. Spark may give a default for a column that the file lacks. */
  static boolean hasOnlyNulls(ParquetFileReader file, String column) {
    return file.getRowGroups().stream()
        .filter(rowGroup -> rowGroup.getRowCount() > 0)
        .map(rowGroup -> chunksOf(rowGroup, column))
        .allMatch(
            chunks -> !chunks.isEmpty() && chunks.stream().allMatch(HighestCode::hasOnlyNulls));
  }

  private static boolean hasOnlyNulls(ColumnChunkMetaData chunk) {
    return chunk.getValueCount() <= Math.max(0, chunk.getStatistics().getNumNulls());
  }

  private static List<ColumnChunkMetaData> chunksOf(BlockMetaData rowGroup, String column) {
    return rowGroup.getColumns().stream()
        .filter(chunk -> chunk.getPath().toDotString().equalsIgnoreCase(column))
        .toList();
  }

  private static long read(ParquetFileReader file, int rowGroup, ColumnChunkMetaData chunk)
      throws IOException {
    long[] highest = {0};
    forEachCode(file, rowGroup, chunk, code -> highest[0] = Math.max(highest[0], code));
    return highest[0];
  }

  /** In order, with 0 for a null. */
  static void forEachCode(
      ParquetFileReader file, int rowGroup, ColumnChunkMetaData chunk, LongConsumer taker)
      throws IOException {
    MessageType schema = file.getFileMetaData().getSchema();
    ColumnDescriptor column = schema.getColumnDescription(chunk.getPath().toArray());
    file.setRequestedSchema(new MessageType(schema.getName(), column.getPrimitiveType()));
    PageReadStore pages = file.readRowGroup(rowGroup);
    ColumnReader cells =
        new ColumnReaderImpl(
            column, pages.getPageReader(column), new PrimitiveConverter() {}, null);
    boolean isNarrow = column.getPrimitiveType().getPrimitiveTypeName() == PrimitiveTypeName.INT32;
    for (long left = chunk.getValueCount(); left > 0; left--) {
      if (cells.getCurrentDefinitionLevel() == column.getMaxDefinitionLevel()) {
        taker.accept(isNarrow ? cells.getInteger() : cells.getLong());
      } else {
        taker.accept(0);
      }
      cells.consume();
    }
  }
}
