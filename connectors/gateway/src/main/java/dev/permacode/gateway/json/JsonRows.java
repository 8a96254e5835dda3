package dev.permacode.gateway.json;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.formats.Decimals;
import dev.permacode.gateway.service.Rules;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Base64;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;

/** Values and codes as JSON arrays. No number passes through a double. */
final class JsonRows {
  private JsonRows() {}

  static Strings values(JsonNode array, boolean binary) {
    Strings values = new Strings();
    try {
      array.forEach(value -> add(value, binary, values));
    } catch (PermacodeException e) {
      throw Rules.atIndex(values.count(), e);
    }
    return values;
  }

  private static void add(JsonNode value, boolean binary, Strings values) {
    if (value.isNull()) {
      values.addNull();
    } else if (binary) {
      byte[] bytes = fromBase64(value);
      values.add(bytes, 0, bytes.length);
    } else if (value.isString() || value.isIntegralNumber()) {
      values.add(value.asString());
    } else {
      throw PermacodeException.invalid(
          "A value must be a string, a whole number or null. A floating-point number may have lost"
              + " an id's last digits.");
    }
  }

  private static byte[] fromBase64(JsonNode value) {
    try {
      return Base64.getDecoder()
          .decode(value.stringValueOpt().orElseThrow(IllegalArgumentException::new));
    } catch (IllegalArgumentException e) {
      throw PermacodeException.invalid("With \"binary\", a value must be Base64 or null.");
    }
  }

  /** A code may be in quotes, as a language without 64-bit integers would keep it. */
  static Codes codes(JsonNode array) {
    long[] codes = new long[array.size()];
    for (int row = 0; row < codes.length; row++) {
      JsonNode code = array.get(row);
      if (code.isInt() || code.isLong()) {
        codes[row] = Rules.code(row, code.longValue());
      } else if (code.isString() || code.isIntegralNumber()) {
        byte[] digits = code.asString().getBytes(StandardCharsets.UTF_8);
        codes[row] = Rules.code(row, Decimals.parseCode(digits, 0, digits.length));
      } else if (!code.isNull()) {
        throw Rules.notACode(row);
      }
    }
    return new Codes(codes);
  }

  static ArrayNode of(Codes codes) {
    ArrayNode array = JsonNodeFactory.instance.arrayNode(codes.count());
    for (int row = 0; row < codes.count(); row++) {
      array.add(codes.has(row) ? Long.valueOf(codes.get(row)) : null);
    }
    return array;
  }

  static ArrayNode of(Strings values, boolean binary) {
    if (!binary) {
      Rules.checkText(0, values);
    }
    ArrayNode array = JsonNodeFactory.instance.arrayNode(values.count());
    for (int row = 0; row < values.count(); row++) {
      if (binary && !values.isNull(row)) {
        array.add(Arrays.copyOfRange(values.bytes(), values.start(row), values.start(row + 1)));
      } else {
        array.add(values.text(row));
      }
    }
    return array;
  }
}
