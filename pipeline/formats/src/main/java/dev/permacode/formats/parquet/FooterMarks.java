package dev.permacode.formats.parquet;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.apache.parquet.format.FileMetaData;
import tools.jackson.databind.JsonNode;

/**
 * The marks that say whose codes a file's columns hold. Each is in the footer under a key of its
 * own, and in Spark's and Arrow's schemas, which are all that their programs write or show.
 */
final class FooterMarks {
  private static final String KEY = "permacode.mark";

  /** What the Spark connector of release 0.1.0 wrote in place of a mark. */
  private static final String IDENTITY_KEY = "permacode.dictionary";

  private FooterMarks() {}

  /** By column. Tools carry a footer's keys over to files that have lost the column. */
  static Map<String, String> read(Footer footer) {
    Map<String, String> stored = StoredSchemas.asMap(footer.metadata().key_value_metadata);
    String sparkText = stored.getOrDefault(SparkSchema.KEY, "");
    SparkSchema spark = sparkText.contains("permacode.") ? SparkSchema.parse(sparkText) : null;
    Set<String> knownToSpark = spark == null ? Set.of() : Set.copyOf(spark.names());
    Map<String, String> knownToArrow =
        stored.containsKey(ArrowSchema.KEY)
            ? ArrowSchema.notesOfFields(stored.get(ArrowSchema.KEY), KEY)
            : Map.of();
    Map<String, String> marks = new HashMap<>();
    for (String column : footer.names()) {
      String mark = stored.get(KEY + "." + column);
      if (mark == null && spark != null && knownToSpark.contains(column)) {
        JsonNode metadata = spark.metadataOf(column);
        mark = metadata.path(metadata.has(KEY) ? KEY : IDENTITY_KEY).stringValue(null);
      }
      if (mark == null) {
        mark = knownToArrow.get(column);
      }
      if (mark != null) {
        marks.put(column, mark);
      }
    }
    return marks;
  }

  /** Gives the file a schema of Spark's, if it has none that fits and its types leave no doubt. */
  static void write(FileMetaData metadata, String column, String mark) {
    Map<String, String> stored = StoredSchemas.asMap(metadata.key_value_metadata);
    stored.put(KEY + "." + column, mark);
    stored.computeIfPresent(
        ArrowSchema.KEY, (_, text) -> ArrowSchema.withNote(text, KEY + "." + column, mark));
    SparkSchema spark = SparkSchema.parse(stored.remove(SparkSchema.KEY));
    if (spark == null || !spark.names().equals(Footer.namesOf(metadata))) {
      spark = SparkSchema.of(metadata.schema);
    }
    if (spark != null) {
      spark.metadataOf(column).put(KEY, mark).remove(IDENTITY_KEY);
      stored.put(SparkSchema.KEY, spark.toString());
    }
    metadata.setKey_value_metadata(StoredSchemas.asList(stored));
  }
}
