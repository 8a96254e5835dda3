package dev.permacode.formats.parquet;

import java.util.List;
import java.util.Optional;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The schema that Spark keeps in a footer, which alone gives its columns their metadata. */
final class SparkSchema {
  static final String KEY = "org.apache.spark.sql.parquet.row.metadata";
  private static final String INTERVAL = "interval ";

  private final ObjectNode struct;

  private SparkSchema(ObjectNode struct) {
    this.struct = struct;
  }

  /** Null if it can't be understood. */
  static @Nullable SparkSchema parse(@Nullable String text) {
    return StoredSchemas.parseJson(text) instanceof ObjectNode struct
            && struct.path("fields").isArray()
            && struct.path("fields").valueStream().allMatch(f -> f.path("metadata").isObject())
        ? new SparkSchema(struct)
        : null;
  }

  Optional<ObjectNode> metadataOf(String column) {
    return struct
        .path("fields")
        .valueStream()
        .filter(field -> isNamed(field, column))
        .findFirst()
        .map(field -> (ObjectNode) field.path("metadata"));
  }

  /**
   * The type of that column or field, if it is an interval, which Spark stores as a bare integer.
   */
  static @Nullable String intervalOf(@Nullable String text, String name) {
    SparkSchema schema = text != null && text.contains(INTERVAL) ? parse(text) : null;
    return schema == null ? null : intervalIn(schema.struct, name);
  }

  private static @Nullable String intervalIn(JsonNode struct, String name) {
    for (JsonNode field : struct.path("fields")) {
      JsonNode type = field.path("type");
      String prefix = field.path("name").asString("") + ".";
      if (isNamed(field, name)) {
        return type.isString() && type.asString().startsWith(INTERVAL) ? type.asString() : null;
      }
      String nested =
          name.startsWith(prefix) ? intervalIn(type, name.substring(prefix.length())) : null;
      if (nested != null) {
        return nested;
      }
    }
    return null;
  }

  /** Takes a column that was written here. A schema may still name one that a tool has dropped. */
  void add(SchemaElement column) {
    String type =
        column.type == Type.INT64 ? "long" : column.isSetLogicalType() ? "string" : "binary";
    ArrayNode fields = struct.withArrayProperty("fields");
    fields.removeIf(field -> isNamed(field, column.name));
    ObjectNode field = fields.addObject().put("name", column.name).put("type", type);
    ObjectNode metadata = field.put("nullable", true).putObject("metadata");
    if (column.isSetField_id()) {
      metadata.put("parquet.field.id", column.field_id);
    }
  }

  void remove(List<String> path) {
    JsonNode fields = struct.path("fields");
    for (String name : path.subList(0, path.size() - 1)) {
      fields =
          fields
              .valueStream()
              .filter(field -> isNamed(field, name))
              .findFirst()
              .orElseGet(struct::missingNode)
              .path("type")
              .path("fields");
    }
    if (fields instanceof ArrayNode list) {
      list.removeIf(field -> isNamed(field, path.getLast()));
    }
  }

  private static boolean isNamed(JsonNode field, String column) {
    return field.path("name").asString("").equals(column);
  }

  @Override
  public String toString() {
    return JsonMapper.shared().writeValueAsString(struct);
  }
}
