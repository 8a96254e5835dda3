package dev.permacode.vectors;

import static dev.permacode.vectors.Inlined.WIDTH;

import dev.permacode.core.strings.BytePattern;
import dev.permacode.core.strings.Kernels;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** The vectors that check, pack and unpack up to 63 bytes of a shape. Lane 63 supplies zeros. */
final class Span {
  static final int BYTES = WIDTH - 1;

  // By the string's positions: its pattern.
  static final int LOWEST = 0;
  static final int MORE = WIDTH;
  static final int OTHER_LOWEST = 2 * WIDTH;
  static final int OTHER_MORE = 3 * WIDTH;

  // By the key's positions: where the halves of each byte come from.
  static final int LOWS = 4 * WIDTH;
  static final int HIGHS = 5 * WIDTH;

  // By the string's positions: the key's byte, its bits before and after a shift, and a letter's
  // gap.
  static final int SOURCES = 6 * WIDTH;
  static final int LOW_BITS = 7 * WIDTH;
  static final int HIGH_BITS = 8 * WIDTH;
  static final int GAPS = 9 * WIDTH;

  final byte[] vectors = new byte[10 * WIDTH];
  final @Nullable Span next;

  /** For the positions from {@code first} on, with each packed byte at a place below 64. */
  Span(Kernels.Routes shape, int first, IntUnaryOperator placeOfPackedByte) {
    BytePattern pattern = shape.pattern();
    System.arraycopy(pattern.lowest(), first, vectors, LOWEST, WIDTH);
    System.arraycopy(pattern.more(), first, vectors, MORE, WIDTH);
    System.arraycopy(pattern.otherLowest(), first, vectors, OTHER_LOWEST, WIDTH);
    System.arraycopy(pattern.otherMore(), first, vectors, OTHER_MORE, WIDTH);
    Arrays.fill(vectors, LOWS, HIGHS + WIDTH, (byte) BYTES);
    for (int lane = 0; lane < Math.min(BYTES, pattern.length() - first); lane++) {
      int nibble = shape.nibbles()[first + lane];
      if (nibble >= 0) {
        int place = placeOfPackedByte.applyAsInt(nibble / 2);
        boolean isDigit = vectors[MORE + lane] == 9;
        vectors[(nibble % 2 == 0 ? LOWS : HIGHS) + place] = (byte) lane;
        vectors[SOURCES + lane] = (byte) place;
        vectors[(nibble % 2 == 0 ? LOW_BITS : HIGH_BITS) + lane] = (byte) (isDigit ? 0x0F : 0xFF);
        vectors[GAPS + lane] = (byte) (isDigit ? vectors[OTHER_LOWEST + lane] - '9' - 1 : 0);
      }
    }
    next =
        first + BYTES < pattern.length() ? new Span(shape, first + BYTES, placeOfPackedByte) : null;
  }
}
