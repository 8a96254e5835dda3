package dev.permacode.storage;

import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.KeyedHash;
import dev.permacode.core.strings.Strings;
import dev.permacode.storage.cache.Cache;
import dev.permacode.storage.cache.Priority;
import dev.permacode.storage.cache.Ranges;
import dev.permacode.storage.index.Outline.Cell;
import dev.permacode.storage.index.Pairs;
import dev.permacode.storage.index.Run;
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

  /** Comparing a string straight after it is unpacked stalls the processor. */
  private static final int READ_AT_ONCE = 64;

  /** The keys {@code from} to {@code to} of a list, and where to look for them. */
  record Probe(Ranks ranks, Run run, int from, int to) {}

  /** Hears of each comparison. The code is {@link Codes#NONE} if the strings differ. */
  interface Outcome {
    void accept(int key, long code);
  }

  /** The matches {@code from} to {@code to}, which are from one run and in its order. */
  private record Group(Ranks ranks, Run run, int from, int to) {}

  private final int shards;
  private final Cache cache;
  private final KeyedHash hash;
  private final Run.Copy copy;
  private final RunReader index;
  private final StringSearch stored;
  private final Ranges ranges = new Ranges();
  private final Strings read = new Strings();
  private final long[] codesRead = new long[READ_AT_ONCE];
  private final Pairs matches = new Pairs();
  private final List<Group> groups = new ArrayList<>();

  Lookup(PackHoldings holdings, KeyedHash hash, Run.Copy copy) {
    this.shards = holdings.spec().shards();
    this.cache = holdings.cache();
    this.hash = hash;
    this.copy = copy;
    this.index = new RunReader(shards, copy);
    this.stored =
        new StringSearch(
            holdings.spec(),
            hash,
            copy == Run.Copy.FIRST ? Slab::open : Slab::openAgain,
            holdings.indexes().hasOutgrownCache());
  }

  /** Forgets the matches. */
  void clear() {
    ranges.clear();
    matches.clear();
    groups.clear();
  }

  /** Adds a match for each entry that has a key's fingerprint. */
  void probe(List<Probe> probes, long[] hashes, int[] keys) {
    for (Probe probe : probes) {
      index.want(probe.run, hashes, keys, probe.from, probe.to, ranges);
    }
    cache.fetch(ranges, Priority.LOAD);
    for (Probe probe : probes) {
      int before = matches.count();
      index.probe(probe.run, hashes, keys, probe.from, probe.to, matches);
      if (matches.count() > before) {
        matches.sortFrom(before);
        groups.add(new Group(probe.ranks, probe.run, before, matches.count()));
      }
    }
  }

  int matchCount() {
    return matches.count();
  }

  int keyOf(int match) {
    return Pairs.second(matches.get(match));
  }

  void compareMatches(Strings strings, long[] hashes, Outcome outcome) {
    for (Group group : groups) {
      if (group.run.isExact()) {
        wantRanks(group);
      } else {
        wantCells(group, hashes);
      }
    }
    cache.fetch(ranges, Priority.LOAD);
    for (Group group : groups) {
      if (group.run.isExact()) {
        compareRanks(group, strings, outcome);
      } else {
        compareCells(group, strings, hashes, outcome);
      }
    }
  }

  private void wantRanks(Group group) {
    for (int match = group.from; match < group.to; ) {
      long from = rankOf(group, match);
      long last = from;
      for (; match < group.to && rankOf(group, match) - last <= NEAR_RANKS; match++) {
        last = rankOf(group, match);
      }
      stored.want(group.ranks, from, Math.min(last + 1, group.ranks.count()), ranges);
    }
  }

  private void compareRanks(Group group, Strings strings, Outcome outcome) {
    int end = group.to;
    // A run may be newer than the chain.
    while (end > group.from && rankOf(group, end - 1) >= group.ranks.count()) {
      end--;
    }
    for (int from = group.from; from < end; from += READ_AT_ONCE) {
      read(group, from, Math.min(end, from + READ_AT_ONCE));
      compareRead(from, strings, outcome);
    }
  }

  private void read(Group group, int from, int to) {
    read.clear();
    for (int match = from; match < to; match++) {
      codesRead[match - from] = stored.read(group.ranks, rankOf(group, match), read);
    }
  }

  private void compareRead(int from, Strings strings, Outcome outcome) {
    for (int i = 0; i < read.count(); i++) {
      int key = keyOf(from + i);
      outcome.accept(key, hash.same(read, i, strings, key) ? codesRead[i] : Codes.NONE);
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

  private void compareCells(Group group, Strings strings, long[] hashes, Outcome outcome) {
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
  long codeIn(Ranks ranks, Cell cell, Strings strings, long[] hashes, int key) {
    return stored.codeIn(ranks, cell, strings, key, hashes[key]);
  }
}
