package dev.permacode.formats.parquet;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.SchemaElement;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Writers leave a schema of their own in the footer, and their readers believe it over Parquet's.
 * Each is given the new column, or else dropped, which sends readers back to Parquet's.
 */
final class StoredSchemas {
  private static final Set<String> DROPPED =
      Set.of(
          "avro.schema",
          "iceberg.schema",
          "parquet.avro.schema",
          "parquet.proto.class",
          "parquet.proto.descriptor",
          "pig.schema",
          "thrift.class",
          "thrift.descriptor");

  private StoredSchemas() {}

  static List<KeyValue> extend(List<KeyValue> metadata, SchemaElement added) {
    Map<String, String> stored = asMap(metadata);
    stored.keySet().removeAll(DROPPED);
    stored.computeIfPresent(ArrowSchema.KEY, (_, text) -> ArrowSchema.extend(text, added));
    stored.computeIfPresent(PandasLabels.KEY, (_, text) -> PandasLabels.extend(text, added.name));
    stored.computeIfPresent(SparkSchema.KEY, (_, text) -> changeSpark(text, it -> it.add(added)));
    return asList(stored);
  }

  /** The path has the names of the structs around the column, and then its own. */
  static List<KeyValue> without(List<KeyValue> metadata, List<String> path) {
    Map<String, String> stored = asMap(metadata);
    stored.computeIfPresent(ArrowSchema.KEY, (_, text) -> ArrowSchema.without(text, path));
    stored.computeIfPresent(PandasLabels.KEY, (_, text) -> PandasLabels.without(text, path));
    stored.computeIfPresent(SparkSchema.KEY, (_, text) -> changeSpark(text, it -> it.remove(path)));
    return asList(stored);
  }

  private static @Nullable String changeSpark(String text, Consumer<SparkSchema> change) {
    SparkSchema schema = SparkSchema.parse(text);
    if (schema == null) {
      return null;
    }
    change.accept(schema);
    return schema.toString();
  }

  static Map<String, String> asMap(@Nullable List<KeyValue> metadata) {
    Map<String, String> stored = new LinkedHashMap<>();
    if (metadata != null) {
      metadata.forEach(entry -> stored.put(entry.key, Objects.requireNonNullElse(entry.value, "")));
    }
    return stored;
  }

  static List<KeyValue> asList(Map<String, String> stored) {
    return stored.entrySet().stream()
        .map(entry -> new KeyValue(entry.getKey()).setValue(entry.getValue()))
        .toList();
  }

  /** Null unless the text is JSON. */
  static @Nullable JsonNode parseJson(@Nullable String text) {
    try {
      return text == null ? null : JsonMapper.shared().readTree(text);
    } catch (JacksonException e) {
      return null;
    }
  }
}
