package dev.permacode.vectors;

import static dev.permacode.vectors.Inlined.WIDTH;

import dev.permacode.core.strings.BytePattern;
import dev.permacode.core.strings.Kernels;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * What checks one vector of a shape's text, and moves bytes between that and one vector of its key.
 * The text's last lane only supplies zeros.
 */
final class Span {
  static final int BYTES = WIDTH - 1;

  // By the text's lanes: its pattern.
  static final int LOWEST = 0;
  static final int MORE = WIDTH;
  static final int OTHER_LOWEST = 2 * WIDTH;
  static final int OTHER_MORE = 3 * WIDTH;

  // By the key's lanes: where the halves of each byte come from.
  static final int LOWS = 4 * WIDTH;
  static final int HIGHS = 5 * WIDTH;

  // By the text's lanes: the key's byte, its bits before and after a shift, and what is added to
  // every value and to a letter's.
  static final int SOURCES = 6 * WIDTH;
  static final int LOW_BITS = 7 * WIDTH;
  static final int HIGH_BITS = 8 * WIDTH;
  static final int BASES = 9 * WIDTH;
  static final int GAPS = 10 * WIDTH;

  final byte[] vectors = new byte[11 * WIDTH];
  final int inText;
  final int inKey;

  // Whether an earlier span has the same vector, so that this one adds to it.
  final boolean sharesText;
  final boolean sharesKey;

  private Span(BytePattern pattern, int[] nibbles, int inText, int inKey, List<Span> earlier) {
    this.inText = inText;
    this.inKey = inKey;
    this.sharesText = earlier.stream().anyMatch(span -> span.inText == inText);
    this.sharesKey = earlier.stream().anyMatch(span -> span.inKey == inKey);
    System.arraycopy(pattern.lowest(), inText, vectors, LOWEST, WIDTH);
    System.arraycopy(pattern.lowest(), inText, vectors, BASES, sharesText ? 0 : WIDTH);
    System.arraycopy(pattern.more(), inText, vectors, MORE, WIDTH);
    System.arraycopy(pattern.otherLowest(), inText, vectors, OTHER_LOWEST, WIDTH);
    System.arraycopy(pattern.otherMore(), inText, vectors, OTHER_MORE, WIDTH);
    Arrays.fill(vectors, LOWS, HIGHS + WIDTH, (byte) BYTES);
    for (int lane = 0; lane < nibbles.length; lane++) {
      if (nibbles[lane] >= 0 && vectorOf(nibbles[lane]) == inKey) {
        route(lane, nibbles[lane] / 2 - inKey, nibbles[lane] % 2 == 1);
      }
    }
  }

  private void route(int lane, int place, boolean isHigh) {
    boolean isDigit = vectors[MORE + lane] == 9;
    vectors[(isHigh ? HIGHS : LOWS) + place] = (byte) lane;
    vectors[SOURCES + lane] = (byte) place;
    vectors[(isHigh ? HIGH_BITS : LOW_BITS) + lane] = (byte) (isDigit ? 0x0F : 0xFF);
    vectors[GAPS + lane] = (byte) (isDigit ? vectors[OTHER_LOWEST + lane] - '9' - 1 : 0);
  }

  private static int vectorOf(int nibble) {
    return nibble / 2 / WIDTH * WIDTH;
  }

  /** All of a shape's, in the order of its text. */
  static Span[] of(Kernels.Routes shape, IntUnaryOperator placeOfPackedByte) {
    return of(shape, placeOfPackedByte, BYTES);
  }

  /** For keys with no tag. Unpacking needs no zeros, so these use the last lane too. */
  static Span[] forUnpacking(Kernels.Routes shape) {
    return of(shape, at -> at, WIDTH);
  }

  private static Span[] of(Kernels.Routes shape, IntUnaryOperator placeOfPackedByte, int lanes) {
    List<Span> spans = new ArrayList<>();
    int length = shape.pattern().length();
    for (int first = 0; first < length; first += lanes) {
      int[] nibbles =
          Arrays.stream(shape.nibbles(), first, Math.min(length, first + lanes))
              .map(each -> each < 0 ? each : 2 * placeOfPackedByte.applyAsInt(each / 2) + each % 2)
              .toArray();
      int[] ofKey =
          IntStream.of(nibbles).filter(each -> each >= 0).map(Span::vectorOf).distinct().toArray();
      for (int inKey : ofKey.length == 0 ? new int[] {0} : ofKey) {
        spans.add(new Span(shape.pattern(), nibbles, first, inKey, spans));
      }
    }
    return spans.toArray(Span[]::new);
  }
}
