package dev.permacode.spark;

import dev.permacode.client.LoadResult;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.util.LongAccumulator;

/** A committed load, with the rows that it read, which Spark has cached. */
public final class LoadedFrame {
  private final Dataset<Row> frame;
  private final LoadResult result;
  private final JavaRDD<byte[]> cached;
  private final LongAccumulator lookedUp;

  LoadedFrame(
      Dataset<Row> frame, LoadResult result, JavaRDD<byte[]> cached, LongAccumulator lookedUp) {
    this.frame = frame;
    this.result = result;
    this.cached = cached;
    this.lookedUp = lookedUp;
  }

  /** The input, with one more column for the codes. */
  public Dataset<Row> frame() {
    return frame;
  }

  public LoadResult result() {
    return result;
  }

  /** How many rows so far could not use codes that an executor kept, and took the slower way. */
  public long rowsLookedUp() {
    return lookedUp.sum();
  }

  /**
   * Frees the cached rows now, and not when the frame is garbage. Using it after that reads the
   * input again.
   */
  public void unpersist() {
    cached.unpersist(true);
  }
}
