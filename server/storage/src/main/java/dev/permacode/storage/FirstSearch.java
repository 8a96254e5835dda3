package dev.permacode.storage;

import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.storage.index.Outline.Cell;
import dev.permacode.storage.index.Run;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds strings' codes, in any number of shards at once. Nearly every key that matches an entry is
 * a hit, so it is spared the later runs. The few that turn out not to be go through all runs again.
 */
final class FirstSearch {

  /** Stands in a key's code from its first match until its string is found. */
  private static final long MATCHED = -1;

  /** The strings {@code from} to {@code to}, which are all of this shard. */
  record Part(ShardIndex.View view, int from, int to) {}

  private final Lookup lookup;
  private final long size;
  private final Strings strings;
  private final long[] hashes;
  private final long[] codes;
  private final int[] keys;

  /** Among the codes up to {@code size}. */
  FirstSearch(Lookup lookup, long size, Strings strings, long[] hashes) {
    this.lookup = lookup;
    this.size = size;
    this.strings = strings;
    this.hashes = hashes;
    this.codes = new long[hashes.length];
    this.keys = new int[hashes.length];
  }

  long[] codes() {
    return codes;
  }

  void search(List<Part> parts) {
    long[] counts = parts.stream().mapToLong(it -> it.view.ranks().countThrough(size)).toArray();
    searchRuns(parts, counts, Codes.NONE);
    searchRuns(parts, counts, MATCHED);
    for (int i = 0; i < counts.length; i++) {
      finish(parts.get(i), counts[i]);
    }
  }

  /** Each key goes from run to run for as long as it has this in place of its code. */
  private void searchRuns(List<Part> parts, long[] counts, long state) {
    int[] ends = parts.stream().mapToInt(part -> choose(part, state)).toArray();
    lookup.clear();
    for (int depth = 0, marked = 0; ; depth++) {
      List<Lookup.Probe> probes = probesAt(depth, parts, counts, ends);
      if (probes.isEmpty()) {
        break;
      }
      lookup.probe(probes, hashes, keys);
      if (marked < lookup.matchCount()) {
        for (; marked < lookup.matchCount(); marked++) {
          codes[lookup.keyOf(marked)] = MATCHED;
        }
        for (int i = 0; i < ends.length; i++) {
          ends[i] = keep(parts.get(i).from, ends[i], state);
        }
      }
    }
    lookup.compareMatches(
        strings, hashes, (key, code) -> codes[key] = code == Codes.NONE ? codes[key] : code);
  }

  private static List<Lookup.Probe> probesAt(
      int depth, List<Part> parts, long[] counts, int[] ends) {
    List<Lookup.Probe> probes = new ArrayList<>();
    for (int i = 0; i < ends.length; i++) {
      Part part = parts.get(i);
      List<Run> runs = part.view.runs();
      if (part.from < ends[i] && depth < runs.size() && runs.get(depth).firstRank() < counts[i]) {
        probes.add(new Lookup.Probe(part.view.ranks(), runs.get(depth), part.from, ends[i]));
      }
    }
    return probes;
  }

  private int choose(Part part, long state) {
    for (int key = part.from; key < part.to; key++) {
      keys[key] = key;
    }
    return keep(part.from, part.to, state);
  }

  private int keep(int from, int to, long state) {
    int kept = from;
    for (int i = from; i < to; i++) {
      int key = keys[i];
      long other = codes[key] ^ state;
      keys[kept] = key;
      // No branch: the processor could not predict it.
      kept += (int) (~(other | -other) >>> 63);
    }
    return kept;
  }

  /** Looks among the strings that no run covers yet. */
  private void finish(Part part, long count) {
    Cell rest = Cell.anywhereIn(part.view.covered(), count);
    for (int key = part.from; rest.from() < count && key < part.to; key++) {
      if (codes[key] <= Codes.NONE) {
        codes[key] = lookup.codeIn(part.view.ranks(), rest, strings, hashes, key);
      }
    }
    for (int key = part.from; key < part.to; key++) {
      if (Long.compareUnsigned(codes[key], size) > 0) {
        codes[key] = Codes.NONE;
      }
    }
  }
}
