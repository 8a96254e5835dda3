package dev.permacode.formats;

/** Codes as decimal text. */
public final class Decimals {
  private static final int MOST_DIGITS = 19;

  private Decimals() {}

  /** The code that the bytes spell, or -1. A sign or a leading zero means that it isn't one. */
  public static long parseCode(byte[] bytes, int start, int length) {
    if (length == 0 || length > MOST_DIGITS || bytes[start] == '0') {
      return -1;
    }
    long code = 0;
    for (int i = start; i < start + length; i++) {
      int digit = bytes[i] - '0';
      if (digit < 0 || digit > 9) {
        return -1;
      }
      code = 10 * code + digit;
    }
    // Nineteen digits fit in 64 unsigned bits, so too large a number comes out negative.
    return code > 0 ? code : -1;
  }
}
