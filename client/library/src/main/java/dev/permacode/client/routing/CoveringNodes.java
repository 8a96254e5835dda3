package dev.permacode.client.routing;

import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.Routing;
import java.util.BitSet;
import java.util.List;

/**
 * A third of the nodes that between them hold every shard. In a large cluster a small read has only
 * a few keys for each node, and its cost is in the messages, so it asks just these.
 */
record CoveringNodes(Layout layout, BitSet nodes) {
  /** Below this, reading from every replica would cost more cache than it saves messages. */
  private static final int FEWEST_NODES = 48;

  private static final int MOST_KEYS_A_NODE = 32;

  /** About what a cache of 3 GB holds. Past it, only a shard's server has the shard in memory. */
  private static final long MOST_STRINGS_A_NODE = 1L << 27;

  static boolean pays(ShardMap shardMap, List<? extends Router.Parcel> parcels) {
    Layout layout = shardMap.layout();
    int nodes = layout.ring().length;
    return nodes >= FEWEST_NODES
        && shardMap.seen.strings(shardMap.spec) / nodes * shardMap.spec.replicas()
            <= MOST_STRINGS_A_NODE
        && parcels.stream().mapToLong(Router.Parcel::count).sum()
            <= (long) MOST_KEYS_A_NODE * nodes;
  }

  /** A shard's holders are neighbours in the ring. Clients differ in {@code choice}. */
  static CoveringNodes of(Layout layout, long choice) {
    int step = layout.spec().replicas();
    BitSet nodes = new BitSet();
    for (int place = Math.floorMod(choice, step); place < layout.ring().length; place += step) {
      nodes.set(layout.ring()[place]);
    }
    return new CoveringNodes(layout, nodes);
  }

  int serverOf(int shard, Routing routing) {
    for (int holder : layout.holdersOf(shard)) {
      if (nodes.get(holder) && !routing.isAvoided(holder)) {
        return holder;
      }
    }
    return routing.serverOf(shard);
  }
}
