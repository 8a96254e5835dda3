package dev.permacode.core.strings;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.permacode.core.Digests;
import org.jspecify.annotations.Nullable;

/**
 * A dictionary's hash, whose unsigned order fixes shards and codes. It finds a string and never
 * identifies one (R3).
 */
public final class KeyedHash {
  private final Hasher64 hasher;
  private final long mask;
  private volatile Kernels.@Nullable Hashing hashing;

  /** Keeps the top {@code bits} bits: 64, except in tests that want collisions. */
  public KeyedHash(long seed, int bits) {
    this.hasher = Hashing.polymurHash2_0(0, seed);
    this.mask = -1L << (Long.SIZE - bits);
  }

  public long of(Strings strings, int index) {
    return whole(strings, index) & mask;
  }

  public long[] ofAll(Strings strings) {
    long[] hashes = new long[strings.count()];
    for (int from = 0; from < hashes.length; from += Strings.STRIDE) {
      ofRange(strings, from, Math.min(hashes.length, from + Strings.STRIDE), hashes, from);
    }
    return hashes;
  }

  public void ofRange(Strings strings, int from, int to, long[] into, int at) {
    Kernels kernels = KernelSwitch.forStrings(to - from);
    if (kernels != null && mask == -1 && !strings.hasLabels()) {
      Kernels.Hashing made = hashing;
      if (made == null) {
        hashing = made = kernels.hashing(hasher);
      }
      made.ofRange(strings, from, to, into, at);
      return;
    }
    for (int index = from; index < to; index++) {
      into[at + index - from] = of(strings, index);
    }
  }

  /**
   * What a string adds to its segment's digest. The digest is a plain sum, since content fixes a
   * segment's order; so dropping a string from a segment is one subtraction.
   */
  public long digestTerm(Strings strings, int index, long hash) {
    long term = Digests.mix(mask == -1 ? hash : whole(strings, index));
    return strings.hasLabels() ? labelled(term, strings.label(index)) : term;
  }

  private static long labelled(long term, Label label) {
    return label.code() == Codes.NONE
        ? term
        : Label.termOfCode(term, label.code())
            + Label.termOfListing(label.skipped(), label.target());
  }

  private long whole(Strings strings, int index) {
    return hasher.hashBytesToLong(strings.bytes(), strings.start(index), strings.length(index));
  }

  /** Which of {@code count} equal, contiguous ranges holds the hash. */
  public static int range(long hash, int count) {
    return (int) (Math.multiplyHigh(hash, count) + ((hash >> 63) & count));
  }

  /** The hash's place inside its range, as 32 bits in the same order. */
  public static long placeInRange(long hash, int count) {
    return (hash * count) >>> 32;
  }

  /** The order of a segment: by hash, then by bytes. */
  public static int compare(
      long hash, Strings strings, int index, long otherHash, Strings other, int otherIndex) {
    return hash != otherHash
        ? Long.compareUnsigned(hash, otherHash)
        : strings.compare(index, other, otherIndex);
  }
}
