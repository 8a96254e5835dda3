package dev.permacode.storage;

import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.OpenBlock;
import dev.permacode.storage.index.IndexRun;
import dev.permacode.storage.index.OldLevel;
import dev.permacode.storage.index.Outline.Cell;
import dev.permacode.storage.index.Pairs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Finds strings' codes, in any number of shards at once. Nearly every key that matches an entry is
 * a hit, so it is spared the later runs. The few that turn out not to be go through all runs again.
 * Old levels are on the disk, so they come last, for the keys that no young run has.
 */
final class FirstSearch {

  /** Stands in a key's code from its first match until its string is found. */
  private static final long MATCHED = -1;

  /** Matched keys are taken out once they are one in so many. */
  private static final int WORTH_SPARING = 8;

  /** The strings {@code from} to {@code to}, which are all of this shard. */
  record Part(ShardIndex.View view, int from, int to) {}

  /** Fills in the codes that need no search, and returns whether there may be any. */
  interface Known {
    boolean fill(long[] codes);

    /** If there may be, it hears of each other code as that is found. */
    default void noteFound(int key, long code) {}
  }

  private final Lookup lookup;
  private final long size;
  private final OpenBlock strings;
  private final long[] hashes;
  private final long[] codes;
  private final Known known;
  private final boolean someKnown;

  /** Pairs that start with a key which has matched another string's entry. */
  private final Pairs differing = new Pairs();

  /** Among the codes up to {@code size}. */
  FirstSearch(Lookup lookup, long size, OpenBlock strings, long[] hashes, Known known) {
    this.lookup = lookup;
    this.size = size;
    this.strings = strings;
    this.hashes = hashes;
    this.codes = new long[hashes.length];
    this.known = known;
    this.someKnown = known.fill(codes);
  }

  long[] codes() {
    return codes;
  }

  void search(List<Part> parts) {
    long[] counts = new long[parts.size()];
    int[] starts = new int[parts.size() + 1];
    lookup.clear();
    for (int i = 0; i < counts.length; i++) {
      Part part = parts.get(i);
      counts[i] = part.view.ranks().countThrough(size);
      if (someKnown) {
        wantUnknown(part);
      } else {
        lookup.want(hashes, part.from, part.to);
      }
      starts[i + 1] = lookup.wanted.count();
    }
    differing.clear();
    searchRuns(parts, counts, starts, true);
    if (differing.count() > 0) {
      differing.sortFrom(0);
      lookup.clear();
      for (int i = 0, next = 0; i < counts.length; i++) {
        next = wantSpared(next, parts.get(i));
        starts[i + 1] = lookup.wanted.count();
      }
      searchRuns(parts, counts, starts, false);
    }
    searchLevels(parts, counts);
    for (int i = 0; i < counts.length; i++) {
      finish(parts.get(i), counts[i]);
    }
  }

  private void wantUnknown(Part part) {
    int[] keys = new int[part.to - part.from];
    int count = 0;
    for (int key = part.from; key < part.to; key++) {
      if (codes[key] == Codes.NONE) {
        keys[count++] = key;
      }
    }
    lookup.want(hashes, keys, 0, count);
  }

  /** Takes the part's differing keys, which start at {@code from}, and returns their end. */
  private int wantSpared(int from, Part part) {
    IntStream.Builder spared = IntStream.builder();
    int next = from;
    for (; next < differing.count() && Pairs.first(differing.get(next)) < part.to; next++) {
      int key = (int) Pairs.first(differing.get(next));
      if (codes[key] == MATCHED) {
        codes[key] = Codes.NONE;
        spared.add(key);
      }
    }
    int[] keys = spared.build().toArray();
    lookup.want(hashes, keys, 0, keys.length);
    return next;
  }

  /** Part i has the wanted from {@code starts[i]} on. */
  private void searchRuns(List<Part> parts, long[] counts, int[] starts, boolean sparing) {
    int[] ends = Arrays.copyOfRange(starts, 1, starts.length);
    for (int depth = 0, marked = 0; ; depth++) {
      int left = lookup.wanted.count() - marked;
      if (sparing && (lookup.matchCount() - marked) * (long) WORTH_SPARING > Math.max(0, left)) {
        for (; marked < lookup.matchCount(); marked++) {
          codes[lookup.keyOf(marked)] = MATCHED;
        }
        for (int i = 0; i < ends.length; i++) {
          ends[i] = keepUnmatched(lookup.wanted.array(), starts[i], ends[i]);
        }
      }
      List<Lookup.Probe> probes = probesAt(depth, parts, counts, starts, ends);
      if (probes.isEmpty()) {
        break;
      }
      lookup.probe(probes);
    }
    lookup.compareMatches(strings, hashes, this::note);
  }

  private void searchLevels(List<Part> parts, long[] counts) {
    List<LevelSearch.Question> questions = new ArrayList<>();
    for (int i = 0; i < counts.length; i++) {
      Part part = parts.get(i);
      OldLevel level = part.view.parts().level().orElse(null);
      if (level != null && level.isWhole() && counts[i] > 0) {
        int[] keys =
            IntStream.range(part.from, part.to).filter(key -> codes[key] <= Codes.NONE).toArray();
        questions.add(new LevelSearch.Question(part.view.ranks(), level, keys, 0, keys.length));
      }
    }
    if (!questions.isEmpty()) {
      lookup.levels.search(questions, strings, hashes, this::note);
    }
  }

  private void note(int key, long code) {
    if (code == Codes.NONE) {
      differing.add(Pairs.of(key, 0));
    } else {
      codes[key] = code;
      if (someKnown) {
        known.noteFound(key, code);
      }
    }
  }

  private static List<Lookup.Probe> probesAt(
      int depth, List<Part> parts, long[] counts, int[] starts, int[] ends) {
    List<Lookup.Probe> probes = new ArrayList<>();
    for (int i = 0; i < ends.length; i++) {
      ShardIndex.View view = parts.get(i).view;
      List<IndexRun> runs = view.parts().young();
      if (starts[i] < ends[i] && depth < runs.size() && runs.get(depth).firstRank() < counts[i]) {
        probes.add(new Lookup.Probe(view.ranks(), runs.get(depth), starts[i], ends[i]));
      }
    }
    return probes;
  }

  private int keepUnmatched(long[] wanted, int from, int to) {
    int kept = from;
    for (int i = from; i < to; i++) {
      long pair = wanted[i];
      wanted[kept] = pair;
      // No branch: the processor could not predict it.
      kept += (int) (~codes[Pairs.second(pair)] >>> 63);
    }
    return kept;
  }

  /** Looks among the strings that no run covers yet. */
  private void finish(Part part, long count) {
    Cell rest = Cell.anywhereIn(part.view.covered(), count);
    for (int key = part.from; rest.from() < count && key < part.to; key++) {
      if (codes[key] <= Codes.NONE) {
        codes[key] = Codes.NONE;
        note(key, lookup.codeIn(part.view.ranks(), rest, strings, hashes, key));
      }
    }
    for (int key = part.from; key < part.to; key++) {
      if (Long.compareUnsigned(codes[key], size) > 0) {
        codes[key] = Codes.NONE;
      }
    }
  }
}
