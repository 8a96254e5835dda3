package dev.permacode.storage;

import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.IndexPairs;
import dev.permacode.core.strings.KeyedHash;
import dev.permacode.core.strings.OpenBlock;
import dev.permacode.storage.cache.Cache;
import dev.permacode.storage.cache.Priority;
import dev.permacode.storage.cache.Ranges;
import dev.permacode.storage.index.HeldPages;
import dev.permacode.storage.index.IndexRun;
import dev.permacode.storage.index.Outline.Cell;
import dev.permacode.storage.index.Pairs;
import dev.permacode.storage.index.RunFilter;
import dev.permacode.storage.index.RunReader;
import java.util.ArrayList;
import java.util.List;

/**
 * The two steps of a search: probing runs for fingerprints, and comparing the strings that they
 * lead to. All the reads of a step are planned together. A <em>key</em> is an index into the
 * strings that are looked for. Not thread-safe.
 */
final class Lookup {

  /** Strings that are no further apart than this are asked for as one range. */
  private static final int NEAR_RANKS = 32;

  /** That distance is judged over so many strings, if they have it on average. */
  private static final int NEIGHBOURS = 32;

  /** Fewer matches are always planned, which also brings them into the processor's cache. */
  private static final int MANY_MATCHES = 256;

  /** The wanted {@code from} to {@code to}, and where to look for them. */
  record Probe(Ranks ranks, IndexRun run, int from, int to) {}

  /** Hears of each comparison. The code is {@link Codes#NONE} if the strings differ. */
  interface Outcome {
    void accept(int key, long code);
  }

  /** The matches {@code from} to {@code to}, which are from one run and in its order. */
  private record Group(Ranks ranks, IndexRun run, int from, int to) {}

  /** Pairs of a fingerprint and a key, which the search fills in. Those of a probe are sorted. */
  final Pairs wanted = new Pairs();

  final StringSearch stored;
  final LevelSearch levels;

  /** That of its reads. */
  Priority priority = Priority.LOAD;

  private final int shards;
  private final Cache cache;
  private final boolean mayBeCached;

  private final IndexRun.Copy copy;
  private final RunReader index;
  private final Ranges ranges = new Ranges();

  private final Pairs matches = new Pairs();
  private final List<Group> groups = new ArrayList<>();

  /** The cache's misses when the last comparisons began. */
  private long missesSeen;

  Lookup(PackHoldings holdings, KeyedHash hash, IndexRun.Copy copy, HeldPages held) {
    this.shards = holdings.spec().shards();
    this.cache = holdings.cache();

    this.mayBeCached = !holdings.indexes().hasOutgrownCache();
    this.missesSeen = cache.misses();
    this.copy = copy;
    this.index = new RunReader(copy, held);
    this.stored =
        new StringSearch(
            holdings.spec(),
            hash,
            copy == IndexRun.Copy.FIRST ? Slab::open : Slab::openAgain,
            !mayBeCached);
    this.levels = new LevelSearch(this, shards);
  }

  /** Forgets the wanted and the matches. */
  void clear() {
    wanted.clear();
    ranges.clear();
    matches.clear();
    groups.clear();
  }

  /** Adds a match for each entry that has a key's fingerprint. */
  void probe(List<Probe> probes) {
    int count = wanted.count();
    for (Probe probe : prepare(probes)) {
      int before = matches.count();
      addMatches(probe, matches);
      if (matches.count() > before) {
        matches.sortFrom(before);
        groups.add(new Group(probe.ranks, probe.run, before, matches.count()));
      }
    }
    wanted.cutTo(count);
  }

  /** Returns each probe with just the keys that pass its filter, once their pages are cached. */
  List<Probe> prepare(List<Probe> probes) {
    List<Probe> narrowed = new ArrayList<>(probes);
    narrowed.replaceAll(this::narrow);
    for (Probe probe : narrowed) {
      RunReader.wantGuide(probe.run, wanted, probe.from, probe.to, ranges);
    }
    fetch(ranges);
    for (Probe probe : narrowed) {
      if (probe.from < probe.to) {
        index.want(probe.run, wanted, probe.from, probe.to, ranges);
      }
    }
    fetch(ranges);
    return narrowed;
  }

  /** Adds a pair of value and key for each entry that has the fingerprint of a prepared key. */
  void addMatches(Probe probe, Pairs into) {
    if (probe.from < probe.to) {
      index.probe(probe.run, wanted, probe.from, probe.to, into);
    }
  }

  /** To the keys that pass its run's filter, if there is one. They are added to the wanted. */
  private Probe narrow(Probe probe) {
    RunFilter filter = probe.run.filter().orElse(null);
    if (filter == null) {
      return probe;
    }
    int first = wanted.count();
    filter.addPassing(probe.run, wanted, probe.from, probe.to);
    return new Probe(probe.ranks, probe.run, first, wanted.count());
  }

  /** Brings the ranges into the cache, and clears the list. */
  void fetch(Ranges needed) {
    needed.prefetch();
    cache.fetch(needed, priority);
  }

  /** Adds the keys {@code from} to {@code to} to the wanted, sorted. */
  void want(long[] hashes, int from, int to) {
    wanted.addFingerprints(hashes, from, to, shards);
  }

  /** The same for those keys of a list. */
  void want(long[] hashes, int[] keys, int from, int to) {
    int first = wanted.count();
    long[] into = wanted.extend(to - from);
    for (int i = from; i < to; i++) {
      into[first - from + i] = Pairs.of(KeyedHash.placeInRange(hashes[keys[i]], shards), keys[i]);
    }
    wanted.sortFrom(first);
  }

  int matchCount() {
    return matches.count();
  }

  int keyOf(int match) {
    return Pairs.second(matches.get(match));
  }

  void compareMatches(OpenBlock strings, long[] hashes, Outcome outcome) {
    long missesNow = cache.misses();
    if (mayBeCached && matches.count() >= MANY_MATCHES) {
      groups.replaceAll(group -> compareWhileCached(group, strings, outcome));
    }
    missesSeen = missesNow;
    for (Group group : groups) {
      if (group.run.isExact()) {
        wantRanks(group);
      } else {
        wantCells(group, hashes);
      }
    }
    fetch(ranges);
    for (Group group : groups) {
      if (group.run.isExact()) {
        compareRanks(group, strings, outcome);
      } else {
        compareCells(group, strings, hashes, outcome);
      }
    }
  }

  /**
   * Planning reads takes a fifth of a comparison's time, so it begins only once some lookup has
   * needed the disk. Returns the matches that are left then.
   */
  private Group compareWhileCached(Group group, OpenBlock strings, Outcome outcome) {
    int next = group.from;
    while (next < group.to && group.run.isExact() && cache.misses() == missesSeen) {
      int end = Math.min(group.to, next + IndexPairs.MOST);
      compareRanks(new Group(group.ranks, group.run, next, end), strings, outcome);
      next = end;
    }
    return new Group(group.ranks, group.run, next, group.to);
  }

  private void wantRanks(Group group) {
    for (int match = group.from; match < group.to; ) {
      long from = rankOf(group, match);
      long last = from;
      while (match + NEIGHBOURS <= group.to
          && rankOf(group, match + NEIGHBOURS - 1) - last <= NEIGHBOURS * NEAR_RANKS) {
        match += NEIGHBOURS;
        last = rankOf(group, match - 1);
      }
      for (; match < group.to && rankOf(group, match) - last <= NEAR_RANKS; match++) {
        last = rankOf(group, match);
      }
      stored.want(group.ranks, from, Math.min(last + 1, group.ranks.count()), ranges);
    }
  }

  private void compareRanks(Group group, OpenBlock strings, Outcome outcome) {
    int end = group.to;
    // A run may be newer than the chain.
    while (end > group.from && rankOf(group, end - 1) >= group.ranks.count()) {
      end--;
    }
    for (int from = group.from; from < end; ) {

      from =
          stored.compare(
              group.ranks, group.run.firstRank(), matches.array(), from, end, strings, outcome);
    }
  }

  private long rankOf(Group group, int match) {
    return group.run.firstRank() + Pairs.first(matches.get(match));
  }

  private void wantCells(Group group, long[] hashes) {
    for (int match = group.from; match < group.to; match++) {
      stored.want(group.ranks, cellOf(group, match, hashes), hashes[keyOf(match)], ranges);
    }
  }

  private void compareCells(Group group, OpenBlock strings, long[] hashes, Outcome outcome) {
    for (int match = group.from; match < group.to; match++) {
      int key = keyOf(match);
      // Strings of one stretch that share a fingerprint have equal entries.
      if (match == group.from || matches.get(match) != matches.get(match - 1)) {
        outcome.accept(
            key, codeIn(group.ranks, cellOf(group, match, hashes), strings, hashes, key));
      }
    }
  }

  private Cell cellOf(Group group, int match, long[] hashes) {
    long fingerprint = KeyedHash.placeInRange(hashes[keyOf(match)], shards);
    return group.run.outline(copy).cellOf((int) Pairs.first(matches.get(match)), fingerprint);
  }

  /** Looks at the strings alone. */
  long codeIn(Ranks ranks, Cell cell, OpenBlock strings, long[] hashes, int key) {
    return stored.codeOfKeyIn(ranks, cell, strings, key, hashes[key]);
  }
}
