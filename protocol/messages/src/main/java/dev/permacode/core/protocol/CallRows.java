package dev.permacode.core.protocol;

import dev.permacode.core.strings.Strings;
import dev.permacode.core.wire.Tag;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * The cells of one get-or-assign call, as its caller gave them.
 *
 * @param bytes the cells, end to end
 * @param spans for each row its cell's length plus one, or 0 for a null
 * @param invalidAsNull whether invalid cells become nulls, however many they are
 * @param texts a bit for each row that {@linkplain Strings#isText is text}
 */
public record CallRows(
    @Tag(1) byte[] bytes,
    @Tag(2) int[] spans,
    @Tag(3) boolean invalidAsNull,
    @Tag(4) byte[] texts) {
  private static final int BYTES_PER_ROW = 16;
  private static final int BYTES_PER_CALL = 512;

  public CallRows {
    long total = 0;
    for (int span : spans) {
      if (span < 0 || span > Strings.MAX_VALUE_BYTES + 1) {
        throw new IllegalArgumentException("A cell is too long.");
      }
      total += Math.max(0, span - 1);
    }
    if (total != bytes.length) {
      throw new IllegalArgumentException("A call's cells don't fit their lengths.");
    }
  }

  public static CallRows of(Strings cells, boolean invalidAsNull) {
    BitSet texts = new BitSet(cells.count());
    IntStream.range(0, cells.count()).filter(cells::isText).forEach(texts::set);
    return new CallRows(
        Arrays.copyOf(cells.bytes(), cells.totalBytes()),
        IntStream.range(0, cells.count())
            .map(row -> cells.isNull(row) ? 0 : cells.length(row) + 1)
            .toArray(),
        invalidAsNull,
        texts.toByteArray());
  }

  /** About how many bytes of heap one copy of a waiting call takes. */
  public static long weight(int rows, int bytes) {
    return BYTES_PER_CALL + (long) BYTES_PER_ROW * rows + bytes;
  }

  public long weight() {
    return weight(spans.length, bytes.length);
  }

  public Strings cells() {
    Strings cells = new Strings(spans.length, bytes.length);
    int at = 0;
    for (int span : spans) {
      if (span == 0) {
        cells.addNull();
      } else {
        cells.add(bytes, at, span - 1);
        at += span - 1;
      }
    }
    BitSet.valueOf(texts).stream().filter(row -> row < spans.length).forEach(cells::markAsText);
    return cells;
  }
}
