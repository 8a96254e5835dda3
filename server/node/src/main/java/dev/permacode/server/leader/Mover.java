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
import dev.permacode.records.Command;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Walks each dictionary toward the {@link Placer}'s target, one replica of a shard at a time. The
 * new node first copies the shard, counting for nothing. It replaces the old one in the commit
 * turn, on condition that the head is still the one that it proved (R9).
 */
final class Mover {
  /** How many replicas a node may be receiving at once. */
  private static final int MOVES_TO_A_NODE = 16;

  /** How many of a node's shards may be being copied, from it or from their other holders. */
  private static final int MOVES_FROM_A_NODE = 48;

  private static final Duration LONGER_THAN_A_RESTART = Duration.ofSeconds(30);
  private static final Duration PROOF_TIMEOUT = Call.HOLD.plusMillis(300);

  /** Kept while the members stay the same, since a shard half way there looks like neither end. */
  private record Target(List<Member> members, Layout layout, int copies) {}

  /** Counted in replicas, since the members last changed. */
  record Headway(int moved, int toMove) {}

  private final Office office;
  private final Pulses pulses;
  private final Loads loads;
  private final Duration repairAfter;
  private final Map<Long, Target> targets = new ConcurrentHashMap<>();
  private final Map<Long, Lull> lulls = new HashMap<>();
  private final Map<Long, Chase> chases = new HashMap<>();

  Mover(Office office, Pulses pulses, Loads loads, Duration repairAfter) {
    this.office = office;
    this.pulses = pulses;
    this.loads = loads;
    this.repairAfter = repairAfter;
  }

  /** The members that should hold shards: not those that are draining, or have long been down. */
  List<Member> eligible() {
    return office.catalog.topology().members().stream()
        .filter(member -> !member.draining())
        .filter(m -> pulses.isUp(m.id()) || pulses.silence(m.id()).compareTo(repairAfter) < 0)
        .toList();
  }

  /** Leaves out the members that are down or full and not {@code kept}, if enough remain. */
  List<Member> fitAmong(List<Member> members, int replicas, IntPredicate kept) {
    List<Member> fit = members.stream().filter(m -> hasRoom(m.id()) || kept.test(m.id())).toList();
    List<Member> up =
        members.stream().filter(m -> pulses.isUp(m.id()) || kept.test(m.id())).toList();
    return Stream.of(fit, up).filter(some -> some.size() >= replicas).findFirst().orElse(members);
  }

  /** Whether the node is up, and its disk is not full. */
  private boolean hasRoom(int node) {
    return pulses.health(node).filter(health -> !health.full()).isPresent();
  }

  void step(long dictionary) {
    Chase chase = chases.computeIfAbsent(dictionary, _ -> new Chase(office.scheduler));
    List<Move> copied =
        chase.isResting() ? List.of() : copied(office.catalog.topology(), dictionary);
    if (!copied.isEmpty()) {
      if (!isLull(dictionary)) {
        return;
      }
      office.turn(dictionary).run(() -> replaceHolders(dictionary, chase));
    }
    Topology topology = office.catalog.topology();
    Layout layout = topology.layout(dictionary);
    List<Member> eligible =
        fitAmong(eligible(), layout.spec().replicas(), involvedIn(layout)::contains);
    List<Member> members = filledUp(eligible, layout);
    if (eligible.size() < layout.spec().majority() || members.size() < layout.spec().replicas()) {
      return;
    }
    Layout target = target(layout, members);
    int[] holders = reordered(layout, target.holders());
    List<Move> moves = plan(layout, target.holders(), eligible);
    if (!Arrays.equals(holders, layout.holders()) && (!copied.isEmpty() || isLull(dictionary))) {
      Layout next = new Layout(layout.spec(), layout.epoch() + 1, holders, moves, target.ring());
      office.turn(dictionary).run(() -> place(topology, office.catalog.head(dictionary), next));
    } else if (!moves.equals(layout.moves()) || !Arrays.equals(target.ring(), layout.ring())) {
      place(
          topology,
          office.catalog.head(dictionary),
          new Layout(layout.spec(), layout.epoch(), layout.holders(), moves, target.ring()));
    }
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

  private boolean isLull(long dictionary) {
    return lulls
        .computeIfAbsent(dictionary, _ -> new Lull(office.scheduler))
        .hasCome(loads.busyIn(dictionary));
  }

  private Layout target(Layout layout, List<Member> members) {
    Target target = targets.get(layout.spec().id());
    if (target == null || !target.members().equals(members)) {
      Layout even = Placer.target(layout, members);
      target = new Target(members, even, copies(layout, even));
      targets.put(layout.spec().id(), target);
    }
    return target.layout();
  }

  Headway headway(Layout layout) {
    Target target = targets.get(layout.spec().id());
    int left = target == null ? 0 : copies(layout, target.layout());
    return new Headway(target == null || left == 0 ? 0 : Math.max(0, target.copies() - left), left);
  }

  private static int copies(Layout layout, Layout target) {
    return IntStream.range(0, layout.spec().shards())
        .map(shard -> (int) lacking(layout, target.holders(), shard).count())
        .sum();
  }

  /**
   * The moves whose new node says that it has all but caught up, and is not about to be stopped.
   */
  private List<Move> copied(Topology topology, long dictionary) {
    return topology.layout(dictionary).moves().stream()
        .filter(move -> !topology.member(move.to()).draining())
        .filter(
            move ->
                pulses
                    .health(move.to())
                    .filter(health -> health.revision() == topology.revision())
                    .filter(health -> !health.isBehind(dictionary, move.shard()))
                    .isPresent())
        .toList();
  }

  /**
   * Goes by one topology throughout, so that any change to it, such as a drain, voids the result.
   */
  private void replaceHolders(long dictionary, Chase chase) {
    long mark = office.displacements.mark();
    Topology topology = office.catalog.topology();
    Layout layout = topology.layout(dictionary);
    Head head = office.catalog.head(dictionary);
    Set<Move> proved = new HashSet<>();
    List<Move> copied = copied(topology, dictionary);
    chase.run(
        () -> {
          proved.addAll(
              prove(
                  topology,
                  dictionary,
                  head,
                  copied.stream().filter(move -> !proved.contains(move)).toList()));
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
      office.displacements.requireNoneSince(mark);
      place(
          topology,
          head,
          new Layout(layout.spec(), layout.epoch() + 1, holders, unfinished, layout.ring()));
    }
  }

  /** The moves whose new node has the head. It waits a moment for a repair that is under way. */
  private List<Move> prove(Topology topology, long dictionary, Head head, List<Move> asked) {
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

  /** The holders, in the target's order for each shard that already has the target's nodes. */
  private static int[] reordered(Layout layout, int[] target) {
    int[] holders = layout.holders().clone();
    int replicas = layout.spec().replicas();
    for (int shard = 0; shard < layout.spec().shards(); shard++) {
      if (lacking(layout, target, shard).findAny().isEmpty()) {
        System.arraycopy(target, shard * replicas, holders, shard * replicas, replicas);
      }
    }
    return holders;
  }

  private static IntStream wanted(Layout layout, int[] target, int shard) {
    int replicas = layout.spec().replicas();
    return Arrays.stream(target, shard * replicas, (shard + 1) * replicas);
  }

  private static IntStream lacking(Layout layout, int[] target, int shard) {
    return wanted(layout, target, shard).filter(node -> !layout.holds(node, shard));
  }

  /** Keeps the moves that still lead to the target and adds more, lost replicas first. */
  private List<Move> plan(Layout layout, int[] target, List<Member> eligible) {
    Set<Integer> staying = eligible.stream().map(Member::id).collect(Collectors.toSet());
    List<Move> possible = new ArrayList<>();
    Set<Move> lastResorts = new HashSet<>();
    for (int shard = 0; shard < layout.spec().shards(); shard++) {
      for (Move move : movesOf(layout, target, shard)) {
        if (staying.contains(move.from()) || !isStuck(move.to())) {
          possible.add(move);
        } else {
          List<Move> others = standIns(layout, move, eligible).toList();
          possible.addAll(others);
          if (others.isEmpty()) {
            possible.add(move);
            // A disk that counts as full may well have room for this replica.
            if (isFull(move.to())) {
              lastResorts.add(move);
            }
          }
        }
      }
    }
    Set<Move> begun = Set.copyOf(layout.moves());
    possible.removeIf(
        move -> !hasRoom(move.to()) && !begun.contains(move) && !lastResorts.contains(move));
    if (possible.stream().noneMatch(move -> hasRoom(move.to()))) {
      possible.addAll(
          new Evacuation(pulses, layout, move -> standIns(layout, move, eligible)).plan(eligible));
    }
    possible.sort(
        Comparator.<Move, Boolean>comparing(move -> staying.contains(move.from()))
            .thenComparing(move -> isStuck(move.to()))
            .thenComparing(move -> !begun.contains(move)));
    int[] incoming = new int[office.catalog.topology().members().size()];
    int[] outgoing = new int[incoming.length];
    Set<Integer> moving = new HashSet<>();
    List<Move> moves = new ArrayList<>();
    for (Move move : possible) {
      int[] sources = layout.holdersOf(move.shard());
      if (incoming[move.to()] < MOVES_TO_A_NODE
          && Arrays.stream(sources).allMatch(node -> outgoing[node] < MOVES_FROM_A_NODE)
          && moving.add(move.shard())) {
        incoming[move.to()]++;
        Arrays.stream(sources).filter(pulses::isUp).forEach(node -> outgoing[node]++);
        moves.add(move);
      }
    }
    moves.sort(Comparator.comparingInt(Move::shard));
    return moves;
  }

  /** A move to such a node gives way to any other that its shard needs. */
  private boolean isStuck(int node) {
    return isFull(node) || pulses.silence(node).compareTo(LONGER_THAN_A_RESTART) > 0;
  }

  private boolean isFull(int node) {
    return pulses.health(node).filter(Reply.Health::full).isPresent();
  }

  /** Other homes for a replica that must move and whose own is stuck, in a new rack if possible. */
  private Stream<Move> standIns(Layout layout, Move move, List<Member> eligible) {
    Set<String> racks =
        eligible.stream()
            .filter(member -> layout.holds(member.id(), move.shard()))
            .map(Member::rack)
            .collect(Collectors.toSet());
    return eligible.stream()
        .filter(member -> hasRoom(member.id()) && !layout.holds(member.id(), move.shard()))
        .sorted(Comparator.comparing(member -> racks.contains(member.rack())))
        .map(member -> new Move(move.shard(), move.from(), member.id()));
  }

  private static List<Move> movesOf(Layout layout, int[] target, int shard) {
    List<Move> moves = new ArrayList<>();
    for (int from : layout.holdersOf(shard)) {
      if (wanted(layout, target, shard).noneMatch(node -> node == from)) {
        lacking(layout, target, shard).forEach(to -> moves.add(new Move(shard, from, to)));
      }
    }
    return moves;
  }

  private void place(Topology topology, Head proved, Layout next) {
    office.propose(new Command.Place(topology.revision(), proved, next));
    pulses.hurry();
  }
}
