package dev.permacode.core.protocol;

import dev.permacode.core.Digests;

/**
 * Which holder serves each shard, at one moment. Whoever only sends or stages work asks this, and
 * need not know how it is decided. Safety never depends on two parties' agreeing.
 */
public record Routing(Layout layout, Strikes strikes) {
  /** Its holder with the fewest strikes. */
  public int serverOf(int shard) {
    int replicas = layout.spec().replicas();
    int best = layout.holders()[shard * replicas];
    for (int replica = 1; replica < replicas && isAvoided(best); replica++) {
      int holder = layout.holders()[shard * replicas + replica];
      best = strikes.of(holder) < strikes.of(best) ? holder : best;
    }
    return best;
  }

  /** Whether work should go to the node only for want of another. */
  public boolean isAvoided(int node) {
    return strikes.of(node) > 0;
  }

  /** Equal for two parties when they route every shard alike, and have for as long. */
  public long digest() {
    long digest = layout.epoch();
    for (int i = 0; i < strikes.nodes().length; i++) {
      digest = Digests.fold(digest, strikes.nodes()[i], strikes.counts()[i]);
    }
    return digest;
  }
}
