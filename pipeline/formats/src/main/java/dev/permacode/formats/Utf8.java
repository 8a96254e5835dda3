package dev.permacode.formats;

import dev.permacode.core.Bytes;
import dev.permacode.core.strings.Strings;

/** The check for formats that can hold only UTF-8. */
public final class Utf8 {
  private static final long HIGH_BITS = 0x8080808080808080L;

  private Utf8() {}

  /** Follows table 3-7 of the Unicode standard. The JDK's decoder would allocate for each value. */
  public static boolean isValid(byte[] bytes, int start, int length) {
    if (isLongAscii(bytes, start, length)) {
      return true;
    }
    int end = start + length;
    for (int at = start; at < end; ) {
      if (at <= end - Long.BYTES && (Bytes.getLong(bytes, at) & HIGH_BITS) == 0) {
        at += Long.BYTES;
      } else if (bytes[at] >= 0) {
        at++;
      } else if ((at = afterCharacter(bytes, at, end)) < 0) {
        return false;
      }
    }
    return true;
  }

  /** Whether each of a range of values is. */
  public static boolean areValid(Strings values, int from, int to) {
    int start = values.start(from);
    int row = isLongAscii(values.bytes(), start, values.start(to) - start) ? to : from;
    while (row < to && isValid(values.bytes(), values.start(row), values.length(row))) {
      row++;
    }
    return row == to;
  }

  private static boolean isLongAscii(byte[] bytes, int start, int length) {
    int last = start + length - Long.BYTES;
    long all = last < start ? HIGH_BITS : Bytes.getLong(bytes, last);
    for (int at = start; at < last; at += Long.BYTES) {
      all |= Bytes.getLong(bytes, at);
    }
    return (all & HIGH_BITS) == 0;
  }

  /** Where a character of several bytes ends, or -1 if it is not one. */
  private static int afterCharacter(byte[] bytes, int start, int end) {
    int first = bytes[start] & 0xff;
    int after = start + (first < 0xe0 ? 2 : first < 0xf0 ? 3 : 4);
    if (first < 0xc2 || first > 0xf4 || after > end) {
      return -1;
    }
    // The second byte rules out too long forms, surrogates, and what lies beyond Unicode.
    int least = first == 0xe0 ? 0xa0 : first == 0xf0 ? 0x90 : 0x80;
    int most = first == 0xed ? 0x9f : first == 0xf4 ? 0x8f : 0xbf;
    for (int at = start + 1; at < after; at++, least = 0x80, most = 0xbf) {
      if ((bytes[at] & 0xff) < least || (bytes[at] & 0xff) > most) {
        return -1;
      }
    }
    return after;
  }
}
