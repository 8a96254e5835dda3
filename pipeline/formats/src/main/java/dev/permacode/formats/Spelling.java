package dev.permacode.formats;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.permacode.core.strings.Strings;

/** The values that integers and UUIDs stand for, which are the same from every source. */
public final class Spelling {
  public static final int UUID_BYTES = 16;

  private static final int UUID_CHARACTERS = 36;
  private static final byte[] HEX_DIGITS = "0123456789abcdef".getBytes(US_ASCII);

  private Spelling() {}

  public static void addUuid(byte[] bytes, int start, Strings into) {
    int to = into.append(UUID_CHARACTERS);
    byte[] text = into.bytes();
    for (int i = 0; i < UUID_BYTES; i++) {
      if (i == 4 || i == 6 || i == 8 || i == 10) {
        text[to++] = '-';
      }
      int next = bytes[start + i];
      text[to++] = HEX_DIGITS[next >> 4 & 15];
      text[to++] = HEX_DIGITS[next & 15];
    }
  }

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
}
