package dev.permacode.server.leader;

import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.Layout.Move;
import dev.permacode.core.protocol.Member;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Chooses which of a dictionary's replicas are copied next, and to where. No move puts more of a
 * shard's replicas in one rack than it has now or will have in the end, since loads could then be
 * confirmed in that rack alone. Only a shard that lacks its majority takes any home.
 */
final class MovePlan {
  /** How many replicas a node may be receiving at once. */
  private static final int MOVES_TO_A_NODE = 16;

  /** It takes more of those that have lost their home, if they have no more strings in all. */
  private static final long FEW_STRINGS = 1 << 20;

  /** For each that a node may receive, how many of its own shards may be being copied. */
  private static final int OUTGOING_PER_INCOMING = 3;

  private static final Duration LONGER_THAN_A_RESTART = Duration.ofSeconds(30);

  /** Where the replicas belong, and the members that may take one in place of its own home. */
  record Goal(Layout layout, List<Member> eligible) {}

  final Layout target;

  private final Office office;
  private final Pulses pulses;
  private final Outages outages;
  private final Topology topology;
  private final Layout layout;
  private final Set<Integer> staying;
  private final Set<Move> begun;

  /** The moves that give a shard its majority back. */
  private final Set<Move> rescues = new LinkedHashSet<>();

  /** Every move that is worth making, though a shard makes only one at a time. */
  private final Set<Move> wanted = new LinkedHashSet<>();

  /** {@code withoutTheLost} is what the goal will be if no lost node returns. */
  MovePlan(
      Office office,
      Pulses pulses,
      Outages outages,
      Layout layout,
      Goal goal,
      Supplier<Optional<Goal>> withoutTheLost) {
    this.office = office;
    this.pulses = pulses;
    this.outages = outages;
    this.topology = office.catalog.topology();
    this.layout = layout;
    this.target = goal.layout();
    this.staying = goal.eligible().stream().map(Member::id).collect(Collectors.toSet());
    this.begun = Set.copyOf(layout.moves());
    int[] stranded = shards().filter(this::needsRescue).toArray();
    if (stranded.length > 0) {
      withoutTheLost
          .get()
          .ifPresent(later -> IntStream.of(stranded).forEach(shard -> addRescues(later, shard)));
    }
    wanted.addAll(rescues);
    shards().forEach(shard -> movesOf(target, shard).forEach(move -> add(move, goal.eligible())));
    if (wanted.stream().noneMatch(move -> outages.hasRoom(move.to()))) {
      wanted.addAll(
          new Evacuation(pulses, layout, move -> safeStandIns(move, goal.eligible()))
              .plan(goal.eligible()));
    }
  }

  private IntStream shards() {
    return IntStream.range(0, layout.spec().shards());
  }

  /** A holder's word that it is whole only saves a futile copy. The new replica proves it (R9). */
  private boolean needsRescue(int shard) {
    int[] holders = layout.holdersOf(shard);
    return IntStream.of(holders).filter(node -> !outages.isLost(node)).count()
            < layout.spec().majority()
        && IntStream.of(holders)
            .anyMatch(
                node ->
                    pulses
                        .health(node)
                        .filter(health -> !health.isBehind(layout.spec().id(), shard))
                        .isPresent());
  }

  /** To the replica's later home if it can be, so that nothing is copied twice. */
  private void addRescues(Goal later, int shard) {
    movesOf(later.layout(), shard)
        .filter(move -> outages.isLost(move.from()))
        .sorted(Comparator.comparing((Move move) -> outages.of(move.from())).reversed())
        .flatMap(move -> Stream.concat(Stream.of(move), standIns(move, later.eligible())))
        .filter(move -> outages.hasRoom(move.to()))
        .sorted(Comparator.comparing(move -> crowds(move, later.layout())))
        .forEach(rescues::add);
  }

  private void add(Move move, List<Member> eligible) {
    boolean mayBegin = outages.hasRoom(move.to());
    if (!staying.contains(move.from()) && isStuck(move.to())) {
      List<Move> others = safeStandIns(move, eligible).toList();
      if (!others.isEmpty()) {
        wanted.addAll(others);
        return;
      }
      // A disk that counts as full may well have room for this replica.
      mayBegin = pulses.health(move.to()).filter(Reply.Health::full).isPresent();
    }
    if (mayBegin || begun.contains(move)) {
      wanted.add(move);
    }
  }

  /** A move to such a node gives way to any other that its shard needs. */
  private boolean isStuck(int node) {
    return pulses.isUp(node)
        ? !outages.hasRoom(node)
        : pulses.silence(node).compareTo(LONGER_THAN_A_RESTART) > 0;
  }

  /** Other homes for a replica that must move and whose own is stuck, the least crowded first. */
  private Stream<Move> standIns(Move move, List<Member> eligible) {
    return eligible.stream()
        .filter(member -> outages.hasRoom(member.id()) && !layout.holds(member.id(), move.shard()))
        .map(member -> new Move(move.shard(), move.from(), member.id()))
        .sorted(Comparator.comparingLong(this::mostInARackAfter));
  }

  private Stream<Move> safeStandIns(Move move, List<Member> eligible) {
    return standIns(move, eligible).filter(other -> !crowds(other, target));
  }

  /**
   * Every leaving holder has such a move, and so has every new one: within its rack, or else from a
   * rack that has more than the goal gives it to one that has fewer.
   */
  private Stream<Move> movesOf(Layout goal, int shard) {
    return IntStream.of(layout.holdersOf(shard))
        .filter(from -> !goal.holds(from, shard))
        .boxed()
        .flatMap(from -> lacking(layout, goal, shard).mapToObj(to -> new Move(shard, from, to)))
        .filter(move -> !crowds(move, goal));
  }

  private boolean crowds(Move move, Layout goal) {
    return mostInARackAfter(move)
        > Math.max(
            Racks.mostInOne(topology, IntStream.of(layout.holdersOf(move.shard()))),
            Racks.mostInOne(topology, IntStream.of(goal.holdersOf(move.shard()))));
  }

  private long mostInARackAfter(Move move) {
    return Racks.mostInOne(
        topology,
        IntStream.of(layout.holdersOf(move.shard()))
            .map(node -> node == move.from() ? move.to() : node));
  }

  /** The nodes that should hold the shard, and don't yet. */
  static IntStream lacking(Layout layout, Layout goal, int shard) {
    return IntStream.of(goal.holdersOf(shard)).filter(node -> !layout.holds(node, shard));
  }

  /** False of a move that has been overtaken, as by a drain or by a holder's return. */
  boolean wants(Move move) {
    return wanted.contains(move);
  }

  /** Whether loads wait for a copy that nothing holds up. */
  boolean isRescuing() {
    return rescues.stream()
        .anyMatch(
            move -> pulses.health(move.to()).filter(it -> it.trouble().isEmpty()).isPresent());
  }

  /**
   * The moves to have under way: those that loads wait for, then those of lost replicas.
   *
   * @param rescuesOnly begins no other
   */
  List<Move> next(boolean rescuesOnly) {
    List<Move> possible = new ArrayList<>(wanted);
    possible.removeIf(move -> rescuesOnly && !rescues.contains(move) && !begun.contains(move));
    possible.sort(
        Comparator.<Move, Boolean>comparing(move -> !rescues.contains(move))
            .thenComparing(move -> staying.contains(move.from()))
            .thenComparing(move -> isStuck(move.to()))
            .thenComparing(move -> !begun.contains(move)));
    long stringsEach = office.catalog.shardSizes(layout.spec().id()).getMax();
    long mostHomeless = Math.max(MOVES_TO_A_NODE, FEW_STRINGS / (stringsEach + 1));
    int[] incoming = new int[topology.members().size()];
    int[] outgoing = new int[incoming.length];
    Set<Integer> moving = new HashSet<>();
    List<Move> moves = new ArrayList<>();
    for (Move move : possible) {
      int[] sources = layout.holdersOf(move.shard());
      long most = staying.contains(move.from()) ? MOVES_TO_A_NODE : mostHomeless;
      boolean fits =
          incoming[move.to()] < most
              && IntStream.of(sources).allMatch(it -> outgoing[it] < OUTGOING_PER_INCOMING * most);
      // Loads need every shard, so nothing is gained by finishing some rescues before the rest.
      if ((fits || rescues.contains(move)) && moving.add(move.shard())) {
        incoming[move.to()]++;
        IntStream.of(sources).filter(pulses::isUp).forEach(node -> outgoing[node]++);
        moves.add(move);
      }
    }
    moves.sort(Comparator.comparingInt(Move::shard));
    return moves;
  }

  /** The holders, in the target's order for each shard that already has the target's nodes. */
  int[] reordered() {
    int[] holders = layout.holders().clone();
    int replicas = layout.spec().replicas();
    shards()
        .filter(shard -> lacking(layout, target, shard).findAny().isEmpty())
        .map(shard -> shard * replicas)
        .forEach(first -> System.arraycopy(target.holders(), first, holders, first, replicas));
    return holders;
  }
}
