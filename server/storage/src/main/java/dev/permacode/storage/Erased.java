package dev.permacode.storage;

import dev.permacode.core.Digests;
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
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * The positions of a dictionary's erased strings, in the shards that a node has. It never changes,
 * so whoever writes a slab goes by one list from start to end.
 */
public final class Erased {
  public static final Erased NONE = new Erased(Map.of());

  private static final InShard NONE_IN_SHARD = InShard.of(LongStream.empty());

  /** Rising positions, and the digest of those before each. */
  private record InShard(long[] positions, long[] digests) {
    static InShard of(LongStream all) {
      long[] positions = all.sorted().distinct().toArray();
      long[] digests = new long[positions.length + 1];
      for (int i = 0; i < positions.length; i++) {
        digests[i + 1] = digests[i] + Digests.mix(positions[i]);
      }
      return new InShard(positions, digests);
    }

    int countThrough(long position) {
      return Spans.floor(Arrays.binarySearch(positions, position)) + 1;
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
    more.forEach(
        (shard, some) ->
            all.put(
                shard,
                InShard.of(LongStream.concat(LongStream.of(in(shard).positions), some.build()))));
    return new Erased(all);
  }

  private InShard in(int shard) {
    return byShard.getOrDefault(shard, NONE_IN_SHARD);
  }

  public boolean isEmpty() {
    return byShard.isEmpty();
  }

  public boolean has(int shard, long position) {
    return Arrays.binarySearch(in(shard).positions, position) >= 0;
  }

  /** Of a shard's erased positions above one and up to another. It is 0 if there are none. */
  long digest(int shard, long after, long upTo) {
    InShard some = in(shard);
    return some.digests[some.countThrough(upTo)] - some.digests[some.countThrough(after)];
  }

  /** The ordinals of a link's erased strings. */
  NavigableSet<Integer> ordinalsIn(Link link) {
    InShard some = in(link.slab().header().shard());
    return Arrays.stream(
            some.positions,
            some.countThrough(link.codeAt(0) - 1),
            some.countThrough(link.last().size()))
        .mapToObj(link::ordinalOf)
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
        chosen.set(done + (int) (some.positions[i] - firstPositions[range]));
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
