package dev.permacode.formats.parquet;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.io.JsonStringEncoder;

/**
 * Writers leave a schema of their own in the footer, and their readers believe it over Parquet's.
 * Each is given the new column, or else dropped, which sends readers back to Parquet's.
 */
final class StoredSchemas {
  private static final String ARROW = "ARROW:schema";
  private static final String SPARK = "org.apache.spark.sql.parquet.row.metadata";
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
    List<KeyValue> kept = new ArrayList<>();
    for (KeyValue entry : metadata) {
      if (entry.isSetValue() && (entry.key.equals(ARROW) || entry.key.equals(SPARK))) {
        String schema =
            entry.key.equals(ARROW)
                ? ArrowSchema.extend(entry.value, added)
                : extendSpark(entry.value, added);
        if (schema != null) {
          kept.add(new KeyValue(entry.key).setValue(schema));
        }
      } else if (!DROPPED.contains(entry.key)) {
        kept.add(entry);
      }
    }
    return kept;
  }

  private static @Nullable String extendSpark(String schema, SchemaElement added) {
    if (!schema.startsWith("{\"type\":\"struct\",\"fields\":[{") || !schema.endsWith("}]}")) {
      return null;
    }
    StringBuilder json = new StringBuilder(schema.substring(0, schema.length() - "]}".length()));
    JsonStringEncoder.getInstance().quoteAsString(added.name, json.append(",{\"name\":\""));
    String type =
        added.type == Type.INT64 ? "long" : added.isSetLogicalType() ? "string" : "binary";
    return json + "\",\"type\":\"" + type + "\",\"nullable\":true,\"metadata\":{}}]}";
  }
}
