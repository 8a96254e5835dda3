package dev.permacode.core.values;

import dev.permacode.core.values.Spelling.Family;
import dev.permacode.core.values.Spelling.Style;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * Tells many distinct values of a sort from a few odd ones. Each value has a level by its hash, and
 * each level is half as likely as the one before. So the same junk in any number of rows or loads
 * adds nothing, and the levels of a union are the union of the levels. A {@link Census} tells their
 * share of all values. It is stored by the constants' order.
 */
enum Variety {
  /** Of one length. About 6 values show it, since few such ids pass before one looks padded. */
  BINARY(Family.TEXT, Style.BINARY, 3),
  /** Of one length, in base 36 or 62. About 25 values show it, or fewer if they are short. */
  CODES(Family.TEXT, Style.CODE, 5),
  /** Or long base 36. Unlike a {@code CODE}, it excuses only digits with a leading zero. */
  HEX(Family.HEX, Style.MANY, 5),
  /** Of letters alone, and of any length. */
  NAMES(Family.TEXT, Style.WORD, 3);

  private final Family family;
  private final Style style;
  private final int mostLevels;

  Variety(Family family, Style style, int mostLevels) {
    this.family = family;
    this.style = style;
    this.mostLevels = mostLevels;
  }

  int levels(int length) {
    return length == 0 ? mostLevels : Math.min(length + 1, mostLevels);
  }

  static long hash(byte[] bytes, int from, int to) {
    CRC32C hash = new CRC32C();
    hash.update(bytes, from, to - from);
    // A CRC is linear, so like ids would have like levels.
    return hash.getValue() * 0x9E3779B97F4A7C15L;
  }

  int levelOf(int length, long hash) {
    return Math.min(Long.numberOfLeadingZeros(hash), levels(length) - 1);
  }

  Spelling spelling(int length, int level) {
    return new Spelling(family, style, length, Integer.toString(level));
  }

  List<Spelling> everyLevel(int length) {
    return IntStream.range(0, levels(length)).mapToObj(level -> spelling(length, level)).toList();
  }

  /** Whether the spelling is its census, or one of its levels. */
  boolean has(Spelling spelling) {
    return Census.isOf(this, spelling)
        || (spelling.family() == family && spelling.style() == style && !spelling.text().isEmpty());
  }

  boolean isShownBy(List<Spelling> spellings, int length) {
    return spellings.containsAll(everyLevel(length));
  }
}
