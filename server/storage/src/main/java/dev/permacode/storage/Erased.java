package dev.permacode.storage;

import dev.permacode.core.strings.KeyedHash;
import dev.permacode.core.strings.Strings;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The positions of a dictionary's erased strings, in the shards that a node has. It never changes,
 * so whoever writes a slab goes by one list from start to end.
 *
 * <p>The newest erasures may be <em>deferred</em>: their strings are hidden like any others, but
 * their bytes may stay until a deadline. Each of those also has a list of its own. A slab's header
 * has the digest of the positions that it was written without, so taking those lists away from the
 * whole, the newest first, shows which erasures came after the slab. Nothing else is stored.
 *
 * <p>It stays in memory for good, and no digest of a shard tells a tombstone from its string. So
 * each position is checked as it is used, and any call may throw {@code DAMAGED}.
 */
public final class Erased {
  public static final Erased NONE = new Erased(Map.of(), new Grace(0, 0, 0), List.of());

  /** An erasure, with the positions that no earlier one has. */
  private record Deferred(Grace grace, Map<Integer, ErasedInShard> added) {}

  private final Map<Integer, ErasedInShard> byShard;

  /** Stands for all the erasures that are not deferred. It has the newest one's deadline. */
  private final Grace over;

  /** By version. None has an earlier start or deadline than those before it. */
  private final List<Deferred> deferred;

  private volatile boolean deferredHasChanged;

  private Erased(Map<Integer, ErasedInShard> byShard, Grace over, List<Deferred> deferred) {
    this.byShard = byShard;
    this.over = over;
    this.deferred = deferred;
  }

  /** With strings whose bytes can't wait. */
  public Erased plus(int[] shards, long[] positions) {
    return plus(shards, positions, Grace.NONE, 0);
  }

  /**
   * With an erasure's strings. Each shard's erasures must come in order, but one may come again
   * with further shards.
   */
  public Erased plus(int[] shards, long[] positions, Grace grace, long nowMillis) {
    Map<Integer, LongStream.Builder> named = new HashMap<>();
    for (int i = 0; i < shards.length; i++) {
      named.computeIfAbsent(shards[i], _ -> LongStream.builder()).add(positions[i]);
    }
    Map<Integer, ErasedInShard> added = new HashMap<>();
    named.forEach((shard, some) -> added.put(shard, in(shard).lackedAmong(some.build())));
    added.values().removeIf(ErasedInShard::isEmpty);

    List<Deferred> waiting = deferredWith(new Deferred(grace, added));
    Grace newest = over;
    while (!waiting.isEmpty() && waiting.getFirst().grace.isOver(nowMillis)) {
      Grace ended = waiting.removeFirst().grace;
      newest = new Grace(ended.version(), 0, ended.deadlineMillis());
    }
    return new Erased(union(byShard, added), newest, List.copyOf(waiting));
  }

  private List<Deferred> deferredWith(Deferred erasure) {
    NavigableMap<Long, Deferred> byVersion = new TreeMap<>();
    deferred.forEach(each -> byVersion.put(each.grace.version(), each));
    if (erasure.grace.version() > over.version()) {
      byVersion.merge(
          erasure.grace.version(),
          erasure,
          (known, again) -> new Deferred(known.grace, union(known.added, again.added)));
    }
    byVersion
        .headMap(erasure.grace.version(), false)
        .replaceAll((_, each) -> new Deferred(each.grace.noLaterThan(erasure.grace), each.added));
    return new ArrayList<>(byVersion.values());
  }

  private static Map<Integer, ErasedInShard> union(
      Map<Integer, ErasedInShard> some, Map<Integer, ErasedInShard> others) {
    Map<Integer, ErasedInShard> all = new HashMap<>(some);
    others.forEach((shard, more) -> all.merge(shard, more, ErasedInShard::plus));
    return all;
  }

  private ErasedInShard in(int shard) {
    return byShard.getOrDefault(shard, ErasedInShard.NONE);
  }

  public boolean isEmpty() {
    return byShard.isEmpty();
  }

  /** The most that it takes, which is while the next erasure makes a copy. */
  public long heapBytes() {
    return 2 * byShard.values().stream().mapToLong(ErasedInShard::heapBytes).sum()
        + deferredLists().mapToLong(ErasedInShard::heapBytes).sum();
  }

  private Stream<ErasedInShard> deferredLists() {
    return deferred.stream().flatMap(each -> each.added.values().stream());
  }

  public boolean has(int shard, long position) {
    return in(shard).has(position);
  }

  /** Whether any position above one and up to another is erased. */
  public boolean hasAny(long after, long upTo) {
    return byShard.values().stream()
        .anyMatch(some -> some.countThrough(after) < some.countThrough(upTo));
  }

  /** Whether a check has failed, so that the list must be fetched again. */
  public boolean hasChanged() {
    return deferredHasChanged || byShard.values().stream().anyMatch(ErasedInShard::hasChanged);
  }

  /** Of a shard's erased positions above one and up to another. It is 0 if there are none. */
  long digest(int shard, long after, long upTo) {
    return in(shard).digest(after, upTo);
  }

  /** The ordinals of a link's erased strings. */
  NavigableSet<Integer> ordinalsIn(Link link) {
    ErasedInShard some = in(link.slab().header().shard());
    return IntStream.range(
            some.countThrough(link.codeAt(0) - 1), some.countThrough(link.last().size()))
        .mapToObj(i -> link.ordinalOf(some.positionAt(i)))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /**
   * The first strings of some ranges of a shard's positions, with tombstones for the erased ones.
   */
  public Strings applyTo(
      Strings strings, KeyedHash hash, int shard, long[] firstPositions, int[] counts) {
    BitSet chosen = among(strings.count(), shard, firstPositions, counts);
    return chosen.isEmpty() ? strings : hash.erase(strings, chosen::get);
  }

  /**
   * The strings for a client, with no bytes for the chosen ones. Not even a tombstone goes there,
   * since a client knows the seed, and could undo a short value's hash.
   */
  public static Strings blanked(Strings strings, IntPredicate chosen) {
    Strings shown = new Strings(strings.count(), strings.totalBytes());
    for (int i = 0; i < strings.count(); i++) {
      if (strings.isErased(i) || chosen.test(i)) {
        shown.append(0);
        shown.setLabel(i, strings.label(i).asErased());
      } else {
        shown.add(strings, i);
      }
    }
    return shown;
  }

  /** Which of the first so many positions of those ranges are erased. */
  BitSet among(int count, int shard, long[] firstPositions, int[] counts) {
    ErasedInShard some = in(shard);
    BitSet chosen = new BitSet();
    for (int range = 0, done = 0, step; done < count; range++, done += step) {
      long before = firstPositions[range] - 1;
      step = Math.min(counts[range], count - done);
      for (int i = some.countThrough(before), end = some.countThrough(before + step);
          i < end;
          i++) {
        chosen.set(done + (int) (some.positionAt(i) - firstPositions[range]));
      }
    }
    return chosen;
  }

  /** The grace of the oldest erasure of all, for a file that may have any string. */
  public Optional<Grace> oldest() {
    return byShard.keySet().stream()
        .flatMap(shard -> oldestLacked(shard, Long.MIN_VALUE, Long.MAX_VALUE, 0).stream())
        .min(Comparator.comparingLong(Grace::version));
  }

  /** The grace of the oldest erasure after a version. */
  public Optional<Grace> oldestAfter(long version) {
    return Stream.concat(Stream.of(over), deferred.stream().map(Deferred::grace))
        .filter(grace -> grace.version() > version)
        .findFirst();
  }

  /**
   * The grace of the oldest erasure whose strings may still be among some of a shard's positions.
   *
   * @param written the {@link #digest} of those that were left out when they were written
   */
  Optional<Grace> oldestLacked(int shard, long after, long upTo, long written) {
    long left = digest(shard, after, upTo);
    Optional<Grace> oldest = Optional.empty();
    for (int i = deferred.size() - 1; i >= 0 && left != 0 && left != written; i--) {
      ErasedInShard added = deferred.get(i).added.getOrDefault(shard, ErasedInShard.NONE);
      try {
        long own = added.digest(after, upTo);
        left -= own;
        oldest = own == 0 ? oldest : Optional.of(deferred.get(i).grace);
      } finally {
        if (added.hasChanged()) {
          deferredHasChanged = true;
        }
      }
    }
    return left == 0 || left == written ? oldest : Optional.of(over);
  }
}
