package dev.permacode.simulator.faults;

import dev.permacode.core.protocol.Layout;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Host;
import java.util.List;
import java.util.stream.IntStream;

/** What takes a node out of use until the calm, though it destroys nothing that was synced. */
public enum LastingFault {
  FULL_DISK,
  DEAD_DISK,
  DEAD_MACHINE;

  public void befall(Cluster cluster, Host host) {
    cluster.world.log("FAULT", () -> this + " at " + host.name() + " until the calm");
    switch (this) {
      case FULL_DISK -> host.drive().leaveRoomFor(cluster.chance.below(2_000));
      case DEAD_DISK -> host.drive().failOperations(100);
      case DEAD_MACHINE -> host.losePower();
    }
  }

  /** Just enough of the holders of some shard of the first dictionary to cost it its majority. */
  public static List<Host> neighbours(Cluster cluster) {
    Layout layout = cluster.truth.layout();
    int[] holders = layout.holdersOf(cluster.chance.below(layout.spec().shards()));
    int first = cluster.chance.below(holders.length);
    return IntStream.rangeClosed(first, first + holders.length - layout.spec().majority())
        .mapToObj(slot -> cluster.truth.catalog().topology().member(holders[slot % holders.length]))
        .flatMap(member -> cluster.host(member.address().host()).stream())
        .toList();
  }
}
