package dev.permacode.simulator.cluster;

import dev.permacode.core.protocol.Tree;
import dev.permacode.simulator.world.Chance;
import dev.permacode.storage.FoldPolicy;
import dev.permacode.storage.MergePolicy;
import java.time.Duration;

/**
 * The shape of one run's cluster and dictionary. Small numbers make rare cases common.
 *
 * @param witnessLasts false for a default witness that each new leader finds empty, so that only
 *     the nodes' own evidence can show a loss
 */
public record Settings(
    int nodes,
    int seeds,
    int shards,
    int replicas,
    long hashSeed,
    int hashBits,
    long firstCode,
    long nodeMemoryBytes,
    Duration repairAfter,
    Duration abandonAfter,
    Duration scrubEvery,
    boolean witnessLasts) {

  /** With a witness that doesn't last. */
  public Settings(
      int nodes,
      int seeds,
      int shards,
      int replicas,
      long hashSeed,
      int hashBits,
      long firstCode,
      long nodeMemoryBytes,
      Duration repairAfter,
      Duration abandonAfter,
      Duration scrubEvery) {
    this(
        nodes,
        seeds,
        shards,
        replicas,
        hashSeed,
        hashBits,
        firstCode,
        nodeMemoryBytes,
        repairAfter,
        abandonAfter,
        scrubEvery,
        false);
  }

  /** A {@link #hashSeed} for which it {@link #hasRacks}. */
  public static final long SEED_WITH_RACKS = 3;

  /** A {@link #hashSeed} for which the hosts n0, n1, n2 and so on lie in three racks in turn. */
  public static final long SEED_WITH_ZONES = 8;

  public static final Duration OFTEN = Duration.ofSeconds(4);

  /** No scrub falls within a run, so only readers and verify can find damage. */
  public static final Duration SELDOM = Duration.ofDays(1);

  /** So long a wait before a repair that a shard with no majority is rescued first. */
  public static final Duration PATIENT = Duration.ofSeconds(30);

  public static Settings choose(Chance chance) {
    int nodes = chance.pickOf(3, 3, 3, 4, 4, 5, 6);
    return new Settings(
        nodes,
        Math.min(nodes, chance.pickOf(1, 3, 3, 3, 5, 5)),
        chance.pickOf(1, 2, 3, 4, 7),
        Math.min(nodes, chance.pickOf(1, 2, 3, 3, 3, 3, 3, 3, 3, 3, 3, 5)),
        chance.anyLong(),
        chance.pickOf(2, 6, 64, 64),
        chance.oneIn(4) ? (1L << 32) - chance.below(100) : 1,
        chance.pickOf(2 << 10, 64 << 10, 1 << 30),
        chance.oneIn(4) ? PATIENT : chance.millis(1_000, 10_000),
        chance.millis(2_000, 8_000),
        chance.oneIn(2) ? OFTEN : SELDOM,
        chance.oneIn(2));
  }

  /** In a quarter of the runs even these few nodes need relays. */
  public int fanOut() {
    return hashSeed % 4 == 0 ? 2 : Tree.FAN_OUT;
  }

  /** In a fifth of the runs, nodes have racks, and most of the first voters share one. */
  public boolean hasRacks() {
    return Math.floorMod(hashSeed, 5) == SEED_WITH_RACKS;
  }

  /**
   * In a quarter of the runs every file counts as full, and a few are too many, so that they are
   * merged in tiers. It goes by high bits, which the scripted tests' small seeds lack.
   */
  public MergePolicy mergePolicy() {
    return hashSeed >>> 62 == 1
        ? new MergePolicy(0, 2 + (int) (hashSeed >>> 60 & 3))
        : MergePolicy.DEFAULT;
  }

  /**
   * In three runs of eight, a shard of a few strings has an old level in slices, and in two of
   * those its runs have filters. This too goes by high bits.
   */
  public FoldPolicy foldPolicy() {
    int draw = (int) (hashSeed >>> 57 & 7);
    return draw >= 1 && draw <= 3
        ? new FoldPolicy(2 << (2 * draw), 8, true, draw != 2)
        : FoldPolicy.DEFAULT;
  }

  public int majority() {
    return replicas / 2 + 1;
  }
}
