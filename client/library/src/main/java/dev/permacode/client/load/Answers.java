package dev.permacode.client.load;

import dev.permacode.core.strings.PackedCodes;
import dev.permacode.core.strings.Strings;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A piece's packed codes.
 *
 * @param first the number of its first string in its wave
 * @param ofMisses one for each gap among the known ones
 */
record Answers(int first, Supplier<byte[]> known, @Nullable Supplier<byte[]> ofMisses) {
  /** Puts each code at its string's number in a ring, whose length is a power of two. */
  void unpack(long[] ring) {
    byte[] old = known.get();
    byte[] fresh = ofMisses == null ? null : ofMisses.get();
    int count = PackedCodes.count(old);
    long[] fillers = new long[Math.min(count, Strings.STRIDE) + 1];
    for (int done = 0, used = 0, step; done < count; done += step) {
      int at = (first + done) & (ring.length - 1);
      step = Math.min(Math.min(Strings.STRIDE, count - done), ring.length - at);
      PackedCodes.unpackRange(old, done, ring, at, step);
      if (fresh != null) {
        PackedCodes.unpackRange(
            fresh, used, fillers, 0, Math.min(step, PackedCodes.count(fresh) - used));
        used += fillGaps(ring, at, at + step, fillers);
      }
    }
  }

  /** Returns how many gaps there were. It has no branch, since they fall at random. */
  private static int fillGaps(long[] codes, int from, int to, long[] fillers) {
    int used = 0;
    for (int i = from; i < to; i++) {
      long isGap = (codes[i] - 1) >> 63;
      codes[i] |= fillers[used] & isGap;
      used -= (int) isGap;
    }
    return used;
  }
}
