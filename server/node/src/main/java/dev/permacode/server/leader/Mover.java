package dev.permacode.server.leader;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.Call;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.Layout.Move;
import dev.permacode.core.protocol.Member;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Topology;
import dev.permacode.server.Activity;
import dev.permacode.server.leader.MovePlan.Goal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Walks one dictionary toward the {@link Placer}'s target, one replica of a shard at a time. The
 * new node first copies the shard, counting for nothing. It replaces the old one in the commit
 * turn, on condition that the head is still the one that it proved (R9).
 */
final class Mover {
  private static final Duration PROOF_TIMEOUT = Call.HOLD.plusMillis(300);

  /** Kept while the members stay the same, since a shard half way there looks like neither end. */
  private record Target(List<Member> members, Layout layout, int copies) {}

  /** Counted in replicas, since the members last changed. */
  record Headway(int moved, int toMove) {}

  final long dictionary;
  final Activity activity;

  private final Office office;
  private final Pulses pulses;
  private final Loads loads;
  private final Outages outages;
  private final Placements placements;
  private final GapBetweenLoads gap;
  private final Chase chase;
  private volatile @Nullable Target target;
  private @Nullable Target targetWithoutTheLost;
  private volatile boolean rescuing;

  /** The first topology in which this leader saw the present layout. */
  private Topology laidOutIn;

  Mover(
      Office office,
      Pulses pulses,
      Loads loads,
      Outages outages,
      Placements placements,
      long dictionary) {
    this.office = office;
    this.pulses = pulses;
    this.loads = loads;
    this.outages = outages;
    this.placements = placements;
    this.dictionary = dictionary;
    this.activity = new Activity(office.scheduler);
    this.gap = new GapBetweenLoads(office.scheduler);
    this.chase = new Chase(office.scheduler);
    this.laidOutIn = office.catalog.topology();
  }

  /** Whether loads wait for its moves. */
  boolean isRescuing() {
    return rescuing;
  }

  /** For one thread at a time. While any dictionary is rescuing, it begins no moves but rescues. */
  void step(boolean anyRescuing) {
    boolean replaces = !chase.isResting() && !copied(topology()).isEmpty();
    if (replaces) {
      activity.note();
      if (!mayChangeHolders()) {
        return;
      }
      office.turn(dictionary).run(this::replaceHolders);
    }
    Topology topology = topology();
    Optional<MovePlan> found = plan(topology);
    rescuing = found.filter(MovePlan::isRescuing).isPresent();
    if (found.isEmpty()) {
      return;
    }
    Layout layout = topology.layout(dictionary);
    if (!layout.moves().isEmpty()
        || !Arrays.equals(layout.holders(), found.get().target.holders())) {
      activity.note();
    }
    int[] holders = found.get().reordered();
    int[] ring = found.get().target.ring();
    List<Move> moves = found.get().next(rescuing || anyRescuing);
    if (!Arrays.equals(holders, layout.holders()) && (replaces || mayChangeHolders())) {
      Layout next = new Layout(layout.spec(), layout.epoch() + 1, holders, moves, ring);
      office.turn(dictionary).run(() -> place(topology, office.catalog.head(dictionary), next));
    } else if (!moves.equals(layout.moves()) || !Arrays.equals(ring, layout.ring())) {
      Layout next = new Layout(layout.spec(), layout.epoch(), layout.holders(), moves, ring);
      place(topology, office.catalog.head(dictionary), next);
    }
  }

  private Topology topology() {
    Topology now = office.catalog.topology();
    if (!now.layout(dictionary).equals(laidOutIn.layout(dictionary))) {
      laidOutIn = now;
    }
    return now;
  }

  /** No load can finish before a rescue has. */
  private boolean mayChangeHolders() {
    return rescuing || gap.hasCome(loads.busyIn(dictionary));
  }

  /** Empty if too few nodes are left for any move to help. */
  private Optional<MovePlan> plan(Topology topology) {
    Layout layout = topology.layout(dictionary);
    int majority = layout.spec().majority();
    Supplier<Optional<Goal>> withoutTheLost =
        () ->
            goal(
                layout,
                outages.eligibleWithoutTheLost(majority),
                members -> targetWithoutTheLost = targetOn(members, layout));
    return goal(layout, outages.eligible(majority), members -> target = targetOn(members, layout))
        .map(goal -> new MovePlan(office, pulses, outages, layout, goal, withoutTheLost));
  }

  private Optional<Goal> goal(
      Layout layout, List<Member> candidates, Function<List<Member>, Target> targetOn) {
    List<Member> eligible =
        outages.fitAmong(candidates, layout.spec().replicas(), involvedIn(layout)::contains);
    List<Member> members = filledUp(eligible, layout);
    return eligible.size() < layout.spec().majority() || members.size() < layout.spec().replicas()
        ? Optional.empty()
        : Optional.of(new Goal(targetOn.apply(members).layout(), eligible));
  }

  private Target targetOn(List<Member> members, Layout layout) {
    return Stream.concat(Stream.ofNullable(target), Stream.ofNullable(targetWithoutTheLost))
        .filter(known -> known.members().equals(members))
        .findFirst()
        .orElseGet(
            () -> {
              Layout even = Placer.target(layout, members);
              return new Target(members, even, copies(layout, even));
            });
  }

  /** With too few nodes, dead ones keep the spare places, and each shard still gets a majority. */
  private List<Member> filledUp(List<Member> eligible, Layout layout) {
    int wanted = layout.spec().replicas() - eligible.size();
    if (wanted <= 0) {
      return eligible;
    }
    Stream<Member> dead =
        office.catalog.topology().members().stream()
            .filter(member -> !member.draining() && !eligible.contains(member))
            .sorted(Comparator.comparingInt(member -> -layout.shardsOf(member.id()).length))
            .limit(wanted);
    return Stream.concat(eligible.stream(), dead)
        .sorted(Comparator.comparingInt(Member::id))
        .toList();
  }

  private static Set<Integer> involvedIn(Layout layout) {
    return Stream.concat(
            Arrays.stream(layout.nodes()).boxed(), layout.moves().stream().map(Move::to))
        .collect(Collectors.toSet());
  }

  Headway headway(Layout layout) {
    Target aim = target;
    int left = aim == null ? 0 : copies(layout, aim.layout());
    return new Headway(aim == null || left == 0 ? 0 : Math.max(0, aim.copies() - left), left);
  }

  private static int copies(Layout layout, Layout target) {
    int copies = 0;
    for (int slot = 0; slot < target.holders().length; slot++) {
      copies += layout.holds(target.holders()[slot], slot / layout.spec().replicas()) ? 0 : 1;
    }
    return copies;
  }

  /** The moves that are still wanted, and whose new node says that it has all but caught up. */
  private List<Move> copied(Topology topology) {
    List<Move> copied =
        topology.layout(dictionary).moves().stream()
            .filter(
                move ->
                    pulses
                        .health(move.to())
                        .filter(health -> health.revision() >= laidOutIn.revision())
                        .filter(health -> !Outages.diskFails(health))
                        .filter(health -> !health.isBehind(dictionary, move.shard()))
                        .isPresent())
            .toList();
    return copied.isEmpty()
        ? copied
        : plan(topology)
            .map(plan -> copied.stream().filter(plan::wants).toList())
            .orElse(List.of());
  }

  /** Goes by one topology throughout, so that a drain meanwhile voids the result. */
  private void replaceHolders() {
    long mark = office.displacements.mark();
    Topology topology = topology();
    Layout layout = topology.layout(dictionary);
    Head head = office.catalog.head(dictionary);
    Set<Move> proved = new HashSet<>();
    List<Move> copied = copied(topology);
    chase.run(
        () -> {
          proved.addAll(
              prove(topology, head, copied.stream().filter(it -> !proved.contains(it)).toList()));
          return proved.size() == copied.size();
        });
    int[] holders = layout.holders().clone();
    List<Move> unfinished = new ArrayList<>();
    int replicas = layout.spec().replicas();
    for (Move move : layout.moves()) {
      if (!proved.contains(move)) {
        unfinished.add(move);
        continue;
      }
      for (int slot = move.shard() * replicas; slot < (move.shard() + 1) * replicas; slot++) {
        holders[slot] = holders[slot] == move.from() ? move.to() : holders[slot];
      }
    }
    if (unfinished.size() < layout.moves().size()) {
      Layout next =
          new Layout(layout.spec(), layout.epoch() + 1, holders, unfinished, layout.ring());
      placements.place(topology, mark, head, next);
      topology();
    }
  }

  /** The moves whose new node has the head. It waits a moment for a repair that is under way. */
  private List<Move> prove(Topology topology, Head head, List<Move> asked) {
    Map<Integer, Call<Reply.Proved>> calls = new TreeMap<>();
    asked.stream()
        .collect(Collectors.groupingBy(Move::to, TreeMap::new, Collectors.toList()))
        .forEach(
            (node, moves) -> {
              int[] shards = moves.stream().mapToInt(Move::shard).toArray();
              calls.put(
                  node,
                  office.call(topology, node, new NodeRequest.Prove(dictionary, head, shards)));
            });
    Map<Integer, Set<Integer>> proved = new HashMap<>();
    calls.forEach((node, call) -> proved.put(node, provedShards(call)));
    return asked.stream()
        .filter(move -> proved.getOrDefault(move.to(), Set.of()).contains(move.shard()))
        .toList();
  }

  private static Set<Integer> provedShards(Call<Reply.Proved> call) {
    try {
      return Arrays.stream(call.await(PROOF_TIMEOUT).shards()).boxed().collect(Collectors.toSet());
    } catch (PermacodeException notNow) {
      return Set.of();
    }
  }

  /** For a layout that gives no shard a new holder. */
  private void place(Topology basis, Head head, Layout next) {
    placements.place(basis, office.displacements.mark(), head, next);
    topology();
  }
}
