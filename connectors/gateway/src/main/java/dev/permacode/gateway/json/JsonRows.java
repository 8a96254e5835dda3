package dev.permacode.gateway.json;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.formats.Decimals;
import dev.permacode.gateway.service.Rules;
import dev.permacode.gateway.service.UnfitCells;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.stream.LongStream;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Values and codes as JSON arrays. No number passes through a double, and no row is an object. */
final class JsonRows {
  private JsonRows() {}

  static Strings values(JsonParser array, boolean binary, UnfitCells unfit) {
    Strings values = new Strings();
    try {
      while (array.nextToken() != JsonToken.END_ARRAY) {
        if (!unfit.tryAdding(adding(array, binary, values), values)) {
          unfit.countRow();
        }
      }
    } catch (PermacodeException e) {
      throw Rules.atIndex(values.count(), e);
    }
    return binary ? values : values.markAsText();
  }

  private static boolean isTextOrWhole(JsonParser value) {
    return value.hasToken(JsonToken.VALUE_STRING) || value.hasToken(JsonToken.VALUE_NUMBER_INT);
  }

  /** It refuses a cell of the wrong type at once. */
  private static Runnable adding(JsonParser value, boolean binary, Strings values) {
    if (value.hasToken(JsonToken.VALUE_NULL)) {
      return values::addNull;
    } else if (binary) {
      byte[] bytes = fromBase64(value);
      return () -> values.add(bytes, 0, bytes.length);
    } else if (value.hasToken(JsonToken.VALUE_STRING)) {
      return () -> addText(value, values);
    } else if (value.hasToken(JsonToken.VALUE_NUMBER_INT)) {
      return () -> values.add(value.getNumberValue().toString());
    }
    throw PermacodeException.invalid(
        "A value must be a string, a whole number or null. A floating-point number may have lost"
            + " an id's last digits.");
  }

  private static void addText(JsonParser value, Strings values) {
    char[] text = value.getStringCharacters();
    int from = value.getStringOffset();
    int length = value.getStringLength();
    int bits = 0;
    for (int i = 0; i < length; i++) {
      bits |= text[from + i];
    }
    if (bits > Byte.MAX_VALUE) {
      values.add(value.getString());
      return;
    }
    int start = values.append(length);
    byte[] ascii = values.bytes();
    for (int i = 0; i < length; i++) {
      ascii[start + i] = (byte) text[from + i];
    }
  }

  private static byte[] fromBase64(JsonParser value) {
    try {
      if (!value.hasToken(JsonToken.VALUE_STRING)) {
        throw new IllegalArgumentException();
      }
      return Base64.getDecoder().decode(value.getString());
    } catch (IllegalArgumentException e) {
      throw PermacodeException.invalid("With \"binary\", a value must be Base64 or null.");
    }
  }

  /** A code may be in quotes, as a language without 64-bit integers would keep it. */
  static Codes codes(JsonParser array) {
    LongStream.Builder codes = LongStream.builder();
    for (int row = 0; array.nextToken() != JsonToken.END_ARRAY; row++) {
      codes.add(code(array, row));
    }
    return new Codes(codes.build().toArray());
  }

  private static long code(JsonParser code, int row) {
    if (code.hasToken(JsonToken.VALUE_NUMBER_INT)
        && code.getNumberType() != JsonParser.NumberType.BIG_INTEGER) {
      return Rules.code(row, code.getLongValue());
    } else if (isTextOrWhole(code)) {
      byte[] digits = code.getString().getBytes(StandardCharsets.UTF_8);
      return Rules.code(row, Decimals.parseCode(digits, 0, digits.length));
    } else if (code.hasToken(JsonToken.VALUE_NULL)) {
      return Codes.NONE;
    }
    throw Rules.notACode(row);
  }

  static void write(Codes codes, JsonGenerator answer) {
    answer.writeArrayPropertyStart("codes");
    for (int row = 0; row < codes.count(); row++) {
      if (codes.has(row)) {
        answer.writeNumber(codes.get(row));
      } else {
        answer.writeNull();
      }
    }
    answer.writeEndArray();
  }

  static void write(Strings values, boolean binary, JsonGenerator answer) {
    if (!binary) {
      Rules.checkText(0, values);
    }
    answer.writeArrayPropertyStart("values");
    for (int row = 0; row < values.count(); row++) {
      if (values.isNull(row)) {
        answer.writeNull();
      } else if (binary) {
        answer.writeBinary(values.bytes(), values.start(row), values.length(row));
      } else {
        answer.writeUTF8String(values.bytes(), values.start(row), values.length(row));
      }
    }
    answer.writeEndArray();
  }
}
