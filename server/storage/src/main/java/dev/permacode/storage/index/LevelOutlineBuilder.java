package dev.permacode.storage.index;

import static dev.permacode.storage.index.Outline.FENCE_GAP;

import dev.permacode.core.strings.KeyedHash;
import dev.permacode.records.StoredLevel;
import dev.permacode.storage.index.Outline.Boundary;
import java.util.Optional;

/** Makes a {@link LevelOutline} from an earlier one, if there is any, and the segments after it. */
final class LevelOutlineBuilder implements SegmentSink {

  private final WordSpool fences;
  private final WordSpool stretches;
  private final long earlierSum;
  private long fingerprintSum;
  private long startOfStretch;
  private long rank;
  private long digest;

  LevelOutlineBuilder(IndexFileWriter scratch, Optional<LevelOutline> earlier) {
    this.fences = new WordSpool(scratch, earlier.map(it -> it.fences));
    this.stretches = new WordSpool(scratch, earlier.map(it -> it.stretches));
    this.earlierSum = earlier.map(it -> it.header.outlineSum()).orElse(0L);
    this.fingerprintSum = earlier.map(it -> it.header.fingerprintSum()).orElse(0L);
    Boundary start = earlier.map(LevelOutline::end).orElse(Boundary.START);
    this.startOfStretch = start.rank();
    this.rank = start.rank();
    this.digest = start.digest();
  }

  /** For between two segments. */
  Boundary reached() {
    return new Boundary(rank, digest);
  }

  /** The number of the stretch that the current segment is in. */
  int stretch() {
    return Math.toIntExact(stretches.words() / LevelOutline.WORDS_PER_STRETCH);
  }

  @Override
  public void beginSegment(int length) {
    if (rank > startOfStretch && rank - startOfStretch + length > FENCE_GAP) {
      closeStretch();
    }
  }

  private void closeStretch() {
    stretches.addLong(rank);
    stretches.addLong(digest);
    startOfStretch = rank;
  }

  @Override
  public void add(long[] hashes, int from, int to, int shards) {
    for (int i = from + Math.floorMod(-rank, FENCE_GAP); i < to; i += FENCE_GAP) {
      fences.add((int) KeyedHash.placeInRange(hashes[i], shards));
    }
    long added = 0;
    for (int i = from; i < to; i++) {
      added += KeyedHash.placeInRange(hashes[i], shards);
    }
    fingerprintSum += added;
    rank += to - from;
  }

  @Override
  public void endSegment(long shardDigest) {
    digest = shardDigest;
  }

  /** Ends the last stretch, and returns how many there are. */
  int endStretches() {
    closeStretch();
    return stretch();
  }

  /** Writes the outline, which the file has yet to finish. */
  LevelOutline write(int shard, long[] sliceSums, IndexFileWriter file) {
    long salt = file.newSalt();
    fences.writeTable(file, salt);
    stretches.writeTable(file, LevelOutline.saltOfStretches(salt));
    long sum = earlierSum + LevelOutline.sumOf(fences.sum(), stretches.sum());
    return new LevelOutline(
        new StoredLevel(shard, rank, digest, stretch(), salt, sum, fingerprintSum, sliceSums),
        file.file());
  }
}
