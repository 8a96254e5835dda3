package dev.permacode.spark;

import dev.permacode.client.Snapshot;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;

/** One version of a dictionary, for DataFrames. The frames that it returns are lazy. */
public final class SparkSnapshot {
  private final Target target;
  private final Snapshot snapshot;

  SparkSnapshot(Target target, Snapshot snapshot) {
    this.target = target;
    this.snapshot = snapshot;
  }

  public long version() {
    return snapshot.version();
  }

  /** The highest code. */
  public long size() {
    return snapshot.size();
  }

  /** Adds the column {@code C_code}. A value that is not in this version fails the job. */
  public Dataset<Row> encode(Dataset<Row> frame, String column) {
    return encode(frame, column, Encoding.OnMiss.FAIL);
  }

  /** Like {@link #encode}, but a value that is not in this version gets null. */
  public Dataset<Row> find(Dataset<Row> frame, String column) {
    return encode(frame, column, Encoding.OnMiss.NULL);
  }

  private Dataset<Row> encode(Dataset<Row> frame, String column, Encoding.OnMiss onMiss) {
    return Source.ofValues(frame, column, target).add(new Encoding(target, version(), onMiss));
  }

  /** Adds the column {@code C_value}. A code that is not in this version fails the job. */
  public Dataset<Row> decode(Dataset<Row> frame, String column) {
    return Source.ofCodes(frame, column, target).add(new Decoding(target, version()));
  }
}
