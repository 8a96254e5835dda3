package dev.permacode.storage;

import dev.permacode.core.Digests;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.KeyedHash;
import dev.permacode.core.strings.Strings;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The positions of a dictionary's erased strings, in the shards that a node has. It never changes,
 * so whoever writes a slab goes by one list from start to end.
 *
 * <p>It stays in memory for good, and no digest of a shard tells a tombstone from its string. So
 * each position is checked as it is used, and any call may throw {@code DAMAGED}.
 */
public final class Erased {
  public static final Erased NONE = new Erased(Map.of());

  private static final InShard NONE_IN_SHARD = new InShard(new long[0], new long[1]);

  /** Rising positions, and the digest of those before each. Each array vouches for the other. */
  private static final class InShard {
    private final long[] positions;
    private final long[] digests;
    private volatile boolean hasChanged;

    private InShard(long[] positions, long[] digests) {
      this.positions = positions;
      this.digests = digests;
    }

    InShard plus(LongStream more) {
      long[] added = more.filter(position -> !has(position)).sorted().distinct().toArray();
      if (added.length == 0) {
        return this;
      }
      long[] all = new long[positions.length + added.length];
      long[] sums = new long[all.length + 1];
      for (int i = 0, old = 0; i < all.length; i++) {
        boolean takesOld =
            old < positions.length && (i - old == added.length || positionAt(old) < added[i - old]);
        long position = takesOld ? positionAt(old++) : added[i - old];
        all[i] = position;
        sums[i + 1] = sums[i] + Digests.mix(position);
      }
      return new InShard(all, sums);
    }

    long positionAt(int index) {
      long position = positions[index];
      if (digests[index + 1] - digests[index] != Digests.mix(position)) {
        hasChanged = true;
        throw PermacodeException.damaged(
            "The list of erased codes has changed in memory. Test this machine's memory.");
      }
      return position;
    }

    /** A search that a changed position misled ends beside it. */
    int countThrough(long position) {
      int count = Spans.floor(Arrays.binarySearch(positions, position)) + 1;
      for (int i = Math.max(0, count - 1); i <= count && i < positions.length; i++) {
        positionAt(i);
      }
      return count;
    }

    boolean has(long position) {
      int count = countThrough(position);
      return count > 0 && positionAt(count - 1) == position;
    }
  }

  private final Map<Integer, InShard> byShard;

  private Erased(Map<Integer, InShard> byShard) {
    this.byShard = byShard;
  }

  public Erased plus(int[] shards, long[] positions) {
    Map<Integer, LongStream.Builder> more = new HashMap<>();
    for (int i = 0; i < shards.length; i++) {
      more.computeIfAbsent(shards[i], _ -> LongStream.builder()).add(positions[i]);
    }
    Map<Integer, InShard> all = new HashMap<>(byShard);
    more.forEach((shard, some) -> all.put(shard, in(shard).plus(some.build())));
    return new Erased(all);
  }

  private InShard in(int shard) {
    return byShard.getOrDefault(shard, NONE_IN_SHARD);
  }

  public boolean isEmpty() {
    return byShard.isEmpty();
  }

  public long heapBytes() {
    return byShard.values().stream()
        .mapToLong(some -> 2L * Long.BYTES * some.positions.length)
        .sum();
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
    return byShard.values().stream().anyMatch(some -> some.hasChanged);
  }

  /** Of a shard's erased positions above one and up to another. It is 0 if there are none. */
  long digest(int shard, long after, long upTo) {
    InShard some = in(shard);
    return some.digests[some.countThrough(upTo)] - some.digests[some.countThrough(after)];
  }

  /** The ordinals of a link's erased strings. */
  NavigableSet<Integer> ordinalsIn(Link link) {
    InShard some = in(link.slab().header().shard());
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
  public BitSet among(int count, int shard, long[] firstPositions, int[] counts) {
    InShard some = in(shard);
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

  /**
   * The files that may still have an erased string. Every slab counts, in use or not. A staged one
   * may have any string that got its code after it was checked, since a rebase drops no bytes.
   * Stray pages may have any string at all.
   */
  Set<PackFile> toRewrite(Collection<PackFile> files, Collection<ShardHolding> shards) {
    if (isEmpty()) {
      return Set.of();
    }
    Map<Slab, Long> ends = new HashMap<>();
    shards.forEach(
        shard -> shard.committed().forEach(link -> ends.put(link.slab(), link.last().size())));
    return files.stream()
        .filter(
            file ->
                file.hasStrayPages()
                    || file.slabs().stream()
                        .anyMatch(
                            slab ->
                                mayBeIn(slab.header(), ends.getOrDefault(slab, Long.MAX_VALUE))))
        .collect(Collectors.toSet());
  }

  private boolean mayBeIn(SlabHeader slab, long end) {
    return switch (slab.origin()) {
      case SlabHeader.Staged staged -> digest(slab.shard(), staged.checkedSize(), end) != 0;
      case SlabHeader.Merged merged -> {
        long due = digest(slab.shard(), merged.codeBefore(), merged.last().size());
        yield due != 0 && due != merged.erased();
      }
    };
  }
}
