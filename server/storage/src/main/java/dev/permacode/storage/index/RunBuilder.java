package dev.permacode.storage.index;

import dev.permacode.core.strings.KeyedHash;
import dev.permacode.records.StoredRun.Target;
import dev.permacode.storage.index.Outline.Boundary;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes runs from the fingerprints of a shard's segments, in the order of their ranks. A large
 * segment is sorted already, and streams into a run of its own. Small ones are sorted together.
 */
public final class RunBuilder implements SegmentSink {

  private static final int MOST_TO_SORT = 1 << 16;

  private final RunOutput output;
  private final int shard;
  private final long endRank;
  private final List<IndexRun> built = new ArrayList<>();
  private final Pairs entries = new Pairs();
  private Outline.Builder outline = new Outline.Builder();
  private @Nullable RunWriter streaming;
  private Boundary start;
  private int segments;
  private int segmentStart;
  private int count;
  private long sum;
  private boolean isPastEnd;

  public RunBuilder(RunOutput output, int shard, Boundary start) {
    this(output, shard, start, Long.MAX_VALUE);
  }

  /** It ignores the segments that begin at or after the end. */
  public RunBuilder(RunOutput output, int shard, Boundary start, long endRank) {
    this.endRank = endRank;
    this.output = output;
    this.shard = shard;
    this.start = start;
  }

  @Override
  public void beginSegment(int length) {
    isPastEnd = start.rank() + count >= endRank;
    if (isPastEnd) {
      return;
    } else if (count + (long) length > MOST_TO_SORT) {
      endRun();
    }
    if (length > MOST_TO_SORT) {
      streaming = new RunWriter(output, Target.SAME_PLACE, length, length);
    }
    segmentStart = count;
    segments++;
  }

  @Override
  public void add(long[] hashes, int from, int to, int shards) {
    for (int next = from, end; next < to && !isPastEnd; next = end) {
      int sinceFence = (count - segmentStart) % Outline.FENCE_GAP;
      if (sinceFence == 0 && count > segmentStart) {
        outline.addFence((int) KeyedHash.placeInRange(hashes[next], shards));
      }
      end = Math.min(to, next + Outline.FENCE_GAP - sinceFence);
      addEntries(hashes, next, end, shards);
      if (streaming != null) {
        streaming.drain(entries);
      }
    }
  }

  private void addEntries(long[] hashes, int from, int to, int shards) {
    int shift = entries.count() - from;
    long[] into = entries.extend(to - from);
    long added = 0;
    for (int i = from, rank = count; i < to; i++, rank++) {
      long entry = Pairs.of(KeyedHash.placeInRange(hashes[i], shards), rank);
      into[shift + i] = entry;
      added += Pairs.term(entry);
    }
    sum += added;
    count += to - from;
  }

  @Override
  public void endSegment(long shardDigest) {
    if (!isPastEnd) {
      outline.add(count - segmentStart, shardDigest);
    }
  }

  /** Adds a whole segment, by its {@link DraftRun}. */
  public void addSegment(IndexRun draft, long shardDigest) {
    endRun();
    IndexRun run = RunScan.adopt(draft, start, shardDigest, output);
    built.add(run);
    start = new Boundary(run.endRank(), run.digest());
  }

  private void endRun() {
    if (count == 0) {
      return;
    }
    RunWriter writer =
        streaming != null
            ? streaming
            : new RunWriter(output, segments == 1 ? Target.SAME_PLACE : Target.RANK, count, count);
    writer.drain(entries);
    IndexRun run = writer.finish(shard, start, outline, sum);
    built.add(run);
    start = new Boundary(run.endRank(), run.digest());
    outline = new Outline.Builder();
    streaming = null;
    segments = 0;
    count = 0;
    sum = 0;
  }

  public List<IndexRun> finish() {
    endRun();
    return built;
  }
}
