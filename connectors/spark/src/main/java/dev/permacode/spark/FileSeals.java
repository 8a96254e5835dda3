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
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.Util;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData;
import org.jspecify.annotations.Nullable;

/** Checks the {@linkplain MarkSeals seals} of one column of a Parquet file. */
final class FileSeals {
  private FileSeals() {}

  /** The command's. It parses the footer itself, since Spark's reader drops a chunk's metadata. */
  static boolean areOnChunks(
      FileSystem files, FileStatus file, Predicate<String> isColumn, @Nullable String markInTable)
      throws IOException {
    byte[] footer = InspectedFiles.footerOf(files, file);
    List<MarkSeals.Chunk> chunks =
        Util.readFileMetaData(new ByteArrayInputStream(footer)).row_groups.stream()
            .flatMap(group -> group.columns.stream())
            .map(chunk -> chunk.meta_data)
            .filter(it -> isColumn.test(String.join(".", it.path_in_schema)))
            .filter(it -> it.num_values > (it.statistics == null ? 0 : it.statistics.null_count))
            .map(FileSeals::describe)
            .toList();
    return MarkSeals.areSealed(chunks, markInTable);
  }

  private static MarkSeals.Chunk describe(ColumnMetaData chunk) {
    List<KeyValue> notes = Objects.requireNonNullElse(chunk.key_value_metadata, List.of());
    return new MarkSeals.Chunk(
        notes.stream()
            .filter(note -> note.key.equals(MarkSeals.KEY))
            .findFirst()
            .map(note -> note.value)
            .orElse(null),
        chunk.encodings.stream().map(String::valueOf).toList(),
        chunk.isSetEncoding_stats());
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
