package dev.permacode.core.values;

import dev.permacode.core.values.Spelling.Family;
import dev.permacode.core.values.Spelling.Style;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The spellings that a {@link SpellingScan} has seen, and those of them that are yet to be told.
 */
final class SeenSpellings {

  private static final int STYLES = Style.values().length;

  /** Longer values count as this long, which bounds the spellings that there can be. */
  static final int LONGEST = 128;

  private final BitSet seen = new BitSet();
  private final Set<Spelling> seenWithText = new HashSet<>();

  /** For each variety and length, a bit for each level that has been seen. */
  private final byte[][] levels = new byte[Variety.values().length][LONGEST + 1];

  final Census[] censuses = Stream.of(Variety.values()).map(Census::new).toArray(Census[]::new);

  /** Those whose census the batch in hand has changed. */
  final Set<Variety> recounted = EnumSet.noneOf(Variety.class);

  /** For each byte order, a bit for each level that has been seen. */
  private final int[] orders = new int[ByteOrder.values().length];

  final List<Spelling> news = new ArrayList<>();

  private final ScannedCell cell;

  SeenSpellings(ScannedCell cell) {
    this.cell = cell;
  }

  boolean isNews(@Nullable ByteOrder order) {
    return order != null && Integer.bitCount(orders[order.ordinal()]) < ByteOrder.LEVELS;
  }

  void noteOrder(@Nullable ByteOrder order) {
    if (order != null && isNews(order)) {
      int level = ByteOrder.levelOf(Variety.hash(cell.bytes, cell.start, cell.end));
      if ((orders[order.ordinal()] >> level & 1) == 0) {
        orders[order.ordinal()] |= 1 << level;
        news.add(order.spelling(level));
      }
    }
  }

  /** For an id that lies between these places. Two prefixes are rivals too, as are two paddings. */
  void noteWrapping(Family family, Style wrapping, int size, int from, int to) {
    note(family, wrapping, size);
    noteDetailOf(family, wrapping, 0, size, from, to);
  }

  void noteDetailOf(Family family, Style wrapping, int base, int size, int from, int to) {
    int width = cell.end - cell.start;
    if (wrapping == Style.PADDED && width <= LONGEST) {
      String widths = (to - from) + " characters to " + width;
      noteWithText(family, wrapping, base + to - from, widths + cell.paddingAround(from, to));
    } else if (wrapping == Style.QUOTED || wrapping == Style.BRACED || wrapping == Style.PREFIXED) {
      String opening = Cells.unpadded(cell.text(cell.start, from));
      String padding = cell.paddingAround(from, to);
      // Integers and numbered ids have many lengths for one size.
      String toWidth =
          family == Family.INTEGER || family == Family.TEXT
              ? ""
              : " to " + Math.min(width, LONGEST);
      String text = padding.isEmpty() ? opening : opening + " and padding" + toWidth + padding;
      noteWithText(family, wrapping, base + Math.min(size, LONGEST), text);
    }
  }

  /** Returns the hash of the value in hand. */
  long count(Variety variety) {
    long hash = Variety.hash(cell.bytes, cell.start, cell.end);
    if (censuses[variety.ordinal()].add(hash)) {
      recounted.add(variety);
    }
    return hash;
  }

  void noteVariety(Variety variety, int length) {
    long hash = count(variety);
    int bounded = Math.min(length, LONGEST);
    byte[] known = levels[variety.ordinal()];
    if (Integer.bitCount(known[bounded]) < variety.levels(bounded)) {
      int level = variety.levelOf(bounded, hash);
      if ((known[bounded] >> level & 1) == 0) {
        known[bounded] |= (byte) (1 << level);
        news.add(variety.spelling(bounded, level));
      }
    }
  }

  void noteWithText(Family family, Style style, int size, String text) {
    Spelling spelling = new Spelling(family, style, size, text);
    if (seenWithText.add(spelling)) {
      news.add(spelling);
    }
  }

  boolean includes(Family family, Style style) {
    return seen.get(indexOf(family, style, 0));
  }

  private static int indexOf(Family family, Style style, int size) {
    return (family.ordinal() * STYLES + style.ordinal()) * (LONGEST + 1) + size;
  }

  void note(Family family, Style style, int size) {
    int bounded = Math.min(size, LONGEST);
    int index = indexOf(family, style, bounded);
    if (!seen.get(index)) {
      seen.set(index);
      news.add(new Spelling(family, style, bounded, ""));
    }
  }
}
