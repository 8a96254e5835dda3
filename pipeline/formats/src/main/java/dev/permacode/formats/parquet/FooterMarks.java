package dev.permacode.formats.parquet;

import dev.permacode.core.MarkKeys;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.parquet.format.FileMetaData;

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
   * Replaces every mark that the column had. It adds no schema of Spark's, which would overrule
   * Spark's settings and outlive its columns.
   */
  static void write(FileMetaData metadata, String column, String mark) {
    Map<String, String> stored = StoredSchemas.asMap(metadata.key_value_metadata);
    stored.put(MarkKeys.inTable(column), mark);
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
}
