package dev.permacode.core.values;

import dev.permacode.core.Bytes;
import dev.permacode.core.strings.Strings;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The spellings of an integer. */
public final class Integers {
  private static final Pattern NUMBER =
      Pattern.compile(
          "[-+]?\\d{1,100}(?:\\.(?<fraction>\\d{0,100}))?(?<exponent>[eE]\\+?0?\\d{1,2})?");

  /** From a spreadsheet or C, and from Java or Rust. Hex such as 12e45 has no sign and no point. */
  private static final Pattern LARGE_FLOAT =
      Pattern.compile("-?\\d(?:(?:[.,]\\d+)?[eE]\\+0?\\d\\d|\\.\\d+[eE]0?(?:1[5-9]|[2-9]\\d))");

  private static final Pattern PARTS =
      Pattern.compile(
          "(?<left> *+)(?<before>[^-\\d]*+)-?(?<digits>\\d++)(?<exponent>\\.\\d++E\\d++)?"
              + "(?<after>(?:\\.0*+)?[^ .\\d]*+)(?<right> *+)");

  static final int DIGITS_THAT_MAY_BE_ROUNDED = 16;

  /** With more it gives a double an exponent. */
  private static final int DIGITS_THAT_JAVA_PRINTS = 7;

  /** Above this a double holds only some integers, so one that passed through it may be another. */
  private static final int DOUBLE_BITS = 53;

  /** Tools print a double with at least this many digits, and by default this many decimals. */
  private static final int PRINTED_DIGITS = 6;

  private static final long ONES = 0x0101010101010101L;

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

  /** For a value in {@link Strings}. Every row is asked, so by words. */
  static boolean isPlainPositive(byte[] bytes, int start, int length) {
    long wrong = 0;
    for (int at = 0; at < length; at += Long.BYTES) {
      long digits = Bytes.getLong(bytes, start + at) ^ '0' * ONES;
      int beyond = Math.max(0, at + Long.BYTES - length);
      wrong |= (digits | (digits + 6 * ONES)) << (beyond * Byte.SIZE);
    }
    return (wrong & 0xF0F0F0F0F0F0F0F0L) == 0 && length > 0 && bytes[start] != '0';
  }

  static boolean isPlain(byte[] bytes, int start, int length) {
    int first = length > 0 && bytes[start] == '-' ? start + 1 : start;
    int end = start + length;
    for (int at = first; at < end; at++) {
      if (bytes[at] < '0' || bytes[at] > '9') {
        return false;
      }
    }
    return first < end && (bytes[first] != '0' || length == 1);
  }

  static Optional<String> standard(String cell) {
    String text = Cells.unquoted(Cells.unpadded(cell));
    if (isPlain(Cells.bytes(text), 0, text.length())) {
      return Optional.of(text);
    }
    Matcher number = NUMBER.matcher(text);
    if (!number.matches()) {
      return Optional.empty();
    }
    BigDecimal written = new BigDecimal(number.group());
    BigInteger whole = written.toBigInteger();
    return written.compareTo(new BigDecimal(whole)) != 0 || mayBeRounded(number, written, whole)
        ? Optional.empty()
        : Optional.of(whole.toString());
  }

  /** For a cell that is no integer for sure: whether it is a large one that a float has held. */
  static boolean looksRounded(String cell) {
    return LARGE_FLOAT.matcher(cell).matches();
  }

  /** For an integer with an exponent: what is between its digits, as in "E" or "e+0". */
  static String notationOf(String cell) {
    int letter = Math.max(cell.indexOf('e'), cell.indexOf('E'));
    int digits = letter + (cell.charAt(letter + 1) == '+' ? 2 : 1);
    return cell.substring(letter, cell.length() - digits > 2 ? digits + 1 : digits);
  }

  /** The form that an integer's cell has, if it has any. */
  static Form formOf(String cell) {
    Matcher parts = PARTS.matcher(cell);
    if (!parts.matches()) {
      return Form.STANDARD;
    }
    String digits = parts.group("digits");
    boolean asJava = parts.group("exponent") != null;
    boolean padsLeft = !parts.group("left").isEmpty();
    boolean pads = padsLeft || !parts.group("right").isEmpty();
    return new Form(
        parts.group("before"),
        (asJava ? ".0" : "") + parts.group("after"),
        digits.length() > 1 && digits.startsWith("0") ? digits.length() : 0,
        asJava,
        !pads ? 0 : padsLeft ? -cell.length() : cell.length());
  }

  static String write(String id, Form form) {
    String sign = id.startsWith("-") ? "-" : "";
    String digits = id.substring(sign.length());
    String after = form.after();
    if (form.capitals() && digits.length() > DIGITS_THAT_JAVA_PRINTS) {
      String decimals = digits.substring(1).replaceFirst("(?<=.)0+$", "");
      digits = digits.charAt(0) + "." + decimals + "E" + (digits.length() - 1);
      after = after.substring(".0".length());
    }
    String text =
        (sign.isEmpty() ? form.before() : form.before().replace("+", ""))
            + sign
            + "0".repeat(Math.max(0, form.digits() - digits.length()))
            + digits
            + after;
    String spaces = " ".repeat(Math.max(0, Math.abs(form.width()) - text.length()));
    text = form.width() < 0 ? spaces + text : text + spaces;
    // An id that is too large for a float stays plain, so that it can be read again.
    boolean mayBeLost = id.length() >= DIGITS_THAT_MAY_BE_ROUNDED && standard(text).isEmpty();
    return mayBeLost ? id : text;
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
