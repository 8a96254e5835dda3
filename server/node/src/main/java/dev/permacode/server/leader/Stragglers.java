package dev.permacode.server.leader;

import dev.permacode.core.protocol.Routing;
import dev.permacode.core.protocol.Work;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The one rule for taking work from a node that answers: its stand-ins have finished their own, and
 * would do all of its shards from cold sooner than it will finish them.
 */
final class Stragglers {
  /** A stand-in has none of these shards in memory, so they cost it this many times its own. */
  private static final int COLD_FACTOR = 4;

  /** Both times are estimates. Without this, noise would strike a node that is twice as slow. */
  private static final double MARGIN = 1.5;

  /** A count that has stood still for so long has stopped, even with nothing to compare it with. */
  private static final long STOPPED_NANOS = Duration.ofSeconds(20).toNanos();

  /** With less read for each string, most pages are cached, and reads say little of the work. */
  private static final int LEAST_BYTES_EACH = 64;

  /** A node that reads so many times more or less than the others has other things cached. */
  private static final int MOST_TIMES_READ = 4;

  /**
   * One node's counts for a load: of strings to search for, and of segments to build.
   *
   * @param halfway its searches when they had taken half as long
   */
  record Counts(Work searches, Work builds, Work halfway) {
    private static final Counts NONE = new Counts(Work.NONE, Work.NONE, Work.NONE);

    boolean isIdle() {
      return searches.isIdle() && builds.isIdle();
    }

    long busyNanos() {
      return searches.busyNanos() + builds.busyNanos();
    }

    long stillNanos() {
      return Math.max(searches.stillNanos(), builds.stillNanos());
    }
  }

  /** The seconds that the quickest of the nodes needs to finish, and that their stand-ins would. */
  record Verdict(List<Integer> nodes, double ownSeconds, double standInsSeconds) {}

  private final Routing routing;
  private final Map<Integer, Counts> counts;
  private final Map<Integer, List<Integer>> served;
  private final long pauseNanos;
  private final double stringsPerShard;

  /** What the nodes that have finished have read for each string. */
  private final double bytesEach;

  private Stragglers(Routing routing, Map<Integer, Counts> counts, boolean reading, long pause) {
    this.routing = routing;
    this.counts = counts;
    this.pauseNanos = pause;
    this.served =
        byServer(IntStream.range(0, routing.layout().spec().shards()).boxed().toList(), routing);
    // Writers hold back what a slow node can't take yet, but hashing makes the shards alike.
    double offered =
        served.keySet().stream()
            .filter(node -> of(node).searches.isIdle() && of(node).searches.done() > 0)
            .mapToDouble(node -> (double) of(node).searches.done() / shardsOf(node).size())
            .average()
            .orElse(0);
    this.stringsPerShard = reading ? 2 * offered : offered;
    this.bytesEach =
        counts.values().stream()
            .map(Counts::searches)
            .filter(it -> it.isIdle() && it.done() > 0)
            .mapToDouble(it -> (double) it.bytesRead() / (double) it.done())
            .average()
            .orElse(0);
  }

  /**
   * The nodes whose loss would gain the most, if any would.
   *
   * @param counts of the nodes that are up
   * @param reading whether writers have more to read, which is taken to be as much again
   */
  static Optional<Verdict> find(Routing routing, Map<Integer, Counts> counts, boolean reading) {
    long pause = Routing.pauseAllowed(counts.size()).toNanos();
    List<Integer> late =
        counts.entrySet().stream()
            .filter(node -> !node.getValue().isIdle() && node.getValue().busyNanos() > pause)
            .map(Map.Entry::getKey)
            .toList();
    if (late.isEmpty()) {
      return Optional.empty();
    }
    Stragglers rule = new Stragglers(routing, counts, reading, pause);
    return late.stream()
        .flatMap(node -> rule.judge(node).stream())
        .max(Comparator.comparingDouble(it -> it.ownSeconds - it.standInsSeconds));
  }

  /** Slow neighbours would wait for each other, so a node is judged with its busy stand-ins. */
  private Optional<Verdict> judge(int node) {
    List<Integer> group = new ArrayList<>(List.of(node));
    movedFrom(List.of(node)).keySet().stream()
        .filter(other -> other != node && !hasStopped(other) && !of(other).isIdle())
        .forEach(group::add);
    Optional<Verdict> together = judge(group, List.of());
    // A disk that has all but stopped must not wait for one sound stand-in that is merely late.
    return together.isEmpty() && group.size() == 2 && hasHung(node) && isSound(group.getLast())
        ? judge(List.of(node), List.of(group.getLast()))
        : together;
  }

  private Optional<Verdict> judge(List<Integer> group, List<Integer> mayBeBusy) {
    Map<Integer, List<Integer>> moved = movedFrom(group);
    // Two that have stopped must not wait for each other.
    moved.keySet().removeIf(other -> group.equals(List.of(other)) || hasStopped(other));
    if (moved.isEmpty()
        || !group.stream().allMatch(it -> of(it).busyNanos() > pauseNanos)
        || !moved.keySet().stream()
            .allMatch(
                it -> counts.containsKey(it) && (of(it).isIdle() || mayBeBusy.contains(it)))) {
      return Optional.empty();
    }
    double theirs =
        moved.entrySet().stream()
            .mapToDouble(
                it -> nanosLeft(it.getKey()) + it.getValue().size() * nanosCold(it.getKey()))
            .max()
            .orElseThrow();
    // A stand-in is slow because it is cold, and the next would be too. So work moves once.
    boolean comparable =
        group.stream().noneMatch(it -> routing.standsIn(it) || routing.isAvoided(it))
            && moved.keySet().stream().allMatch(it -> of(it).searches.done() > 0);
    double own =
        group.stream()
            .mapToDouble(
                it -> Math.max((double) of(it).stillNanos(), comparable ? nanosLeft(it) : 0))
            .min()
            .orElseThrow();
    return own - MARGIN * theirs > (double) (comparable ? pauseNanos : STOPPED_NANOS)
        ? Optional.of(new Verdict(group, own / 1e9, theirs / 1e9))
        : Optional.empty();
  }

  /** Who would serve the nodes' shards, if each had one more strike. */
  private Map<Integer, List<Integer>> movedFrom(List<Integer> nodes) {
    Routing after = routing;
    for (int node : nodes) {
      after = after.striking(node);
    }
    return byServer(nodes.stream().flatMap(node -> shardsOf(node).stream()).toList(), after);
  }

  /** Whether it has stood still for half as long as the finished nodes needed in all. */
  private boolean hasHung(int node) {
    return (double) of(node).stillNanos() > Math.max(usualNanos() / 2, (double) pauseNanos);
  }

  /** Whether it will have needed under twice as long as the finished nodes. */
  private boolean isSound(int node) {
    return (double) of(node).searches.busyNanos() + nanosLeft(node) < 2 * usualNanos();
  }

  /** The mean time that the finished nodes searched for, or 0 until most have finished. */
  private double usualNanos() {
    LongSummaryStatistics finished =
        counts.values().stream()
            .map(Counts::searches)
            .filter(it -> it.isIdle() && it.done() > 0)
            .mapToLong(Work::busyNanos)
            .summaryStatistics();
    return 2 * finished.getCount() > counts.size() ? finished.getAverage() : 0;
  }

  private boolean hasStopped(int node) {
    return of(node).stillNanos() > STOPPED_NANOS;
  }

  private double nanosLeft(int node) {
    Work searches = of(node).searches;
    Work builds = of(node).builds;
    double toCome =
        Math.max(0, stringsPerShard * shardsOf(node).size() - (double) searches.total());
    double searching =
        nanosToRead(node, toCome)
            .orElseGet(
                () ->
                    (toCome + left(searches))
                        * Math.max(nanosEach(searches), nanosEachLately(of(node))));
    return searching + left(builds) * nanosEach(builds);
  }

  /**
   * How long the node's disk needs, at its recent rate, to read as much for each string as the
   * finished nodes did. Reads end all the time, whereas steps end in clumps and show a pace badly.
   * There is nothing if those nodes hardly read, or this one needs far more or far less.
   */
  private OptionalDouble nanosToRead(int node, double toCome) {
    Work now = of(node).searches;
    Work halfway = of(node).halfway;
    // A time as short as a pause shows no rate, so the whole search stands in for it.
    Work since = now.busyNanos() - halfway.busyNanos() > pauseNanos ? halfway : Work.NONE;
    long nanos = now.busyNanos() - since.busyNanos();
    double usualSoFar = bytesEach * (double) (now.done() + now.running());
    double usualLately = bytesEach * (double) (now.done() - since.done());
    double lately = (double) Math.max(1, now.bytesRead() - since.bytesRead());
    if (bytesEach < LEAST_BYTES_EACH
        || MOST_TIMES_READ * lately < usualLately
        || nanos <= pauseNanos
        || (double) now.bytesRead() > MOST_TIMES_READ * usualSoFar) {
      return OptionalDouble.empty();
    }
    double runningBytes = bytesEach * (double) now.running();
    double bytesLeft =
        bytesEach * (toCome + (double) now.waiting())
            + Math.clamp(usualSoFar - (double) now.bytesRead(), runningBytes / 4, runningBytes);
    return OptionalDouble.of(bytesLeft * (double) nanos / lately);
  }

  /** What one more shard would cost the node. */
  private double nanosCold(int node) {
    return COLD_FACTOR
        * (stringsPerShard * nanosEach(of(node).searches) + nanosEach(of(node).builds));
  }

  /** What is running is taken to be half done. */
  private static double left(Work work) {
    return (double) work.waiting() + (double) work.running() / 2;
  }

  private static double nanosEach(Work work) {
    double done = (double) work.total() - left(work);
    return done == 0 ? 0 : (double) work.busyNanos() / done;
  }

  /**
   * A mean since the start would hide that the disk has since slowed, or the cached shards are
   * done. Steps that share a disk end together, so a time as short as a pause shows no pace.
   */
  private double nanosEachLately(Counts node) {
    long nanos = node.searches.busyNanos() - node.halfway.busyNanos();
    double done =
        Math.max(
            (double) (node.searches.done() - node.halfway.done()),
            (double) node.searches.running() / 2);
    return done <= 0 || nanos <= pauseNanos ? 0 : (double) nanos / done;
  }

  private Counts of(int node) {
    return counts.getOrDefault(node, Counts.NONE);
  }

  private List<Integer> shardsOf(int node) {
    return served.getOrDefault(node, List.of());
  }

  private static Map<Integer, List<Integer>> byServer(Collection<Integer> shards, Routing routing) {
    return shards.stream()
        .collect(Collectors.groupingBy(routing::serverOf, TreeMap::new, Collectors.toList()));
  }
}
