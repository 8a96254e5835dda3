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
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** A request's JSON object. Nothing is coerced, and a field that is null counts as left out. */
public final class Fields {
  private static final ObjectReader ONE_VALUE =
      JsonMapper.shared().reader().without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  private final byte[] json;

  /** Its arrays are left empty, since a tree of rows costs more than looking them up does. */
  private final ObjectNode object = JsonNodeFactory.instance.objectNode();

  private final Set<String> asked = new LinkedHashSet<>();

  public Fields(byte[] json) {
    // Jackson lets overlong forms through, which would make two ids one.
    if (!Utf8.isValid(json, 0, json.length)) {
      throw PermacodeException.invalid(
          "The request is not UTF-8. Send other bytes as Base64, with \"binary\": true.");
    }
    this.json = json;
    try (JsonParser parser = open()) {
      for (String name; (name = parser.nextName()) != null; ) {
        if (parser.nextToken() == JsonToken.START_ARRAY) {
          object.putArray(name);
          parser.skipChildren();
        } else {
          object.set(name, ONE_VALUE.readTree(parser));
        }
      }
      if (parser.nextToken() != null) {
        throw PermacodeException.invalid("The request is not JSON: more follows its object.");
      }
    } catch (JacksonException e) {
      throw notJson(e);
    }
  }

  /** From a factory of its own, since one keeps every field's name that its parsers have seen. */
  private JsonParser open() {
    JsonParser parser =
        JsonFactory.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .disable(TokenStreamFactory.Feature.INTERN_PROPERTY_NAMES)
            .build()
            .createParser(ObjectReadContext.empty(), json);
    if (parser.nextToken() != JsonToken.START_OBJECT) {
      throw PermacodeException.invalid("The request must be a JSON object.");
    }
    return parser;
  }

  public String requiredText(String name) {
    return text(name).orElseThrow(() -> absent(name));
  }

  /** Gives the reader a parser that is at the array's start. */
  public <T> T requiredArray(String name, Function<JsonParser, T> reader) {
    if (field(name, JsonNode::isArray, "an array").isEmpty()) {
      throw absent(name);
    }
    try (JsonParser parser = open()) {
      while (!name.equals(parser.nextName())) {
        parser.nextToken();
        parser.skipChildren();
      }
      parser.nextToken();
      return reader.apply(parser);
    } catch (JacksonException e) {
      throw notJson(e);
    }
  }

  private static PermacodeException notJson(JacksonException why) {
    return PermacodeException.invalid("The request is not JSON: " + why.getOriginalMessage());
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

  public Optional<Integer> smallNumber(String name) {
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
