package dev.permacode.server.leader;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Permits;
import dev.permacode.core.env.Transport;
import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.Topology;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Refuses a dictionary whose shards would fill a node's heap, or the message that lists them. */
final class ShardRoom {
  /** A replica takes a quarter of this, and most of it again for each file that it is in. */
  private static final long BYTES_PER_REPLICA = 1 << 10;

  /** Past the usual number, a dictionary is taken to be large, and so to come to some 35 files. */
  private static final long BYTES_PER_FURTHER_REPLICA = 32 << 10;

  private static final int USUAL_REPLICAS = 256;

  /** What a voter has to spare of the heap that is set aside for its catalog. */
  private static final long SPARE_BYTES = 64 << 20;

  /** What a replica comes to during a load, on a node that merges all it can. */
  private static final long BYTES_PER_USED_REPLICA = 5 << 10;

  private static final long IDLE_NODE_BYTES = 16 << 20;

  /** The rest of the message is for the members, and for moves. */
  private static final long MOST_LAYOUT_BYTES = Transport.MAX_MESSAGE_BYTES / 4 * 3;

  private static final long BYTES_PER_LAYOUT = 256;

  private final Office office;
  private final Pulses pulses;
  private final long ownHeapBytes;
  private final Permits turn;

  ShardRoom(Office office, Pulses pulses, long memoryBytes) {
    this.pulses = pulses;
    this.office = office;
    this.ownHeapBytes = memoryBytes;
    this.turn = new Permits(office.scheduler, 1);
  }

  /** One at a time, so that two can't both take the last room. */
  void admit(Layout wanted, Runnable create) {
    turn.run(
        () -> {
          List<Layout> present = office.catalog.topology().layouts();
          if (office.catalog.layout(wanted.spec().name()).isEmpty()) {
            checkMessage(present, wanted);
            checkHeaps(present, wanted);
            create.run();
          }
        });
  }

  private void checkHeaps(List<Layout> present, Layout wanted) {
    Map<Integer, Long> bytesByNode = new HashMap<>();
    Map<Integer, Long> bytesOnceUsed = new HashMap<>();
    for (Layout layout : Stream.concat(present.stream(), Stream.of(wanted)).toList()) {
      add(layout, bytesByNode);
      Arrays.stream(layout.holders())
          .forEach(node -> bytesOnceUsed.merge(node, BYTES_PER_USED_REPLICA, Long::sum));
    }
    for (int node : wanted.nodes()) {
      long heap = heapOf(node);
      boolean isVoter =
          office.consensus.voters().contains(office.catalog.topology().member(node).address());
      require(wanted, node, bytesByNode.getOrDefault(node, 0L), heap + SPARE_BYTES);
      require(
          wanted,
          node,
          bytesOnceUsed.getOrDefault(node, 0L),
          Math.max(
              IDLE_NODE_BYTES,
              heap + (isVoter ? Math.min(SPARE_BYTES, heap / 2) : 0) - IDLE_NODE_BYTES));
    }
  }

  private void require(Layout wanted, int node, long needed, long room) {
    if (needed > room) {
      throw PermacodeException.invalid(
          ("With %d more shards, node %s would need %d MiB of heap for shards, and has %d MiB for them."
                  + " Ask for fewer shards, add nodes, or give the nodes more --memory.")
              .formatted(
                  wanted.spec().shards(),
                  office.catalog.topology().member(node).address(),
                  Math.ceilDiv(needed, 1 << 20),
                  room >> 20));
    }
  }

  /** Nodes keep the erased positions of their shards in memory for good. */
  static void requireRoomToErase(Topology topology, long dictionary, Pulses pulses) {
    for (int node : topology.layout(dictionary).nodes()) {
      if (pulses.health(node).filter(health -> health.space().fullOfErasures()).isPresent()) {
        throw PermacodeException.invalid(
            "Node %s has no heap left for erased codes. Restart the nodes with more --memory, and run this again."
                .formatted(topology.member(node).address()));
      }
    }
  }

  /** No more than the leader's, since its shards may move to any node. */
  private long heapOf(int node) {
    long memory = pulses.health(node).map(health -> health.space().memoryBytes()).orElse(0L);
    return memory == 0 ? ownHeapBytes : Math.min(ownHeapBytes, memory);
  }

  /** A node that joins is sent every layout in one message. */
  private static void checkMessage(List<Layout> present, Layout wanted) {
    long bytes = present.stream().mapToLong(ShardRoom::bytesOf).sum() + bytesOf(wanted);
    if (bytes > MOST_LAYOUT_BYTES) {
      throw PermacodeException.invalid(
          "With %d more shards, the cluster would have too many to describe to its nodes. Ask for fewer shards, or use another cluster."
              .formatted(wanted.spec().shards()));
    }
  }

  /** Once its shards have moved to nodes whose ids take two bytes. */
  private static long bytesOf(Layout layout) {
    return BYTES_PER_LAYOUT + 2L * (layout.holders().length + layout.ring().length);
  }

  private static void add(Layout layout, Map<Integer, Long> bytesByNode) {
    Map<Integer, Integer> replicas = new HashMap<>();
    for (int node : layout.holders()) {
      boolean usual = replicas.merge(node, 1, Integer::sum) <= USUAL_REPLICAS;
      bytesByNode.merge(node, usual ? BYTES_PER_REPLICA : BYTES_PER_FURTHER_REPLICA, Long::sum);
    }
  }
}
