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

  /** With any other than a comma or a semicolon, many writers leave a quote as it is. */
  boolean impliesQuotes() {
    return bytes.length == 1 && (first == ',' || first == ';');
  }
}
