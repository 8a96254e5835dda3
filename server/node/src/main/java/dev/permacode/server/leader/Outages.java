package dev.permacode.server.leader;

import dev.permacode.core.env.Deadline;
import dev.permacode.core.protocol.Member;
import dev.permacode.core.protocol.Reply;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Since when each node has been of no use to loads: it is down, its disk fails, or its disk is full
 * while the other nodes have room for its replicas. That decides where replicas belong, and when
 * they move. It never decides whether one may take another's place (R9).
 */
final class Outages {
  /** How long a shard goes without its majority before a replica is rebuilt for it. */
  static final Duration RESCUE_AFTER = Duration.ofSeconds(10);

  /** A disk that had no room is given replicas again once it could take this many even shares. */
  private static final double SHARES_OF_ROOM = 1.25;

  /** Or once it is about as large as the others, since they are then filling up just as fast. */
  private static final double NEARLY_AS_LARGE = 0.9;

  private final Office office;
  private final Pulses pulses;
  private final Duration repairAfter;
  private final Map<Integer, Long> sinceNanos = new ConcurrentHashMap<>();

  /** The nodes that have told this leader of every version in their files. */
  private final Set<Integer> heardInFull = ConcurrentHashMap.newKeySet();

  /** Their replicas' leaving gives them room, which must not bring the replicas back. */
  private final Set<Integer> foundFull = new HashSet<>();

  private final AbsentRacks absentRacks;
  private final Deadline coldStart;
  private volatile Set<Integer> shortOfRoom = Set.of();

  Outages(Office office, Pulses pulses, Duration repairAfter) {
    this.office = office;
    this.pulses = pulses;
    this.repairAfter = repairAfter;
    this.absentRacks = new AbsentRacks(office, pulses, repairAfter);
    this.coldStart = new Deadline(office.scheduler, repairAfter);
  }

  /** Takes in the newest pulses. */
  synchronized void update() {
    List<Member> members = office.catalog.topology().members();
    Map<Integer, Reply.Health> staying = new TreeMap<>();
    for (Member member : members) {
      pulses
          .health(member.id())
          .filter(_ -> !member.draining())
          .ifPresent(health -> staying.put(member.id(), health));
    }
    shortOfRoom = findShortOfRoom(staying);
    members.forEach(member -> update(member.id()));
    absentRacks.update(this::of);
    if (coldStart.passed()
        || members.stream().allMatch(it -> it.draining() || heardInFull.contains(it.id()))
        || 2 * staying.values().stream().filter(Reply.Health::pastColdStart).count()
            > staying.size()) {
      pulses.endColdStart();
    }
  }

  private void update(int node) {
    Optional<Reply.Health> health = pulses.health(node);
    long now = office.scheduler.nanoTime();
    if (health.isEmpty()) {
      sinceNanos.putIfAbsent(node, now - pulses.silence(node).toNanos());
      return;
    }
    if (health.get().start() == Reply.Start.DONE) {
      heardInFull.add(node);
    }
    if (diskFails(health.get()) || shortOfRoom.contains(node)) {
      sinceNanos.putIfAbsent(node, now);
    } else {
      sinceNanos.remove(node);
      foundFull.remove(node);
    }
    if (shortOfRoom.contains(node) && isLost(node)) {
      foundFull.add(node);
    }
  }

  /** None unless the rest could take all that they hold, or one full disk would fill the others. */
  private Set<Integer> findShortOfRoom(Map<Integer, Reply.Health> staying) {
    Map<Integer, Reply.Health> usable = new TreeMap<>(staying);
    usable.values().removeIf(Outages::diskFails);
    double enough =
        Math.min(
            SHARES_OF_ROOM * mean(usable.values(), Reply.Health::bytes),
            NEARLY_AS_LARGE * mean(usable.values(), Outages::capacity));
    Set<Integer> found = new HashSet<>();
    double roomLeft = 0;
    for (Map.Entry<Integer, Reply.Health> each : usable.entrySet()) {
      Reply.Health health = each.getValue();
      boolean hasMeasured = health.full() || health.space().spareBytes() > 0;
      boolean wouldBeFilled = foundFull.contains(each.getKey()) || health.bytes() == 0;
      if (health.unwritable() || (hasMeasured && wouldBeFilled && capacity(health) < enough)) {
        found.add(each.getKey());
        roomLeft -= health.bytes() + (SHARES_OF_ROOM - 1) * capacity(health);
      } else {
        roomLeft += health.space().spareBytes();
      }
    }
    return roomLeft > 0 ? found : Set.of();
  }

  private static double mean(Collection<Reply.Health> nodes, ToLongFunction<Reply.Health> measure) {
    return nodes.stream().mapToLong(measure).average().orElse(0);
  }

  static long capacity(Reply.Health health) {
    return health.bytes() + health.space().spareBytes();
  }

  static boolean diskFails(Reply.Health health) {
    return health.unwritable() && !health.full();
  }

  /** Zero for a node that is of use. */
  Duration of(int node) {
    Long since = sinceNanos.get(node);
    return since == null ? Duration.ZERO : office.scheduler.since(since);
  }

  private boolean hasLasted(int node, Duration length) {
    return sinceNanos.containsKey(node) && of(node).compareTo(length) >= 0;
  }

  /**
   * Whether a shard that lacks its majority should stop waiting for the node. After a cold start a
   * silent node may be a moment behind the rest, and the only one that knows of the last versions.
   */
  boolean isLost(int node) {
    return hasLasted(node, repairAfter)
        || (hasLasted(node, RESCUE_AFTER)
            && (heardInFull.contains(node) || pulses.isPastColdStart()));
  }

  /** The members that should hold shards: not those that are draining, or long out of use. */
  List<Member> eligible(int majority) {
    return allBut(node -> hasLasted(node, repairAfter) && !absentRacks.excuses(node), majority);
  }

  /** What becomes of the replicas of each rack that is away, for people. */
  List<String> adviceOnRacks() {
    return absentRacks.advice();
  }

  /** Those that will be eligible if no lost node returns. */
  List<Member> eligibleWithoutTheLost(int majority) {
    return allBut(this::isLost, majority);
  }

  /** Full nodes stay if too few others would, since sharing their replicas out gives them room. */
  private List<Member> allBut(IntPredicate out, int majority) {
    List<Member> all =
        office.catalog.topology().members().stream().filter(it -> !it.draining()).toList();
    List<Member> sound = all.stream().filter(it -> !out.test(it.id())).toList();
    return sound.size() >= majority
        ? sound
        : all.stream().filter(it -> !out.test(it.id()) || shortOfRoom.contains(it.id())).toList();
  }

  /** Leaves out the members that are down or full and not {@code kept}, if enough remain. */
  List<Member> fitAmong(List<Member> members, int replicas, IntPredicate kept) {
    List<Member> fit = members.stream().filter(m -> hasRoom(m.id()) || kept.test(m.id())).toList();
    List<Member> up =
        members.stream().filter(m -> pulses.isUp(m.id()) || kept.test(m.id())).toList();
    return Stream.of(fit, up).filter(some -> some.size() >= replicas).findFirst().orElse(members);
  }

  /** Whether the node is up, and its disk works and is not full. */
  boolean hasRoom(int node) {
    return !shortOfRoom.contains(node)
        && pulses.health(node).filter(health -> !health.full() && !health.unwritable()).isPresent();
  }
}
