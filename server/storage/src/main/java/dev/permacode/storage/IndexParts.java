package dev.permacode.storage;

import dev.permacode.storage.index.IndexRun;
import dev.permacode.storage.index.LevelOutline;
import dev.permacode.storage.index.OldLevel;
import dev.permacode.storage.index.Outline.Boundary;
import dev.permacode.storage.index.RunScan;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A shard's index at one moment. A large shard has a level for its first ranks. The <em>young</em>
 * runs follow it, or the shard's start, with no gap.
 */
record IndexParts(Optional<OldLevel> level, List<IndexRun> young) {

  static final IndexParts NONE = new IndexParts(Optional.empty(), List.of());

  /** The level's slices, and then the young runs. */
  List<IndexRun> runs() {
    return level
        .map(it -> Stream.concat(it.slices().stream(), young.stream()).toList())
        .orElse(young);
  }

  Boundary endOfLevel() {
    return level.map(OldLevel::end).orElse(Boundary.START);
  }

  Boundary end() {
    return young.isEmpty()
        ? endOfLevel()
        : new Boundary(young.getLast().endRank(), young.getLast().digest());
  }

  long youngStrings() {
    return end().rank() - endOfLevel().rank();
  }

  boolean lacksASlice() {
    return level.isPresent() && !level.get().isWhole();
  }

  boolean lacksASpareOutline() {
    return level.filter(OldLevel::lacksASpareOutline).isPresent();
  }

  /** The last end of a stretch at or before a rank, or else the shard's start. */
  Boundary boundaryUpTo(long rank) {
    if (rank < endOfLevel().rank()) {
      return level.orElseThrow().outline().new Reader().boundaryUpTo(rank);
    }
    for (IndexRun run : young) {
      if (run.endRank() > rank) {
        return run.outline(IndexRun.Copy.FIRST).boundaryUpTo(run, rank);
      }
    }
    return end();
  }

  /** Less those runs, and the young ones that follow any of them. */
  IndexParts without(Predicate<IndexRun> lost) {
    return new IndexParts(
        level.map(it -> it.without(lost)), young.stream().takeWhile(lost.negate()).toList());
  }

  IndexParts followedBy(IndexRun run) {
    return new IndexParts(level, Stream.concat(young.stream(), Stream.of(run)).toList());
  }

  /** The young runs that start at or after a rank. */
  List<IndexRun> youngFrom(long rank) {
    return young.stream().filter(run -> run.firstRank() >= rank).toList();
  }

  /** With this level in place of all that it covers, and of runs that then have no place. */
  IndexParts foldedInto(OldLevel next) {
    List<IndexRun> later = youngFrom(next.end().rank());
    boolean follow = !later.isEmpty() && later.getFirst().parentDigest() == next.end().digest();
    return new IndexParts(Optional.of(next), follow ? later : List.of());
  }

  /** Reads all of it against its sums. */
  void check() {
    level.ifPresent(it -> it.outlines().forEach(LevelOutline::check));
    runs().forEach(RunScan::check);
  }
}
