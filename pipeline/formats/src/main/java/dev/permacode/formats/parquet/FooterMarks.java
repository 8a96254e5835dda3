package dev.permacode.formats.parquet;

import dev.permacode.core.MarkKeys;
import dev.permacode.core.MarkSeals;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;

/**
 * The marks that say whose codes a file's columns hold. Each is in the footer under a key of its
 * own, and in any schema of Spark's or Arrow's, which is all that their programs write or show.
 */
final class FooterMarks {
  private FooterMarks() {}

  /** By column. Tools carry a footer's keys over to files that have lost the column. */
  static Map<String, List<String>> read(Footer footer) {
    Map<String, String> stored = StoredSchemas.asMap(footer.metadata().key_value_metadata);
    String sparkText = stored.getOrDefault(SparkSchema.KEY, "");
    SparkSchema spark = sparkText.contains("permacode.") ? SparkSchema.parse(sparkText) : null;
    Map<String, Map<String, String>> arrow =
        stored.containsKey(ArrowSchema.KEY)
            ? ArrowSchema.notesOfFields(stored.get(ArrowSchema.KEY))
            : Map.of();
    Map<String, List<String>> marks = new HashMap<>();
    for (String column : footer.names()) {
      List<String> found =
          MarkKeys.findAll(
              column,
              key -> Stream.ofNullable(stored.get(key)),
              key ->
                  Stream.concat(
                      Optional.ofNullable(spark)
                          .flatMap(schema -> schema.metadataOf(column))
                          .flatMap(metadata -> metadata.path(key).stringValueOpt())
                          .stream(),
                      Stream.ofNullable(arrow.getOrDefault(column, Map.of()).get(key))));
      if (!found.isEmpty()) {
        marks.put(column, found);
      }
    }
    return marks;
  }

  /**
   * Replaces every mark that the column had, and seals its chunks. It adds no schema of Spark's,
   * which would overrule Spark's settings and outlive its columns.
   */
  static void write(FileMetaData metadata, String column, String mark) {
    Map<String, String> stored = StoredSchemas.asMap(metadata.key_value_metadata);
    stored.put(MarkKeys.inTable(column), mark);
    seal(metadata, column, MarkSeals.ofChunk(mark));
    stored.computeIfPresent(ArrowSchema.KEY, (_, text) -> ArrowSchema.withMark(text, column, mark));
    SparkSchema spark = SparkSchema.parse(stored.get(SparkSchema.KEY));
    if (spark != null) {
      spark
          .metadataOf(column)
          .ifPresent(own -> own.put(MarkKeys.OF_COLUMN, mark).remove(MarkKeys.OF_FIRST_RELEASE));
      stored.put(SparkSchema.KEY, spark.toString());
    }
    metadata.setKey_value_metadata(StoredSchemas.asList(stored));
  }

  /** Puts the seal on each of the column's chunks. */
  static void seal(FileMetaData metadata, String column, String seal) {
    for (RowGroup group : metadata.row_groups) {
      for (ColumnChunk chunk : chunksOf(group, column).toList()) {
        Map<String, String> notes = StoredSchemas.asMap(chunk.meta_data.key_value_metadata);
        notes.put(MarkSeals.KEY, seal);
        chunk.meta_data.setKey_value_metadata(StoredSchemas.asList(notes));
      }
    }
  }

  /** Those of the marked columns whose marks are copies, each with any seals of Python's. */
  static Map<String, List<String>> copiesAmong(Collection<String> marked, FileMetaData metadata) {
    Map<String, List<String>> copies = new HashMap<>();
    for (String column : marked) {
      Map<String, String> stored = StoredSchemas.asMap(metadata.key_value_metadata);
      String mark = stored.get(MarkKeys.inTable(column));
      List<MarkSeals.Chunk> chunks =
          metadata.row_groups.stream()
              .flatMap(
                  group ->
                      chunksOf(group, column)
                          .filter(it -> mayHaveCodes(it.meta_data))
                          .map(it -> describe(group, it)))
              .toList();
      if (!MarkSeals.isMarkOwn(chunks, mark, metadata.created_by, stored.keySet())) {
        Map<String, String> ofField =
            ArrowSchema.notesOfFields(stored.getOrDefault(ArrowSchema.KEY, ""))
                .getOrDefault(column, Map.of());
        copies.put(
            column,
            Stream.of(stored.get(MarkSeals.inTable(column)), ofField.get(MarkSeals.KEY))
                .filter(Objects::nonNull)
                .toList());
      }
    }
    return copies;
  }

  private static Stream<ColumnChunk> chunksOf(RowGroup group, String column) {
    List<String> path = List.of(column);
    return group.columns.stream().filter(chunk -> path.equals(chunk.meta_data.path_in_schema));
  }

  private static boolean mayHaveCodes(ColumnMetaData chunk) {
    return chunk.num_values > (chunk.statistics == null ? 0 : chunk.statistics.null_count);
  }

  private static MarkSeals.Chunk describe(RowGroup group, ColumnChunk placed) {
    ColumnMetaData chunk = Objects.requireNonNull(placed.meta_data);
    return new MarkSeals.Chunk(
        StoredSchemas.asMap(chunk.key_value_metadata).get(MarkSeals.KEY),
        chunk.encodings.stream().map(String::valueOf).toList(),
        chunk.isSetEncoding_stats(),
        placed.isSetOffset_index_offset(),
        group.isSetOrdinal(),
        placed.file_offset);
  }
}
