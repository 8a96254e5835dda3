package dev.permacode.storage.index;

import static dev.permacode.storage.index.Outline.FENCE_GAP;

import dev.permacode.storage.index.Outline.Cell;
import java.util.function.IntToLongFunction;

/** Searches rising lists of fingerprints. They are evenly spread, so it guesses and then walks. */
final class Fences {
  private Fences() {}

  /** About where in so many the fingerprint belongs. */
  static int guess(int count, long fingerprint) {
    return (int) ((fingerprint * count) >>> Integer.SIZE);
  }

  /** The last of so many that is below the fingerprint, or -1. */
  static int lastBelow(int count, IntToLongFunction list, long fingerprint) {
    int at = Math.min(guess(count, fingerprint), count - 1);
    while (at >= 0 && list.applyAsLong(at) >= fingerprint) {
      at--;
    }
    while (at + 1 < count && list.applyAsLong(at + 1) < fingerprint) {
      at++;
    }
    return at;
  }

  /**
   * Where any string with the fingerprint is, in the stretch of the ranks {@code from} to {@code
   * to}.
   *
   * @param fences the fingerprints of the rank {@code fenced}, and of every {@link
   *     Outline#FENCE_GAP}th after it
   */
  static Cell cellOf(long from, long to, long fenced, IntToLongFunction fences, long fingerprint) {
    // A stretch this short may have several segments, so its strings are in no order.
    if (to - from <= FENCE_GAP) {
      return Cell.anywhereIn(from, to);
    }
    int count = (int) Math.ceilDiv(to - fenced, FENCE_GAP);
    int below = lastBelow(count, fences, fingerprint);
    long lowest = below < 0 ? 0 : fences.applyAsLong(below);
    int above = below + 1;
    while (above < count && fences.applyAsLong(above) == fingerprint) {
      above++;
    }
    return new Cell(
        below < 0 ? from : fenced + (long) below * FENCE_GAP + 1,
        above == count ? to : fenced + (long) above * FENCE_GAP,
        lowest,
        above == count ? RunPage.MAX_FINGERPRINT : fences.applyAsLong(above));
  }
}
