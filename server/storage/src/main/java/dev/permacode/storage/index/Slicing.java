package dev.permacode.storage.index;

import dev.permacode.core.strings.KeyedHash;

/**
 * How a level is cut. The first {@code bits} of a string's fingerprint in its shard choose its
 * slice, and the next 32 bits of its hash are its fingerprint there. So twice as many slices tell
 * twice as many strings apart.
 */
public record Slicing(int shards, int bits) {

  public int slices() {
    return 1 << bits;
  }

  public int sliceOf(long hash) {
    return (int) (KeyedHash.placeInRange(hash, shards) >>> (Integer.SIZE - bits));
  }

  public long fingerprintOf(long hash) {
    return KeyedHash.placeInRange(hash << bits, shards);
  }

  /** The lowest fingerprint in the shard that a slice's strings can have. */
  public long startOf(int slice) {
    return (long) slice << (Integer.SIZE - bits);
  }
}
