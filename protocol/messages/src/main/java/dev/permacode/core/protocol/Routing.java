package dev.permacode.core.protocol;

import dev.permacode.core.Digests;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/**
 * Which holder serves each shard, at one moment. Whoever only sends or stages work asks this, and
 * need not know how it is decided. Safety never depends on two parties' agreeing.
 */
public record Routing(Layout layout, Strikes strikes) {
  private static final Duration PER_DOUBLING_OF_NODES = Duration.ofMillis(330);

  /**
   * A strike makes all of a load's writers send again, and the more nodes there are, the longer the
   * longest innocent pause: 0.85 s at 3 nodes, 2 s at 32 and 3 s at 250.
   */
  public static Duration pauseAllowed(int nodes) {
    double doublings = Math.log(2.0 * nodes) / Math.log(2);
    return Duration.ofNanos((long) (PER_DOUBLING_OF_NODES.toNanos() * doublings));
  }

  public static boolean areNearlyAll(int some, int nodes) {
    return 8L * some >= 7L * nodes;
  }

  /**
   * The pause allowed to a silent node once nearly all others have finished. The less time they
   * took, the less a false strike can cost.
   */
  public static Duration pauseAllowedToTheLast(Duration usual, Duration othersTook) {
    Duration scaled = Collections.max(List.of(pauseAllowed(3), othersTook.multipliedBy(2)));
    return Collections.min(List.of(usual, scaled));
  }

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

  /** Whether a majority of the shard's holders come before this one, by their strikes. */
  public boolean isSpare(int node, int shard) {
    int[] holders = layout.holdersOf(shard);
    int ahead = 0;
    boolean isPassed = false;
    for (int holder : holders) {
      isPassed |= holder == node;
      int difference = strikes.of(holder) - strikes.of(node);
      ahead += difference < 0 || (difference == 0 && !isPassed) ? 1 : 0;
    }
    return !isPassed || ahead >= layout.spec().majority();
  }

  /** Whether work should go to the node only for want of another. */
  public boolean isAvoided(int node) {
    return strikes.of(node) > 0;
  }

  /** Whether the node serves a shard in another's place. */
  public boolean standsIn(int node) {
    return Arrays.stream(layout.shardsOf(node))
        .anyMatch(shard -> serverOf(shard) == node && layout.holdersOf(shard)[0] != node);
  }

  /** With one more strike against the node. */
  public Routing striking(int node) {
    return new Routing(layout, strikes.with(node, strikes.of(node) + 1));
  }

  /** Like {@link #digest}, of only those who hold a shard together with the node. */
  public long digestAround(int node) {
    long digest = layout.epoch();
    for (int struck : strikes.nodes()) {
      if (isAvoided(struck)
          && Arrays.stream(layout.shardsOf(node)).anyMatch(shard -> layout.holds(struck, shard))) {
        digest = Digests.fold(digest, struck, strikes.of(struck));
      }
    }
    return digest;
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
