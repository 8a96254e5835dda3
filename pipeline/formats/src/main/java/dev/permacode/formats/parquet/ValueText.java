package dev.permacode.formats.parquet;

import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Integers;
import dev.permacode.core.values.Uuids;
import dev.permacode.core.values.ValueKind;
import dev.permacode.formats.Columns;
import dev.permacode.formats.ReadOptions;
import java.math.BigDecimal;
import java.math.BigInteger;
import org.apache.parquet.format.SchemaElement;

/**
 * Turns what a page stores into the value that the dictionary sees.
 *
 * @param scale a decimal's digits after the point
 */
record ValueText(ValueType type, int scale) {
  static final ValueText BYTES = new ValueText(ValueType.BYTES, 0);

  /** A decimal of 76 digits, the most that writers allow, takes 32 bytes. */
  private static final int MOST_DECIMAL_BYTES = 64;

  /** Refuses a column that has no one text, unless the options say which is meant. */
  static ValueText of(SchemaElement column, ReadOptions options) {
    ValueType type = ValueType.of(column);
    boolean decimal = type == ValueType.DECIMAL || type == ValueType.WIDE_DECIMAL;
    int scale = decimal ? ValueType.scaleOf(column) : 0;
    String name = "the column " + Columns.show(column.name);
    boolean floats = type == ValueType.FLOAT || type == ValueType.DOUBLE;
    if ((floats || scale > 0) && options.kind().get() != ValueKind.INTEGER) {
      throw new BadData(
          name
              + (floats
                  ? " holds floating-point numbers"
                  : " holds decimals with a scale of " + scale)
              + ", which have no one text. If they are whole numbers, use --as integer.");
    }
    if (type == ValueType.JSON
        && !options.framing().unquotesJson()
        && options.kind().get() == ValueKind.BYTES) {
      if (!options.exact()) {
        throw new BadData(
            name
                + " has the type JSON, so its strings are stored with their quotes. Use --unquote-json."
                + ReadOptions.OR_EXACT);
      }
      return BYTES;
    }
    return new ValueText(type, scale);
  }

  void add(Values value, Strings into) {
    if (type == ValueType.BYTES) {
      into.add(value.bytes, value.start, checkedLength(value));
    } else {
      addText(value, into);
    }
  }

  private static int checkedLength(Values value) {
    if (value.length > Strings.MAX_VALUE_BYTES) {
      throw new BadData(
          "a value has %d bytes, and the most allowed is %d. Shorten or remove it."
              .formatted(value.length, Strings.MAX_VALUE_BYTES));
    }
    return value.length;
  }

  private void addText(Values value, Strings into) {
    switch (type) {
      case UUID -> Uuids.add(value.bytes, value.start, into);
      case JSON -> JsonText.add(value.bytes, value.start, checkedLength(value), into);
      case DECIMAL -> addWhole(BigInteger.valueOf(value.number), into);
      case WIDE_DECIMAL -> addWideDecimal(value, into);
      case FLOAT -> addWhole(Float.intBitsToFloat((int) value.number), Float.PRECISION, into);
      case DOUBLE -> addWhole(Double.longBitsToDouble(value.number), Double.PRECISION, into);
      case UNSIGNED_32 -> Integers.addUnsigned(value.number & 0xFFFF_FFFFL, into);
      case UNSIGNED_64 -> Integers.addUnsigned(value.number, into);
      default -> Integers.addSigned(value.number, into);
    }
  }

  private void addWideDecimal(Values value, Strings into) {
    if (value.length == 0 || value.length > MOST_DECIMAL_BYTES) {
      throw BadData.damaged("a decimal has " + value.length + " bytes");
    }
    long number = value.bytes[value.start];
    int used = 1;
    for (; used < value.length && number << Byte.SIZE >> Byte.SIZE == number; used++) {
      number = number << Byte.SIZE | (value.bytes[value.start + used] & 0xFF);
    }
    if (used == value.length && scale == 0) {
      Integers.addSigned(number, into);
    } else {
      addWhole(new BigInteger(value.bytes, value.start, value.length), into);
    }
  }

  private void addWhole(BigInteger unscaled, Strings into) {
    try {
      into.add(new BigDecimal(unscaled, scale).toBigIntegerExact().toString());
    } catch (ArithmeticException _) {
      throw notWhole();
    }
  }

  /** NaN is given as its name, so that --null can say whether it is a null. */
  private static void addWhole(double number, int precisionBits, Strings into) {
    if (Double.isNaN(number)) {
      into.add("NaN");
    } else if (Math.abs(number) >= 1L << precisionBits) {
      throw new BadData(
          "the value is too large for its floating-point type, and may have lost its last digits."
              + " Write the column again from the ids, as integers or strings.");
    } else if (number != Math.rint(number)) {
      throw notWhole();
    } else {
      Integers.addSigned((long) number, into);
    }
  }

  private static BadData notWhole() {
    return new BadData("the value is not a whole number. Check --column.");
  }
}
