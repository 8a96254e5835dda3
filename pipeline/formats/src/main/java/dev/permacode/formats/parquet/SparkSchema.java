package dev.permacode.formats.parquet;

import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.TimestampType;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** The schema that Spark keeps in a footer, which alone gives its columns their metadata. */
final class SparkSchema {
  static final String KEY = "org.apache.spark.sql.parquet.row.metadata";

  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  /**
   * A type that Spark reads by its settings, or not at all. A stored schema would overrule that.
   */
  private static final class Unsure extends Exception {
    private static final long serialVersionUID = 1;
  }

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

  /** The schema that Spark would work out from Parquet's, or null unless that is certain. */
  static @Nullable SparkSchema of(List<SchemaElement> schema) {
    Iterator<SchemaElement> elements = schema.iterator();
    try {
      return new SparkSchema(structOf(elements.next(), elements));
    } catch (Unsure | NoSuchElementException e) {
      return null;
    }
  }

  List<String> names() {
    return struct.path("fields").valueStream().map(f -> f.path("name").asString("")).toList();
  }

  /** Of a column that it has. */
  ObjectNode metadataOf(String column) {
    return (ObjectNode) struct.path("fields").path(names().indexOf(column)).path("metadata");
  }

  /** Takes a column that was written here. */
  void add(SchemaElement column) {
    String type =
        column.type == Type.INT64 ? "long" : column.isSetLogicalType() ? "string" : "binary";
    addField(struct, column.name, NODES.stringNode(type));
    if (column.isSetField_id()) {
      metadataOf(column.name).put("parquet.field.id", column.field_id);
    }
  }

  @Override
  public String toString() {
    return JsonMapper.shared().writeValueAsString(struct);
  }

  private static void addField(ObjectNode struct, String name, JsonNode type) {
    ObjectNode field = struct.withArrayProperty("fields").addObject().put("name", name);
    field.set("type", type).put("nullable", true).putObject("metadata");
  }

  private static ObjectNode structOf(SchemaElement group, Iterator<SchemaElement> rest)
      throws Unsure {
    ObjectNode struct = NODES.objectNode().put("type", "struct");
    struct.putArray("fields");
    for (int child = 0; child < group.num_children; child++) {
      SchemaElement field = rest.next();
      addField(struct, field.name, typeOf(field, rest));
    }
    return struct;
  }

  private static JsonNode typeOf(SchemaElement element, Iterator<SchemaElement> rest)
      throws Unsure {
    require(element.repetition_type != FieldRepetitionType.REPEATED);
    if (element.num_children == 0) {
      return NODES.stringNode(nameOfType(element));
    } else if (element.converted_type == ConvertedType.LIST) {
      enterRepeated(element, rest, "list", 1);
      ObjectNode array = NODES.objectNode().put("type", "array");
      return array.set("elementType", typeOf(rest.next(), rest)).put("containsNull", true);
    } else if (element.converted_type == ConvertedType.MAP) {
      enterRepeated(element, rest, "key_value", 2);
      ObjectNode map = NODES.objectNode().put("type", "map");
      map.set("keyType", typeOf(rest.next(), rest)).set("valueType", typeOf(rest.next(), rest));
      return map.put("valueContainsNull", true);
    }
    require(!element.isSetConverted_type() && !element.isSetLogicalType());
    return structOf(element, rest);
  }

  private static void enterRepeated(
      SchemaElement outer, Iterator<SchemaElement> rest, String name, int children) throws Unsure {
    SchemaElement inner = rest.next();
    require(outer.num_children == 1 && inner.repetition_type == FieldRepetitionType.REPEATED);
    require(inner.name.equals(name) && inner.num_children == children);
  }

  private static String nameOfType(SchemaElement leaf) throws Unsure {
    if (leaf.logicalType != null && leaf.logicalType.isSetTIMESTAMP()) {
      TimestampType time = leaf.logicalType.getTIMESTAMP();
      require(!time.unit.isSetNANOS());
      return time.isAdjustedToUTC ? "timestamp" : "timestamp_ntz";
    } else if (leaf.converted_type == null) {
      require(leaf.logicalType == null);
      return switch (leaf.type) {
        case BOOLEAN -> "boolean";
        case INT32 -> "integer";
        case INT64 -> "long";
        case INT96 -> "timestamp";
        case FLOAT -> "float";
        case DOUBLE -> "double";
        case FIXED_LEN_BYTE_ARRAY -> "binary";
        case null, default -> throw new Unsure();
      };
    }
    return switch (leaf.converted_type) {
      case UTF8, ENUM, JSON -> "string";
      case INT_8 -> "byte";
      case INT_16, UINT_8 -> "short";
      case INT_32, UINT_16 -> "integer";
      case INT_64, UINT_32 -> "long";
      case UINT_64 -> "decimal(20,0)";
      case DECIMAL -> "decimal(" + leaf.precision + "," + leaf.scale + ")";
      case DATE -> "date";
      case TIMESTAMP_MILLIS, TIMESTAMP_MICROS -> "timestamp";
      default -> throw new Unsure();
    };
  }

  private static void require(boolean certain) throws Unsure {
    if (!certain) {
      throw new Unsure();
    }
  }
}
