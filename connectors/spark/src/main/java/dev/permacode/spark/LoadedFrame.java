package dev.permacode.spark;

import dev.permacode.client.LoadResult;
import java.util.List;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.util.LongAccumulator;

/** A committed load, with the rows that it read, which Spark has cached. */
public final class LoadedFrame {
  private final Dataset<Row> frame;
  private final List<LoadResult> results;
  private final JavaRDD<byte[]> cached;
  private final LongAccumulator lookedUp;

  LoadedFrame(
      Dataset<Row> frame,
      List<LoadResult> results,
      JavaRDD<byte[]> cached,
      LongAccumulator lookedUp) {
    this.frame = frame;
    this.results = results;
    this.cached = cached;
    this.lookedUp = lookedUp;
  }

  /** The input, with a column of codes for each loaded one. */
  public Dataset<Row> frame() {
    return frame;
  }

  public LoadResult result() {
    return results.get(0);
  }

  /**
   * That of the first column, and then of each that was {@linkplain SparkDictionary#also added}.
   */
  public List<LoadResult> results() {
    return results;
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
