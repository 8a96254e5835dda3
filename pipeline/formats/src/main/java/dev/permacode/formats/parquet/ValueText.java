package dev.permacode.formats.parquet;

import dev.permacode.core.Bytes;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Integers;
import dev.permacode.core.values.Uuids;
import dev.permacode.core.values.ValueKind;
import dev.permacode.formats.Columns;
import dev.permacode.formats.ReadOptions;
import dev.permacode.formats.Times;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/**
 * Turns what a page stores into the value that the dictionary sees.
 *
 * @param scale a decimal's or a timestamp's digits after the point
 * @param refusal what to say of a column that has no one text, if it turns out to hold a value.
 *     pandas gives a column of nothing but nulls the type of doubles.
 */
record ValueText(ValueType type, int scale, boolean ids, @Nullable String refusal) {
  static final ValueText BYTES = new ValueText(ValueType.BYTES, 0, true, null);

  /** A decimal of 76 digits, the most that writers allow, takes 32 bytes. */
  private static final int MOST_DECIMAL_BYTES = 64;

  private static final int WIDE_INTEGER_BYTES = 16;
  private static final long JULIAN_DAY_OF_1970 = 2_440_588;

  /** Refuses a column that has no one text, unless the options say which is meant. */
  static ValueText of(Footer footer, Footer.Column column, ReadOptions options) {
    ValueType type = typeOf(footer, column, options.holdsIds());
    if (type == ValueType.TIMESTAMP) {
      return new ValueText(type, ValueType.scaleOfTime(column.element()), false, null);
    }
    boolean decimal = type == ValueType.DECIMAL || type == ValueType.WIDE_DECIMAL;
    int scale = decimal ? ValueType.scaleOf(column.element()) : 0;
    String name = "the column " + Columns.show(column.name());
    boolean floats = type == ValueType.FLOAT || type == ValueType.DOUBLE;
    if ((floats || scale > 0) && options.kind().get() != ValueKind.INTEGER) {
      String held = floats ? "floating-point numbers" : "decimals with a scale of " + scale;
      return new ValueText(
          type,
          scale,
          options.holdsIds(),
          "%s holds %s, which have no one text. If they are whole numbers, use --as integer."
              .formatted(name, held));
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
    return new ValueText(type, scale, options.holdsIds(), null);
  }

  private static ValueType typeOf(Footer footer, Footer.Column column, boolean ids) {
    SchemaElement element = column.element();
    ValueType type = ValueType.of(element, ids);
    boolean mayBeWide =
        type == ValueType.BYTES
            && element.type == Type.FIXED_LEN_BYTE_ARRAY
            && element.type_length == WIDE_INTEGER_BYTES;
    Map<String, String> stored =
        mayBeWide || type.isInteger()
            ? StoredSchemas.asMap(footer.metadata().key_value_metadata)
            : Map.of();
    String arrow = stored.get(ArrowSchema.KEY);
    ArrowSchema.Meaning meaning =
        arrow == null ? ArrowSchema.Meaning.NONE : ArrowSchema.meaningOf(arrow, column.name());
    String other =
        meaning.otherMeaning() != null
            ? meaning.otherMeaning()
            : SparkSchema.intervalOf(stored.get(SparkSchema.KEY), column.name());
    if (type.isInteger() && other != null) {
      throw new BadData(
          "the column %s has the type %s, which its stored numbers only stand for. Write it again as strings or integers."
              .formatted(Columns.show(column.name()), Columns.show(other)));
    }
    Boolean signed = meaning.signed();
    if (!mayBeWide || signed == null) {
      return type;
    }
    return signed ? ValueType.SIGNED_128 : ValueType.UNSIGNED_128;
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
      case SIGNED_128, UNSIGNED_128 -> addWideInteger(value, into);
      case SIGNED_8 -> Integers.addSigned((byte) lowBits(value, Byte.SIZE), into);
      case SIGNED_16 -> Integers.addSigned((short) lowBits(value, Short.SIZE), into);
      case UNSIGNED_8 -> Integers.addUnsigned(lowBits(value, Byte.SIZE), into);
      case UNSIGNED_16 -> Integers.addUnsigned(lowBits(value, Short.SIZE), into);
      case UNSIGNED_32 -> Integers.addUnsigned(value.number & 0xFFFF_FFFFL, into);
      case UNSIGNED_64 -> Integers.addUnsigned(value.number, into);
      case BOOLEAN -> into.add(Boolean.toString(value.number != 0));
      case DATE -> into.add(LocalDate.ofEpochDay(value.number).toString());
      case TIMESTAMP -> into.add(Times.text(instantOf(value.number)));
      case INT96_TIMESTAMP -> into.add(Times.text(int96At(value.bytes, value.start)));
      default -> Integers.addSigned(value.number, into);
    }
  }

  /**
   * A small integer is stored in 32 bits. Writers fill the rest with zeros or with its top bit,
   * whatever its type, and readers drop them. Dropping anything else would merge two ids.
   */
  private static long lowBits(Values value, int bits) {
    if (value.number < -(1L << (bits - 1)) || value.number >= 1L << bits) {
      throw BadData.damaged("a value doesn't fit its column's %d bits".formatted(bits));
    }
    return value.number & ((1L << bits) - 1);
  }

  private Instant instantOf(long units) {
    long perSecond = Math.powExact(10L, scale);
    return Instant.ofEpochSecond(
        units / perSecond, units % perSecond * (1_000_000_000 / perSecond));
  }

  private static Instant int96At(byte[] bytes, int start) {
    long day = Bytes.getInt(bytes, start + Long.BYTES) - JULIAN_DAY_OF_1970;
    return Instant.EPOCH.plus(day, ChronoUnit.DAYS).plusNanos(Bytes.getLong(bytes, start));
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

  private void addWideInteger(Values value, Strings into) {
    byte[] highFirst = new byte[WIDE_INTEGER_BYTES];
    for (int i = 0; i < highFirst.length; i++) {
      highFirst[i] = value.bytes[value.start + highFirst.length - 1 - i];
    }
    boolean signed = type == ValueType.SIGNED_128;
    into.add((signed ? new BigInteger(highFirst) : new BigInteger(1, highFirst)).toString());
  }

  /** A fraction is given as its text, which is an invalid value as it is in any other format. */
  private void addWhole(BigInteger unscaled, Strings into) {
    checkHasText();
    into.add(new BigDecimal(unscaled, scale).stripTrailingZeros().toPlainString());
  }

  /**
   * NaN is given as its name, which may stand for a null. A number that may have lost its last
   * digits gets a text that is no integer's.
   */
  private void addWhole(double number, int precisionBits, Strings into) {
    if (!Double.isNaN(number)) {
      checkHasText();
    }
    if (Math.abs(number) >= 1L << precisionBits) {
      if (!ids) {
        throw new BadData(
            "the value is too large for its floating-point type, and may have lost its last digits. Write the column again, as integers or strings.");
      }
      into.add("about " + number);
    } else if (number != Math.rint(number)) {
      into.add(fractionText(number));
    } else {
      Integers.addSigned((long) number, into);
    }
  }

  /** In plain digits, as a decimal is, and no more of them than its type has. */
  private String fractionText(double number) {
    String digits =
        type == ValueType.FLOAT ? Float.toString((float) number) : Double.toString(number);
    return Double.isNaN(number)
        ? digits
        : new BigDecimal(digits).stripTrailingZeros().toPlainString();
  }

  private void checkHasText() {
    if (refusal != null) {
      throw new BadData(refusal);
    }
  }
}
