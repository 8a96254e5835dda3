package dev.permacode.storage;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.KeyedHash;
import dev.permacode.core.strings.OpenBlock;
import dev.permacode.core.strings.Strings;
import dev.permacode.storage.index.IndexRun;
import dev.permacode.storage.index.OldLevel;
import dev.permacode.storage.index.Outline.Cell;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.List;

/**
 * Looks again for strings that a {@link FirstSearch} missed in one shard, since a bit can flip in a
 * search (R4). It has a loop of its own, and its own copies of ranks, pages, outlines and slabs'
 * contents. It goes only by slabs that have passed a {@link SlabCheck}.
 */
final class SecondSearch {

  private static final System.Logger LOG = System.getLogger(SecondSearch.class.getName());

  private final DictionarySpec spec;
  private final ShardHolding holding;
  private final Ranks ranks;
  private final long size;
  private final long count;

  /** Among the chain's strings with codes up to {@code size}. */
  SecondSearch(DictionarySpec spec, ShardHolding holding, Chain chain, long size) {
    this.spec = spec;
    this.holding = holding;
    if (chain.through().size() < size) {
      throw PermacodeException.unavailable("Shard " + holding.shard() + " is still catching up.");
    }
    this.ranks =
        chain
            .intactRanks()
            .orElseThrow(
                () -> mismatch("The list of slabs of shard %d of '%s' has changed in memory."));
    if (!chain.isChecked()) {
      chain.between(0, size).forEach(link -> SlabCheck.require(spec, link));
    }
    this.size = size;
    this.count = ranks.countThrough(size);
  }

  /** How many strings it searches among, which every whole replica can work out too. */
  long count() {
    return count;
  }

  /** Throws if the string of one of the keys {@code from} to {@code to} is there. */
  void confirmMisses(Finder.Misses misses, int from, int to, ShardIndex.View view, Lookup lookup) {
    OpenBlock strings = misses.strings();
    long[] hashes = misses.hashes();
    long covered = Math.min(view.covered(), count);
    Lookup.Outcome outcome = (key, code) -> requireMiss(misses, key, code);
    OldLevel level = covered == 0 ? null : view.parts().level().orElse(null);
    if (level != null) {
      level.requireChecked();
      lookup.levels.search(
          List.of(new LevelSearch.Question(ranks, level, misses.keys(), from, to)),
          strings,
          hashes,
          outcome);
    }
    long start = level == null ? 0 : level.end().rank();
    lookup.clear();
    lookup.want(hashes, misses.keys(), from, to);
    lookup.probe(probesOf(view.parts().young(), start, covered, to - from));
    lookup.compareMatches(strings, hashes, outcome);
    Cell rest = Cell.anywhereIn(covered, count);
    for (int i = from; covered < count && i < to; i++) {
      int key = misses.keys()[i];
      requireMiss(misses, key, lookup.codeIn(ranks, rest, strings, hashes, key));
    }
  }

  private List<Lookup.Probe> probesOf(List<IndexRun> runs, long start, long covered, int keys) {
    List<Lookup.Probe> probes = new ArrayList<>();
    for (long reached = start; reached < covered; ) {
      if (probes.size() == runs.size() || runs.get(probes.size()).firstRank() != reached) {
        throw mismatch("The index of shard %d of '%s' has a gap.");
      }
      IndexRun run = runs.get(probes.size());
      run.requireIntact();
      run.requireChecked();
      probes.add(new Lookup.Probe(ranks, run, 0, keys));
      reached = run.endRank();
    }
    return probes;
  }

  private void requireMiss(Finder.Misses misses, int key, long code) {
    boolean found = code != Codes.NONE && code <= size;
    if (found) {
      throw mismatch("Two searches of shard %d of '%s' disagree.");
    }
    // Both searches compared these bytes, which may have changed since they were hashed.
    KeyedHash hash = misses.hash();
    if (hash.of(misses.strings().alone(key, new Strings(1, 0)), 0) != misses.hashes()[key]) {
      throw PermacodeException.damaged(
          "A string changed while it was looked for. Test this machine's memory.");
    }
  }

  private PermacodeException mismatch(String form) {
    holding.index.dropFrom(0);
    holding.askForRecheck();
    String fault = form.formatted(holding.shard(), spec.name()) + " Test this machine's memory.";
    LOG.log(Level.WARNING, fault);
    return PermacodeException.damaged(fault);
  }
}
