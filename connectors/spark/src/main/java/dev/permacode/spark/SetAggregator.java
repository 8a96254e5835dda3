package dev.permacode.spark;

import dev.permacode.sql.RunningSet;
import org.apache.spark.sql.Encoder;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.expressions.Aggregator;
import org.jspecify.annotations.Nullable;

/** Makes one bitmap of a column of codes, or of bitmaps. It passes over nulls. */
final class SetAggregator<Cell> extends Aggregator<Cell, RunningSet, byte[]> {
  private static final long serialVersionUID = 1L;

  private final boolean intersects;

  SetAggregator(boolean intersects) {
    this.intersects = intersects;
  }

  @Override
  public RunningSet zero() {
    return new RunningSet(intersects);
  }

  @Override
  public RunningSet reduce(RunningSet set, @Nullable Cell cell) {
    if (cell instanceof Long code) {
      set.addCode(code);
    } else if (cell != null) {
      set.addBitmap((byte[]) cell);
    }
    return set;
  }

  @Override
  public RunningSet merge(RunningSet set, RunningSet other) {
    set.merge(other);
    return set;
  }

  @Override
  public byte @Nullable [] finish(RunningSet set) {
    return set.toBitmap();
  }

  @Override
  public Encoder<RunningSet> bufferEncoder() {
    return Encoders.javaSerialization(RunningSet.class);
  }

  @Override
  public Encoder<byte[]> outputEncoder() {
    return Encoders.BINARY();
  }
}
