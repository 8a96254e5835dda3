package dev.permacode.gateway.service;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.security.Limits;
import dev.permacode.formats.Columns;
import dev.permacode.formats.Utf8;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A request's JSON object. Nothing is coerced, and a field that is null counts as left out. */
public final class Fields {
  private static final JsonMapper MAPPER =
      JsonMapper.builder(
              JsonFactory.builder()
                  .disable(TokenStreamFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
                  .build())
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .build();

  private final JsonNode object;
  private final Set<String> asked = new LinkedHashSet<>();

  public Fields(byte[] json) {
    // Jackson lets overlong forms through, which would make two ids one.
    if (!Utf8.isValid(json, 0, json.length)) {
      throw PermacodeException.invalid(
          "The request is not UTF-8. Send other bytes as Base64, with \"binary\": true.");
    }
    try {
      object = MAPPER.readTree(json);
    } catch (JacksonException e) {
      throw PermacodeException.invalid("The request is not JSON: " + e.getOriginalMessage());
    }
    if (!object.isObject()) {
      throw PermacodeException.invalid("The request must be a JSON object.");
    }
  }

  public String requiredText(String name) {
    return text(name).orElseThrow(() -> absent(name));
  }

  public JsonNode requiredArray(String name) {
    return field(name, JsonNode::isArray, "an array").orElseThrow(() -> absent(name));
  }

  Optional<String> text(String name) {
    return field(name, JsonNode::isString, "a string").map(JsonNode::stringValue);
  }

  Optional<Boolean> flag(String name) {
    return field(name, JsonNode::isBoolean, "true or false").map(JsonNode::booleanValue);
  }

  Optional<Long> number(String name) {
    return field(name, value -> value.isInt() || value.isLong(), "a whole number")
        .map(JsonNode::longValue);
  }

  Optional<Integer> smallNumber(String name) {
    return field(name, JsonNode::isInt, "a small whole number").map(JsonNode::intValue);
  }

  public boolean binary() {
    return flag("binary").orElse(false);
  }

  /** Reads the last fields, and refuses any others: a misspelt version must not mean the newest. */
  public <T> T whole(Function<Fields, T> reader) {
    T request = reader.apply(this);
    for (String name : object.propertyNames()) {
      if (!asked.contains(name)) {
        throw PermacodeException.invalid(
            "This call has no field %s, only %s."
                .formatted(Columns.show(name), String.join(", ", asked)));
      }
    }
    return request;
  }

  private Optional<JsonNode> field(String name, Predicate<JsonNode> fits, String wanted) {
    asked.add(name);
    Optional<JsonNode> value = object.optional(name).filter(given -> !given.isNull());
    if (value.isPresent() && !fits.test(value.get())) {
      throw PermacodeException.invalid("\"" + name + "\" must be " + wanted + ".");
    }
    return value;
  }

  private static PermacodeException absent(String name) {
    return PermacodeException.invalid("The request needs the field \"" + name + "\".");
  }

  /** The gateway asks the cluster as a node, so only this holds a caller to its limits. */
  public Fields within(Limits limits, String op) {
    limits.requireDictionary(requiredText("dictionary"));
    if (op.equals("decode")) {
      limits.requireDecoding();
    }
    return this;
  }
}
