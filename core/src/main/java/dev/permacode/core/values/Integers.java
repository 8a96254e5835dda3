package dev.permacode.core.values;

import dev.permacode.core.strings.Strings;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The spellings of an integer. */
public final class Integers {
  private static final Pattern NUMBER =
      Pattern.compile(
          "[-+]?\\d{1,100}(?:\\.(?<fraction>\\d{0,100}))?(?<exponent>[eE]\\+?\\d{1,2})?");

  /** Above this a double holds only some integers, so one that passed through it may be another. */
  private static final int DOUBLE_BITS = 53;

  /** Tools print a double with at least this many digits, and by default this many decimals. */
  private static final int PRINTED_DIGITS = 6;

  private Integers() {}

  public static void addUnsigned(long number, Strings into) {
    addDigits(number, false, into);
  }

  public static void addSigned(long number, Strings into) {
    // The least long is its own negation, which is right when read as unsigned.
    addDigits(number < 0 ? -number : number, number < 0, into);
  }

  private static void addDigits(long unsigned, boolean minus, Strings into) {
    long tens = Long.divideUnsigned(unsigned, 10);
    int length = minus ? 2 : 1;
    for (long power = 1; power > 0 && power <= tens; power *= 10) {
      length++;
    }
    int start = into.append(length);
    byte[] text = into.bytes();
    text[start] = '-';
    int to = start + length;
    text[--to] = (byte) ('0' + (unsigned - tens * 10));
    for (; tens != 0; tens /= 10) {
      text[--to] = (byte) ('0' + tens % 10);
    }
  }

  static boolean isCanonical(byte[] bytes, int start, int length) {
    int first = length > 0 && bytes[start] == '-' ? start + 1 : start;
    int end = start + length;
    for (int at = first; at < end; at++) {
      if (bytes[at] < '0' || bytes[at] > '9') {
        return false;
      }
    }
    return first < end && (bytes[first] != '0' || length == 1);
  }

  static boolean addCanonical(String cell, Strings into) {
    Matcher number = NUMBER.matcher(Cells.unquoted(Cells.unpadded(cell)));
    if (!number.matches()) {
      return false;
    }
    BigDecimal written = new BigDecimal(number.group());
    BigInteger whole = written.toBigInteger();
    if (written.compareTo(new BigDecimal(whole)) != 0 || mayBeRounded(number, written, whole)) {
      return false;
    }
    Cells.add(whole.toString(), into);
    return true;
  }

  private static boolean mayBeRounded(Matcher number, BigDecimal written, BigInteger whole) {
    String fraction = number.group("fraction");
    String exponent = number.group("exponent");
    boolean beyondDoubles = whole.abs().bitLength() > DOUBLE_BITS;
    if (exponent == null) {
      // With more decimals it is from a decimal type, such as Oracle's numbers, and exact.
      return beyondDoubles && fraction != null && fraction.length() <= PRINTED_DIGITS;
    } else if (!exponent.contains("+")) {
      // Java leaves out only zeros, as in 5.0476649E8. Without a point it is hex, as 12e4 is.
      return beyondDoubles || fraction == null;
    }
    boolean digitsLeftOut = written.scale() < 0;
    return beyondDoubles || (digitsLeftOut && whole.abs().toString().length() > PRINTED_DIGITS);
  }
}
