package dev.permacode.storage;

import dev.permacode.core.strings.KeyedHash;
import dev.permacode.core.strings.OpenBlock;
import dev.permacode.storage.cache.Ranges;
import dev.permacode.storage.index.LevelOutline;
import dev.permacode.storage.index.OldLevel;
import dev.permacode.storage.index.Outline.Cell;
import dev.permacode.storage.index.Pairs;
import dev.permacode.storage.index.Slicing;
import java.util.ArrayList;
import java.util.List;

/**
 * Looks for strings in shards' old levels. A key's hash gives its slice, an entry there its
 * stretch, and the outline's fences its place in that. The reads of each step are planned together.
 * Each of the two searches has one of these, and so chooses the slices afresh (R4). Not
 * thread-safe.
 */
final class LevelSearch {

  /** The keys {@code from} to {@code to} of a list, which are all of this level's shard. */
  record Question(Ranks ranks, OldLevel level, int[] keys, int from, int to) {}

  /** The matches {@code from} to {@code to}, which are from one level and in its order. */
  private record Group(Ranks ranks, LevelOutline.Reader outline, int from, int to) {}

  private interface MatchVisitor {
    void visit(Group group, int stretch, int key);
  }

  private final Lookup lookup;
  private final int shards;
  private final Ranges ranges = new Ranges();

  /** Pairs of a slice and a key. */
  private final Pairs bySlice = new Pairs();

  /** Pairs of a stretch and a key. */
  private final Pairs matches = new Pairs();

  private final List<Group> groups = new ArrayList<>();

  LevelSearch(Lookup lookup, int shards) {
    this.lookup = lookup;
    this.shards = shards;
  }

  /** Clears the lookup. */
  void search(List<Question> questions, OpenBlock strings, long[] hashes, Lookup.Outcome outcome) {
    probe(questions, hashes);
    forEachMatch((group, stretch, _) -> group.outline.wantStretch(stretch, ranges));
    lookup.fetch(ranges);
    forEachMatch(
        (group, stretch, key) -> group.outline.wantFence(stretch, placeOf(hashes[key]), ranges));
    lookup.fetch(ranges);
    List<Cell> cells = new ArrayList<>(matches.count());
    forEachMatch(
        (group, stretch, key) -> {
          cells.add(group.outline.cellOf(stretch, placeOf(hashes[key])));
          lookup.stored.want(group.ranks, cells.getLast(), hashes[key], ranges);
        });
    lookup.fetch(ranges);
    var next = cells.iterator();
    forEachMatch(
        (group, _, key) ->
            outcome.accept(key, lookup.codeIn(group.ranks, next.next(), strings, hashes, key)));
  }

  private long placeOf(long hash) {
    return KeyedHash.placeInRange(hash, shards);
  }

  private void probe(List<Question> questions, long[] hashes) {
    lookup.clear();
    matches.clear();
    groups.clear();
    List<Lookup.Probe> probes = new ArrayList<>();
    int[] ends = new int[questions.size()];
    for (int i = 0; i < ends.length; i++) {
      addProbes(questions.get(i), hashes, probes);
      ends[i] = probes.size();
    }
    List<Lookup.Probe> ready = lookup.prepare(probes);
    for (int i = 0, next = 0; i < ends.length; i++) {
      int before = matches.count();
      for (; next < ends[i]; next++) {
        lookup.addMatches(ready.get(next), matches);
      }
      matches.sortFrom(before);
      Question question = questions.get(i);
      groups.add(
          new Group(
              question.ranks, question.level.outline().new Reader(), before, matches.count()));
    }
  }

  /** Adds a probe of each slice that has any of the keys. */
  private void addProbes(Question question, long[] hashes, List<Lookup.Probe> probes) {
    Slicing slicing = question.level.slicing(shards);
    bySlice.clear();
    for (int i = question.from; i < question.to; i++) {
      int key = question.keys[i];
      bySlice.add(Pairs.of(slicing.sliceOf(hashes[key]), key));
    }
    bySlice.sortFrom(0);
    Pairs wanted = lookup.wanted;
    for (int next = 0; next < bySlice.count(); ) {
      int slice = (int) Pairs.first(bySlice.get(next));
      int first = wanted.count();
      for (; next < bySlice.count() && Pairs.first(bySlice.get(next)) == slice; next++) {
        int key = Pairs.second(bySlice.get(next));
        wanted.add(Pairs.of(slicing.fingerprintOf(hashes[key]), key));
      }
      wanted.sortFrom(first);
      probes.add(
          new Lookup.Probe(question.ranks, question.level.slice(slice), first, wanted.count()));
    }
  }

  private void forEachMatch(MatchVisitor visitor) {
    for (Group group : groups) {
      for (int i = group.from; i < group.to; i++) {
        long match = matches.get(i);
        // Strings of one stretch that share a fingerprint have equal entries.
        if (i == group.from || match != matches.get(i - 1)) {
          visitor.visit(group, (int) Pairs.first(match), Pairs.second(match));
        }
      }
    }
  }
}
