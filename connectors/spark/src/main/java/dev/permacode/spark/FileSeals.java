package dev.permacode.spark;

import dev.permacode.core.MarkSeals;
import dev.permacode.spark.plan.InspectedFiles;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData;
import org.jspecify.annotations.Nullable;

/** Checks the {@linkplain MarkSeals seals} of one column of a Parquet file. */
final class FileSeals {
  private FileSeals() {}

  /**
   * Whether the command or Spark wrote the mark. It parses the footer itself, since Spark's reader
   * drops a chunk's metadata.
   */
  static boolean isMarkOwn(
      FileSystem files, FileStatus file, Predicate<String> isColumn, @Nullable String markInTable)
      throws IOException {
    FileMetaData footer =
        Util.readFileMetaData(new ByteArrayInputStream(InspectedFiles.footerOf(files, file)));
    List<MarkSeals.Chunk> chunks =
        footer.row_groups.stream()
            .flatMap(
                group ->
                    group.columns.stream()
                        .filter(it -> isColumn.test(String.join(".", it.meta_data.path_in_schema)))
                        .filter(it -> mayHaveCodes(it.meta_data))
                        .map(it -> describe(group, it)))
            .toList();
    List<String> keys = footer.key_value_metadata.stream().map(note -> note.key).toList();
    return MarkSeals.isMarkOwn(chunks, markInTable, footer.created_by, keys);
  }

  private static boolean mayHaveCodes(ColumnMetaData chunk) {
    return chunk.num_values > (chunk.statistics == null ? 0 : chunk.statistics.null_count);
  }

  private static MarkSeals.Chunk describe(RowGroup group, ColumnChunk placed) {
    ColumnMetaData chunk = Objects.requireNonNull(placed.meta_data);
    List<KeyValue> notes = Objects.requireNonNullElse(chunk.key_value_metadata, List.of());
    return new MarkSeals.Chunk(
        notes.stream()
            .filter(note -> note.key.equals(MarkSeals.KEY))
            .findFirst()
            .map(note -> note.value)
            .orElse(null),
        chunk.encodings.stream().map(String::valueOf).toList(),
        chunk.isSetEncoding_stats(),
        placed.isSetOffset_index_offset(),
        group.isSetOrdinal(),
        placed.file_offset);
  }

  /** Python's. It reads all of the codes. */
  static boolean fitCodes(List<String> seals, ParquetFileReader file, Predicate<String> isColumn)
      throws IOException {
    if (seals.isEmpty()) {
      return false;
    }
    MarkSeals.OfCodes codes = new MarkSeals.OfCodes();
    List<BlockMetaData> rowGroups = file.getRowGroups();
    for (int rowGroup = 0; rowGroup < rowGroups.size(); rowGroup++) {
      for (ColumnChunkMetaData chunk : rowGroups.get(rowGroup).getColumns()) {
        if (chunk.getValueCount() > 0 && isColumn.test(chunk.getPath().toDotString())) {
          HighestCode.forEachCode(file, rowGroup, chunk, codes::add);
        }
      }
    }
    return codes.fitsAny(seals);
  }
}
