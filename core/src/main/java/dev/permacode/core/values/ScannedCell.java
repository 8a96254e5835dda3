package dev.permacode.core.values;

import static dev.permacode.core.values.ByteClasses.AT;
import static dev.permacode.core.values.ByteClasses.CLASSES;
import static dev.permacode.core.values.ByteClasses.DIGIT;
import static dev.permacode.core.values.ByteClasses.LOWER;
import static dev.permacode.core.values.ByteClasses.OTHER;
import static dev.permacode.core.values.ByteClasses.POINT_OR_PLUS;
import static dev.permacode.core.values.ByteClasses.UPPER;
import static dev.permacode.core.values.ByteClasses.has;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.permacode.core.Bytes;

/** The value that a {@link SpellingScan} has in hand. Places are those in its batch. */
final class ScannedCell {
  private static final int START_BYTES = 32;
  private static final long ONES = 0x0101010101010101L;
  private static final long HIGH_BITS = ONES << 7;

  byte[] bytes = new byte[0];

  /** The value in hand, with whatever is around it. */
  int start;

  int end;

  /** The length of a space that doesn't break or has no width, or of a byte order mark; or 0. */
  int unseenAt(int at, int end) {
    int next = end - at < 2 || bytes[at] >= 0 ? 0 : Bytes.getInt(bytes, at);
    if ((next & 0xFFFF) == 0xA0C2) {
      return 2;
    }
    return end - at > 2 && ((next & 0xFFFFFF) == 0x8B80E2 || (next & 0xFFFFFF) == 0xBFBBEF) ? 3 : 0;
  }

  int unseenBefore(int start, int end) {
    for (int length = 2; length <= Math.min(3, end - start); length++) {
      if (unseenAt(end - length, end) == length) {
        return length;
      }
    }
    return 0;
  }

  String paddingAround(int from, int to) {
    return padding(start, from, " before") + padding(to, end, " after");
  }

  /** By the sort of its last byte alone, which bounds the spellings that there can be. */
  private String padding(int from, int to, String side) {
    for (int at = to - 1; at >= from; at--) {
      if (bytes[at] <= ' ') {
        return switch (bytes[at]) {
              case ' ' -> ", a space";
              case '\t' -> ", a tab";
              case '\r' -> ", a CR";
              default -> bytes[at] < 0 ? ", an invisible character" : ", a control byte";
            }
            + side;
      }
    }
    return "";
  }

  String text(int from, int to) {
    return new String(bytes, from, to - from, ISO_8859_1);
  }

  int endOfRun(int from, int to, char lowest, char highest) {
    int at = from;
    while (at < to && bytes[at] >= lowest && bytes[at] <= highest) {
      at++;
    }
    return at;
  }

  /**
   * Like {@link #classOf}, but quick for long text. After a start like a URL's, only digits and a
   * few rare bytes can change a value's spellings, so it may leave other classes out.
   */
  int tellingClassesOf(int from, int to) {
    int at = Math.min(to, from + START_BYTES);
    int classes = classOf(from, at);
    boolean isLikeUrl =
        has(classes, OTHER) && has(classes, POINT_OR_PLUS) && has(classes, LOWER | UPPER);
    if (!isLikeUrl || has(classes, AT)) {
      return classes | classOf(at, to);
    }
    long rare = 0;
    long digits = 0;
    for (; at < to; at += Long.BYTES) {
      long word = Bytes.getLong(bytes, Math.min(at, to - Long.BYTES));
      rare |= word | (word - ' ' * ONES) | ((word ^ '@' * ONES) - ONES);
      digits |= (word ^ '0' * ONES) - 10 * ONES;
    }
    return (rare & HIGH_BITS) != 0
        ? classOf(from, to)
        : classes | ((digits & HIGH_BITS) != 0 ? DIGIT : 0);
  }

  int classOf(int from, int to) {
    byte[] text = bytes;
    int classes = 0;
    for (int at = from; at < to; at++) {
      classes |= CLASSES[text[at] & 0xFF];
    }
    return classes;
  }
}
