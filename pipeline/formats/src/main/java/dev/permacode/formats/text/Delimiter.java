package dev.permacode.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/** What stands between a table's cells: one character or several, as UTF-8. */
final class Delimiter {
  /** Of a file that has one value a line. */
  static final Delimiter NONE = new Delimiter("");

  final byte[] bytes;

  /** The byte to search for. With no delimiter it is a line feed, which is sought anyway. */
  final int first;

  Delimiter(String text) {
    bytes = text.getBytes(UTF_8);
    first = bytes.length == 0 ? '\n' : bytes[0] & 0xff;
  }

  boolean isAt(byte[] text, int at, int end) {
    int length = bytes.length;
    return length == 1
        ? text[at] == first
        : length > 0
            && at + length <= end
            && Arrays.equals(text, at, at + length, bytes, 0, length);
  }

  /**
   * Whether it would be found inside this cell if it followed it, as {@code ::} after {@code a:}.
   */
  boolean startsEarlyAfter(byte[] cell, int start, int end) {
    for (int inCell = 1; inCell < bytes.length && inCell <= end - start; inCell++) {
      if (Arrays.equals(cell, end - inCell, end, bytes, 0, inCell)
          && Arrays.equals(bytes, inCell, bytes.length, bytes, 0, bytes.length - inCell)) {
        return true;
      }
    }
    return false;
  }

  /** With any other than a comma or a semicolon, many writers leave a quote as it is. */
  boolean impliesQuotes() {
    return bytes.length == 1 && (first == ',' || first == ';');
  }
}
