package dev.permacode.server.leader;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Permits;
import dev.permacode.core.protocol.Layout;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Refuses a dictionary whose shards would fill the nodes' heaps, since none can be dropped. Shards
 * are spread evenly, so the leader goes by its own memory.
 */
final class ShardRoom {
  /** A replica takes a quarter of this, and most of it again for each file that it is in. */
  private static final long BYTES_PER_REPLICA = 1 << 10;

  /** Past the usual number, a dictionary is taken to be large, and so to come to some 35 files. */
  private static final long BYTES_PER_FURTHER_REPLICA = 32 << 10;

  private static final int USUAL_REPLICAS = 256;

  /** What a voter has to spare of the heap that is set aside for its catalog. */
  private static final long SPARE_BYTES = 64 << 20;

  private final Office office;
  private final long roomBytes;
  private final Permits turn;

  ShardRoom(Office office, long memoryBytes) {
    this.office = office;
    this.roomBytes = memoryBytes + SPARE_BYTES;
    this.turn = new Permits(office.scheduler, 1);
  }

  /** One at a time, so that two can't both take the last room. */
  void admit(Layout wanted, Runnable create) {
    turn.run(
        () -> {
          List<Layout> present = office.catalog.topology().layouts();
          if (office.catalog.layout(wanted.spec().name()).isEmpty()) {
            check(present, wanted);
            create.run();
          }
        });
  }

  private void check(List<Layout> present, Layout wanted) {
    Map<Integer, Long> bytesByNode = new HashMap<>();
    present.forEach(layout -> add(layout, bytesByNode));
    add(wanted, bytesByNode);
    long most =
        Arrays.stream(wanted.nodes())
            .mapToLong(n -> bytesByNode.getOrDefault(n, 0L))
            .max()
            .orElse(0);
    if (most > roomBytes) {
      throw PermacodeException.invalid(
          ("With %d more shards, a node would need %d MiB of heap for shards, and has %d MiB for them."
                  + " Ask for fewer shards, add nodes, or give the nodes more --memory.")
              .formatted(wanted.spec().shards(), Math.ceilDiv(most, 1 << 20), roomBytes >> 20));
    }
  }

  private static void add(Layout layout, Map<Integer, Long> bytesByNode) {
    Map<Integer, Integer> replicas = new HashMap<>();
    for (int node : layout.holders()) {
      boolean usual = replicas.merge(node, 1, Integer::sum) <= USUAL_REPLICAS;
      bytesByNode.merge(node, usual ? BYTES_PER_REPLICA : BYTES_PER_FURTHER_REPLICA, Long::sum);
    }
  }
}
