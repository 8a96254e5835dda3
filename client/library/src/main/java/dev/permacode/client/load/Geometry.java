package dev.permacode.client.load;

import dev.permacode.core.strings.KeyedHash;
import dev.permacode.core.strings.Slots;
import dev.permacode.core.strings.Strings;

/**
 * How a run divides its strings and its memory.
 *
 * @param partitions equal ranges of the hash, a whole number of them for each shard
 * @param blockBits a lane gives a partition room for two to this power of slots at a time
 * @param pageBits a page has two to this power of numbers
 * @param stepBytes about the most that a lane adds before it asks whether the wave is full
 */
record Geometry(
    KeyedHash hash, int shards, int partitions, int blockBits, int pageBits, int stepBytes) {
  /** An hour's partition then fits a core's cache, and so does a block for each. */
  private static final int PARTITIONS_WANTED = 2048;

  private static final int MOST_BLOCK_BITS = 5;
  private static final int LEAST_PAGE_BITS = 4;

  static Geometry of(KeyedHash hash, int shards, long waveBytes, int lanes) {
    int wanted = (int) Math.max(1, Math.min(PARTITIONS_WANTED, waveBytes >> 18));
    int partitions = (wanted + shards - 1) / shards * shards;
    long slack = Math.max(1, Math.min(4 << 20, waveBytes / 16 / lanes));
    int pageBits = log2(slack / 32, LEAST_PAGE_BITS, SpareArrays.MOST_BITS);
    long blockSlots = 2 * slack / partitions / (Slots.WORDS * Long.BYTES);
    int blockBits = log2(blockSlots, 0, Math.min(MOST_BLOCK_BITS, pageBits - 3));
    return new Geometry(hash, shards, partitions, blockBits, pageBits, (int) slack);
  }

  private static int log2(long number, int least, int most) {
    return Math.max(least, Math.min(most, Long.SIZE - 1 - Long.numberOfLeadingZeros(number)));
  }

  int pageLength() {
    return 1 << pageBits;
  }

  int pagesFor(int numbers) {
    return (numbers + pageLength() - 1) >>> pageBits;
  }

  int stepRows() {
    return Math.min(Strings.STRIDE, 1 + stepBytes / 32);
  }
}
