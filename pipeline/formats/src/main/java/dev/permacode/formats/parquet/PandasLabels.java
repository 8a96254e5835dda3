package dev.permacode.formats.parquet;

import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Makes room for a new column among a pandas frame's labels. Parquet's names are text, and pandas
 * turns every one back into the type that the labels had, so one that doesn't fit fails the read.
 */
final class PandasLabels {
  static final String KEY = "pandas";

  private static final String LEVELS = "column_indexes";
  private static final Set<String> TEXT = Set.of("unicode", "string", "object");

  /** Such as {@code ('user', 'id')_code}, whose label is to be {@code ('user', 'id_code')}. */
  private static final Pattern AFTER_TUPLE = Pattern.compile("(?s)(\\(.*)(['\"],?\\))(_[a-z]+)");

  private PandasLabels() {}

  static String extend(String text, String column) {
    if (!(StoredSchemas.parseJson(text) instanceof ObjectNode frame)
        || !(frame.path("columns") instanceof ArrayNode columns)) {
      return text;
    }
    JsonNode levels = frame.path(LEVELS);
    String lastLevel = levels.path(levels.size() - 1).path("pandas_type").asString("");
    Matcher tuple = AFTER_TUPLE.matcher(column);
    if (levels.isEmpty() || (levels.size() == 1 && TEXT.contains(lastLevel))) {
      return text;
    } else if (levels.size() > 1 && TEXT.contains(lastLevel) && tuple.matches()) {
      ObjectNode added = columns.addObject().put("field_name", column);
      added.put("name", tuple.group(1) + tuple.group(3) + tuple.group(2));
      added.put("pandas_type", "object").put("numpy_type", "object").putNull("metadata");
    } else {
      // With no level, each label is what its column's entry says.
      if (levels.size() == 1 && lastLevel.matches("u?int\\d+")) {
        columns.forEach(PandasLabels::keepInteger);
      }
      frame.putArray(LEVELS);
    }
    return JsonMapper.shared().writeValueAsString(frame);
  }

  /** A field of a struct has no label. */
  static String without(String text, List<String> path) {
    if (path.size() > 1 || !(StoredSchemas.parseJson(text) instanceof ObjectNode frame)) {
      return text;
    }
    JsonNode name = frame.stringNode(path.getFirst());
    if (frame.path("columns") instanceof ArrayNode columns) {
      columns.removeIf(column -> column.path("field_name").equals(name));
    }
    if (frame.path("index_columns") instanceof ArrayNode index) {
      index.removeIf(name::equals);
    }
    return JsonMapper.shared().writeValueAsString(frame);
  }

  private static void keepInteger(JsonNode entry) {
    String name = entry.path("name").asString("");
    if (entry instanceof ObjectNode column && name.matches("-?\\d{1,18}")) {
      column.put("name", Long.parseLong(name));
    }
  }
}
