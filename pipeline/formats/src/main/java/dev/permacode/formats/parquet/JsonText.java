package dev.permacode.formats.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.core.strings.Strings;
import dev.permacode.formats.Utf8;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;

/** The value in a cell of the JSON type, which is what the same JSON gives in a line's field. */
final class JsonText {
  private static final JsonFactory JSON = new JsonFactory();

  private JsonText() {}

  static void add(byte[] bytes, int start, int length, Strings into) {
    if (isPlainString(bytes, start, start + length - 1)) {
      into.add(bytes, start + 1, length - 2);
      return;
    }
    if (!Utf8.isValid(bytes, start, length)) {
      throw notAValue();
    }
    String cell = new String(bytes, start, length, UTF_8);
    try (JsonParser json = JSON.createParser(ObjectReadContext.empty(), cell)) {
      JsonToken token = json.nextToken();
      boolean isText = token == JsonToken.VALUE_STRING || token == JsonToken.VALUE_NUMBER_INT;
      String text = isText ? json.getString() : null;
      boolean isValue =
          text == null ? token == JsonToken.VALUE_NULL : UTF_8.newEncoder().canEncode(text);
      if (!isValue || json.nextToken() != null) {
        throw notAValue();
      }
      into.add(text);
    } catch (JacksonException _) {
      throw notAValue();
    }
  }

  /** The usual case needs no parser, which is slow to make. */
  private static boolean isPlainString(byte[] bytes, int first, int last) {
    if (last <= first || bytes[first] != '"' || bytes[last] != '"') {
      return false;
    }
    for (int at = first + 1; at < last; at++) {
      if (bytes[at] < ' ' || bytes[at] == '"' || bytes[at] == '\\') {
        return false;
      }
    }
    return true;
  }

  private static BadData notAValue() {
    return new BadData("its JSON is not one valid string, integer or null.");
  }
}
