package dev.permacode.simulator.world;

import java.time.Duration;

/**
 * What a disk charges, and how much of it is kept in memory.
 *
 * @param latency added to each operation, however many are under way
 * @param cachePages how many the kernel keeps, of {@link #PAGE_BYTES}, and at most how many of its
 *     own a node does
 */
public record DiskSpeed(
    long operationsPerSecond, long bytesPerSecond, Duration latency, int cachePages) {
  /** Smaller than a real page, as a storm's files are smaller than real ones. */
  public static final int PAGE_BYTES = 1 << 10;

  /**
   * From a local SSD to a capped cloud volume, and from a tiny cache to one that holds all.
   *
   * @param hashesCollide each lookup then reads most of its shard, which no disk could keep up with
   */
  public static DiskSpeed choose(Chance chance, boolean hashesCollide) {
    boolean capped = chance.oneIn(2);
    return new DiskSpeed(
        capped ? 3_000 : 100_000,
        capped ? 30 << 20 : 1 << 30,
        chance.micros(50, 2_000),
        hashesCollide ? Integer.MAX_VALUE : chance.pickOf(16, 256, Integer.MAX_VALUE));
  }

  /** How long one operation keeps the disk from others. Whichever cap is tighter decides. */
  long nanosFor(long bytes) {
    long second = Duration.ofSeconds(1).toNanos();
    return Math.max(second / operationsPerSecond, bytes * second / bytesPerSecond);
  }
}
