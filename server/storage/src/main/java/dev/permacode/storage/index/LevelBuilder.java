package dev.permacode.storage.index;

import dev.permacode.storage.index.Outline.Boundary;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;

/**
 * Makes an {@link OldLevel} from an earlier one with the same slicing, if there is any, and the
 * segments after it. Its steps are: hear the segments, {@link #endInput}, write each slice, and
 * write the outline.
 */
public final class LevelBuilder implements SegmentSink {

  private final int shard;
  private final Boundary end;
  private final LevelOutlineBuilder outline;
  private final SliceSorter sorter;
  private final long[] sliceSums;
  private boolean isPastEnd;
  private int stretches;
  private long entries;

  /** It takes segments up to the end, and ignores any more. */
  public LevelBuilder(
      IndexFileWriter scratch,
      int shard,
      Optional<OldLevel> earlier,
      Slicing slicing,
      Boundary end,
      int batch) {
    this.shard = shard;
    this.end = end;
    this.outline = new LevelOutlineBuilder(scratch, earlier.map(OldLevel::outline));
    this.sorter = new SliceSorter(scratch, shard, slicing, end, batch);
    this.sliceSums = new long[slicing.slices()];
  }

  /** The end of the last segment that it took. */
  public Boundary reached() {
    return outline.reached();
  }

  @Override
  public void beginSegment(int length) {
    isPastEnd = reached().rank() >= end.rank();
    if (!isPastEnd) {
      outline.beginSegment(length);
    }
  }

  @Override
  public void add(long[] hashes, int from, int to, int shards) {
    if (!isPastEnd) {
      outline.add(hashes, from, to, shards);
      sorter.add(hashes, from, to, outline.stretch());
    }
  }

  @Override
  public void endSegment(long shardDigest) {
    if (!isPastEnd) {
      outline.endSegment(shardDigest);
    }
  }

  public void endInput() {
    stretches = outline.endStretches();
    sorter.endInput();
  }

  /**
   * The output has yet to finish it.
   *
   * @param old the earlier level's slice, if there is such a level
   */
  public IndexRun writeSlice(int number, List<IndexRun> old, RunOutput output, LongConsumer pace) {
    IndexRun slice = sorter.merge(number, old, stretches, output, pace);
    sliceSums[number] = slice.header.sum();
    entries += slice.count();
    return slice;
  }

  /** Writes and finishes the outline's file, after which a restart would use the level. */
  public LevelOutline finish(IndexFileWriter file) {
    LevelOutline written = outline.write(shard, sliceSums, file);
    file.finishOutline(written, () -> requireSound(written));
    return written;
  }

  /**
   * A slice's sum is made from its entries, so it can't show that one has the wrong slice or
   * stretch. The outline's own sums do (R4).
   */
  private void requireSound(LevelOutline written) {
    written.check();
    if (entries != written.header.count()
        || sorter.tally() != written.valueSum() + written.header.fingerprintSum()) {
      throw written.file().damaged("does not match its slices");
    }
  }
}
