package dev.permacode.storage;

import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.storage.cache.Priority;
import dev.permacode.storage.index.DamagedRun;
import dev.permacode.storage.index.IndexFileWriter;
import dev.permacode.storage.index.IndexRun;
import dev.permacode.storage.index.LevelBuilder;
import dev.permacode.storage.index.OldLevel;
import dev.permacode.storage.index.Outline.Boundary;
import dev.permacode.storage.index.SegmentSink;
import dev.permacode.storage.index.Slicing;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;

/**
 * Replaces a shard's level and young runs by the next level, while searches go on with them.
 *
 * <ol>
 *   <li>It reads the young strings against the chain's digests, since young runs lack the further
 *       bits of their hashes. The first fold, and one that doubles the slices, read all strings.
 *   <li>It writes each slice, from those and the old one, and reads it back.
 *   <li>It writes the outline. Until that has its name, a restart deletes all that the fold wrote,
 *       and from then on all that it replaces.
 * </ol>
 */
final class Fold {

  private static final System.Logger LOG = System.getLogger(Fold.class.getName());

  private final PackHoldings holdings;
  private final DictionarySpec spec;
  private final Indexes indexes;
  private final ShardHolding shard;
  private final LongConsumer pace;
  private final Boundary end;
  private final Slicing slicing;

  /** The level whose slices it extends. */
  private final Optional<OldLevel> earlier;

  private final List<IndexRun> written = new ArrayList<>();

  private Fold(PackHoldings holdings, ShardHolding shard, FoldPolicy policy, LongConsumer pace) {
    this.holdings = holdings;
    this.spec = holdings.spec();
    this.indexes = holdings.indexes();
    this.shard = shard;
    this.pace = pace;
    IndexParts replaced = shard.index.beginFold();
    this.end = replaced.end();
    this.slicing = new Slicing(spec.shards(), policy.bitsFor(end.rank()));
    this.earlier =
        replaced.level().filter(it -> it.isWhole() && it.slicing(spec.shards()).equals(slicing));
  }

  /**
   * Returns false if it gave up, because the shard has lost what it was folding. The index's files
   * must be kept open for it.
   *
   * @param atOnce how many folds share the heap
   */
  static boolean run(
      PackHoldings holdings, ShardHolding shard, FoldPolicy policy, int atOnce, LongConsumer pace) {
    Fold fold = new Fold(holdings, shard, policy, pace);
    try {
      Optional<OldLevel> level = fold.build(atOnce);
      level.ifPresent(fold::publish);
      return level.isPresent();
    } finally {
      shard.index.endFold();
      // They are deleted unless the shard has taken their level.
      fold.indexes.publish(fold.written);
    }
  }

  private Optional<OldLevel> build(int atOnce) {
    long fresh = end.rank() - earlier.map(it -> it.end().rank()).orElse(0L);
    long sliceEntries = end.rank() / slicing.slices();
    if (fresh == 0) {
      return Optional.empty();
    }
    try (IndexFileWriter scratch = newFile(fresh + end.rank())) {
      log("Folding", fresh + " strings to read");
      int batch = indexes.batchFor(sliceEntries, atOnce);
      LevelBuilder builder = new LevelBuilder(scratch, shard.shard(), earlier, slicing, end, batch);
      while (!builder.reached().equals(end)) {
        if (!isWanted() || !holdings.readingChain(shard::chain, it -> readLink(it, builder))) {
          return Optional.empty();
        }
      }
      builder.endInput();
      for (int number = 0; number < slicing.slices(); number++) {
        if (!isWanted()) {
          return Optional.empty();
        }
        extendSlice(builder, number, sliceEntries);
      }
      try (IndexFileWriter file = newFile(0)) {
        return Optional.of(new OldLevel(builder.finish(file)).with(written));
      }
    }
  }

  /** A bad slice of the earlier level is built again, and the fold goes on from there. */
  private void extendSlice(LevelBuilder builder, int number, long entries) {
    List<IndexRun> old = earlier.map(level -> level.slice(number)).stream().toList();
    try {
      writeSlice(builder, number, old, entries);
    } catch (DamagedRun e) {
      if (old.stream().noneMatch(e::concerns)) {
        throw e;
      }
      indexes.drop(e);
      indexes.lostSlices.rebuild(shard);
      IndexRun rebuilt =
          shard.index.runs().stream()
              .filter(run -> run.sliceNumber() == number && earlier.orElseThrow().matches(run))
              .findAny()
              .orElseThrow(() -> e);
      writeSlice(builder, number, List.of(rebuilt), entries);
    }
  }

  private void writeSlice(LevelBuilder builder, int number, List<IndexRun> old, long entries) {
    try (IndexFileWriter file = newFile(entries)) {
      IndexRun slice = builder.writeSlice(number, old, file, pace);
      file.finish(List.of(slice));
      written.add(slice);
    }
  }

  private IndexFileWriter newFile(long entries) {
    return indexes.newFile(entries * Indexes.BYTES_PER_ENTRY, Priority.UPKEEP);
  }

  private boolean isWanted() {
    return shard.index.isFoldingTo(end) && indexes.isInUse(shard);
  }

  /**
   * Gives the builder the rest of one link, and returns whether the chain had any. It takes the
   * chain afresh for each, so that it keeps no file open for long that an erasure has replaced.
   */
  private boolean readLink(Chain chain, LevelBuilder builder) {
    Ranks ranks = new Ranks(chain);
    Boundary start = builder.reached();
    if (start.rank() >= end.rank()
        || ranks.count() < end.rank()
        || !SlabCheck.passesThrough(spec, ranks, start)) {
      return false;
    }
    Ranks.Place place = ranks.placeOf(start.rank());
    long stringBytes = Math.ceilDiv(place.link().liveBytes(), place.link().count());
    SlabCheck.readFrom(spec, place, start, new Paced(builder, pace, stringBytes));
    indexes.requireRoom(end.rank() * Indexes.BYTES_PER_ENTRY);
    return true;
  }

  private record Paced(SegmentSink sink, LongConsumer pace, long stringBytes)
      implements SegmentSink {
    @Override
    public void beginSegment(int length) {
      sink.beginSegment(length);
    }

    @Override
    public void add(long[] hashes, int from, int to, int shards) {
      pace.accept(stringBytes * (to - from));
      sink.add(hashes, from, to, shards);
    }

    @Override
    public void endSegment(long shardDigest) {
      sink.endSegment(shardDigest);
    }
  }

  private void publish(OldLevel level) {
    indexes.publish(level);
    indexes.writeSpareOutline(shard);
    log("Folded", "%d strings in %d slices".formatted(end.rank(), slicing.slices()));
  }

  private void log(String stage, String figures) {
    LOG.log(
        Level.INFO,
        "{0} the index of shard {1} of ''{2}'': {3}.",
        stage,
        String.valueOf(shard.shard()),
        spec.name(),
        figures);
  }
}
