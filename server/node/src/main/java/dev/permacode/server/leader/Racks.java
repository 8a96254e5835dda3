package dev.permacode.server.leader;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.permacode.core.env.Address;
import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.Member;
import dev.permacode.core.protocol.Topology;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the racks that a dictionary, the catalog or the clients can't do without. */
final class Racks {
  private Racks() {}

  /** None if the nodes are not spread over racks. */
  static Optional<String> warning(Topology topology, List<Layout> settled) {
    if (!areInUse(topology)) {
      return Optional.empty();
    }
    List<String> vital = vitalTo(topology, topology.layouts());
    return vital.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "Loads would stop with the loss of any one of these racks, since each has too many of a shard's replicas: %s. %s"
                .formatted(
                    StatusReport.names(vital),
                    vitalTo(topology, settled).isEmpty()
                        ? "Replicas are moving, so look again when they have moved."
                        : "Add nodes in other racks."));
  }

  /** How many of the nodes the fullest rack has. Those with no rack count as one rack. */
  static long mostInOne(Topology topology, IntStream nodes) {
    return Collections.max(countByRack(topology, nodes).values());
  }

  private static Map<String, Long> countByRack(Topology topology, IntStream nodes) {
    return nodes.mapToObj(topology::member).collect(groupingBy(Member::rack, counting()));
  }

  /** Clients and empty folders find the cluster only through its seeds, whichever nodes vote. */
  static Optional<String> warningOfSeeds(Topology topology, List<Address> seeds) {
    List<String> racks =
        topology.members().stream()
            .filter(member -> !member.draining() && seeds.contains(member.address()))
            .map(Member::rack)
            .distinct()
            .toList();
    // A lone seed is a lone voter, whose loss stops loads in any rack.
    return seeds.size() > 1 && racks.size() == 1 && !racks.contains("") && areInUse(topology)
        ? Optional.of(
            ("Every node at the seeds is in rack %s, so with its loss no client that knows only the"
                    + " seeds could find the cluster. Give clients nodes of other racks in"
                    + " PERMACODE_CLUSTER. Once the voters are in several racks, restart the nodes,"
                    + " one at a time, with the voters as their --seeds.")
                .formatted(racks.getFirst()))
        : Optional.empty();
  }

  static boolean areInUse(Topology topology) {
    return topology.members().stream()
            .filter(m -> !m.draining())
            .map(Member::rack)
            .distinct()
            .count()
        > 1;
  }

  /** The rack whose loss would leave the catalog no majority, unless any voter's would. */
  static Optional<String> withTooManyVotes(List<Member> voters) {
    int spare = (voters.size() - 1) / 2;
    return voters.stream()
        .map(Member::rack)
        .filter(rack -> spare > 0 && !rack.isEmpty() && votesIn(rack, voters) > spare)
        .findFirst();
  }

  static long votesIn(String rack, List<Member> voters) {
    return voters.stream().filter(it -> it.rack().equals(rack)).count();
  }

  private static int spare(Layout layout) {
    return layout.spec().replicas() - layout.spec().majority();
  }

  private static List<String> vitalTo(Topology topology, List<Layout> layouts) {
    return layouts.stream()
        .filter(layout -> spare(layout) > 0)
        .flatMap(
            layout ->
                IntStream.range(0, layout.spec().shards())
                    .boxed()
                    .flatMap(shard -> vitalTo(topology, layout, shard)))
        .distinct()
        .sorted()
        .toList();
  }

  private static Stream<String> vitalTo(Topology topology, Layout layout, int shard) {
    return countByRack(topology, IntStream.of(layout.holdersOf(shard))).entrySet().stream()
        .filter(rack -> !rack.getKey().isEmpty() && rack.getValue() > spare(layout))
        .map(Map.Entry::getKey);
  }
}
