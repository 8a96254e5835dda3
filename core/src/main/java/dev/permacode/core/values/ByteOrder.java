package dev.permacode.core.values;

import dev.permacode.core.values.Spelling.Family;
import dev.permacode.core.values.Spelling.Style;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where a random UUID has its version, 4. Microsoft's bytes have the first three fields reversed,
 * which moves it. Other ids of 128 bits look like either by chance, but a hundred times as often
 * like neither. So it takes an id at each of four levels, by its hash, to show an order: about 8.
 * It is stored by the constants' order.
 */
enum ByteOrder {
  STANDARD("in the standard byte order"),
  MICROSOFTS("in Microsoft's byte order"),
  NEITHER("with no version");

  static final int LEVELS = 4;

  /** The sizes of these spellings start here, between the scan's editions and the censuses. */
  private static final int FIRST_SIZE = 90;

  /** Of a UUID whose {@linkplain Twins twin} is held. */
  static final Spelling TWIN = new Spelling(Family.TEXT, Style.MANY, FIRST_SIZE - 1, "");

  static final int RANDOM = 4;

  private final String how;

  ByteOrder(String how) {
    this.how = how;
  }

  /** From the first hex digits of three bytes. Null if it may be a UUID that tells nothing. */
  static @Nullable ByteOrder of(int seventh, int eighth, int ninth) {
    if (ninth >> 2 != 2) {
      return NEITHER;
    } else if (isVersion(seventh)) {
      return seventh == RANDOM && eighth != RANDOM ? STANDARD : null;
    }
    return eighth == RANDOM ? MICROSOFTS : NEITHER;
  }

  static boolean isVersion(int digit) {
    return digit >= 1 && digit <= 8;
  }

  /** Whether it tells of byte orders, which no kind reads as one. */
  static boolean isTopicOf(Spelling spelling) {
    return spelling.equals(TWIN)
        || Stream.of(values()).anyMatch(order -> order.everyLevel().contains(spelling));
  }

  static int levelOf(long hash) {
    return (int) (hash >>> (Long.SIZE - 2));
  }

  Spelling spelling(int level) {
    return new Spelling(Family.TEXT, Style.MANY, FIRST_SIZE + ordinal(), Integer.toString(level));
  }

  List<Spelling> everyLevel() {
    return IntStream.range(0, LEVELS).mapToObj(this::spelling).toList();
  }

  boolean isShownBy(Spellings spellings) {
    return spellings.all().containsAll(everyLevel());
  }

  @Override
  public String toString() {
    return how;
  }
}
