package dev.permacode.formats.parquet;

import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Integers;
import dev.permacode.core.values.Uuids;
import java.math.BigInteger;

/** Turns what a page stores into the value that the dictionary sees. */
final class ValueText {
  /** A decimal of 76 digits, the most that writers allow, takes 32 bytes. */
  private static final int MOST_DECIMAL_BYTES = 64;

  private ValueText() {}

  static void add(ValueType type, Values value, Strings into) {
    if (type == ValueType.BYTES) {
      addBytes(value, into);
    } else {
      addText(type, value, into);
    }
  }

  private static void addBytes(Values value, Strings into) {
    if (value.length > Strings.MAX_VALUE_BYTES) {
      throw new BadData(
          "a value has %d bytes, and the most allowed is %d. Shorten or remove it."
              .formatted(value.length, Strings.MAX_VALUE_BYTES));
    }
    into.add(value.bytes, value.start, value.length);
  }

  private static void addText(ValueType type, Values value, Strings into) {
    switch (type) {
      case UUID -> Uuids.add(value.bytes, value.start, into);
      case WIDE_INTEGER -> addWideInteger(value, into);
      case UNSIGNED_32 -> Integers.addUnsigned(value.number & 0xFFFF_FFFFL, into);
      case UNSIGNED_64 -> Integers.addUnsigned(value.number, into);
      default -> Integers.addSigned(value.number, into);
    }
  }

  private static void addWideInteger(Values value, Strings into) {
    if (value.length == 0 || value.length > MOST_DECIMAL_BYTES) {
      throw BadData.damaged("a decimal has " + value.length + " bytes");
    }
    long number = value.bytes[value.start];
    for (int i = 1; i < value.length; i++) {
      if (number << Byte.SIZE >> Byte.SIZE != number) {
        into.add(new BigInteger(value.bytes, value.start, value.length).toString());
        return;
      }
      number = number << Byte.SIZE | (value.bytes[value.start + i] & 0xFF);
    }
    Integers.addSigned(number, into);
  }
}
