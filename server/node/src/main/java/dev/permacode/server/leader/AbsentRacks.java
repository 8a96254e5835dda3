package dev.permacode.server.leader;

import dev.permacode.core.env.Deadline;
import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.Member;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.stream.Collectors;

/**
 * Puts off the rebuilding of a rack whose nodes are all down. Such a rack has nearly always lost
 * its power or network, and comes back with its disks. Rebuilding it takes hours, can fill the
 * other disks, and is then undone. A shard that lacks its majority is rescued regardless: see
 * {@link MovePlan}.
 */
final class AbsentRacks {
  /** A rack is given this many times as long as one node: an hour, by default. */
  private static final int PATIENCE = 30;

  /** The rest of the other disks is left for loads and merges. */
  private static final double FULLEST = 0.8;

  private final Office office;
  private final Pulses pulses;
  private final Duration repairAfter;

  /** It runs from the last time that the rack was away, since its nodes return one by one. */
  private final Map<Integer, Deadline> excused = new ConcurrentHashMap<>();

  /** Copies that are under way take room, which must not call them off. */
  private final Set<String> givenUp = new HashSet<>();

  private volatile List<String> advice = List.of();

  AbsentRacks(Office office, Pulses pulses, Duration repairAfter) {
    this.office = office;
    this.pulses = pulses;
    this.repairAfter = repairAfter;
  }

  /** For one thread at a time. */
  void update(IntFunction<Duration> outage) {
    Topology topology = office.catalog.topology();
    Map<String, List<Member>> away =
        topology.members().stream()
            .filter(it -> !it.draining() && !it.rack().isEmpty() && it.address().port() != 0)
            .collect(Collectors.groupingBy(Member::rack, TreeMap::new, Collectors.toList()));
    away.values()
        .removeIf(
            nodes ->
                nodes.size() < 2 || !nodes.stream().allMatch(it -> pulses.isKnownDown(it.id())));
    givenUp.retainAll(away.keySet());
    away.keySet().removeAll(givenUp);
    excused.keySet().removeIf(id -> pulses.isUp(id) || topology.member(id).address().port() == 0);
    List<String> told = new ArrayList<>();
    away.forEach(
        (rack, nodes) -> {
          Duration absence =
              nodes.stream()
                  .map(it -> outage.apply(it.id()))
                  .min(Comparator.naturalOrder())
                  .orElseThrow();
          Duration left = repairAfter.multipliedBy(PATIENCE).minus(absence);
          boolean hasRoom = haveRoomForTheAbsent(topology);
          if (hasRoom && !left.isPositive()) {
            givenUp.add(rack);
            nodes.forEach(it -> excused.remove(it.id()));
          } else {
            nodes.forEach(it -> excused.put(it.id(), new Deadline(office.scheduler, repairAfter)));
            told.add(hasRoom ? adviceOnWaiting(rack, left) : adviceOnRoom(rack));
          }
        });
    advice = List.copyOf(told);
  }

  /** A new leader never heard the absent nodes' sizes, so they follow from their strings. */
  private boolean haveRoomForTheAbsent(Topology topology) {
    double allStrings = 0;
    double presentStrings = 0;
    for (Layout layout : topology.layouts()) {
      double each = office.catalog.shardSizes(layout.spec().id()).getAverage();
      for (int holder : layout.holders()) {
        allStrings += each;
        presentStrings += pulses.isUp(holder) ? each : 0;
      }
    }
    double stored = 0;
    double room = 0;
    for (Member member : topology.members()) {
      Optional<Reply.Health> health = pulses.health(member.id());
      if (health.isPresent()) {
        stored += health.get().bytes();
        room += member.draining() ? 0 : Outages.capacity(health.get());
      }
    }
    return stored * allStrings <= FULLEST * room * presentStrings;
  }

  private static String adviceOnWaiting(String rack, Duration left) {
    return "Rack %s is away. If it returns within %d min, it copies only what it has missed. Otherwise its replicas are rebuilt elsewhere, as they are at once if you drain its nodes."
        .formatted(rack, left.toMinutes() + 1);
  }

  private static String adviceOnRoom(String rack) {
    return "Rack %s is away. Its replicas are not rebuilt, since they would fill the other nodes' disks. Bring it back, or add nodes."
        .formatted(rack);
  }

  /** Whether the node keeps its replicas, however long it has been down. */
  boolean excuses(int node) {
    Deadline excuse = excused.get(node);
    return excuse != null && !excuse.passed();
  }

  List<String> advice() {
    return advice;
  }
}
