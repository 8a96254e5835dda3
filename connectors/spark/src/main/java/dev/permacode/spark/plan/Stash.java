package dev.permacode.spark.plan;

import java.io.Serializable;
import java.util.List;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.storage.StorageLevel;

/**
 * Rows in Spark's cache, which give a frame's result once the addition has made its last column.
 */
public final class Stash implements Serializable {
  private static final long serialVersionUID = 1L;

  /** Spark sends whole plans to executors, which have no use for these. */
  private final transient Rows rows;

  private final transient List<Provenance> provenances;
  private final transient Addition addition;
  private final int width;
  private final long rowHashes;

  Stash(Rows rows, List<Provenance> provenances, Addition addition, long rowHashes) {
    this.rowHashes = rowHashes;
    this.rows = rows;
    this.addition = addition;
    this.provenances = provenances;
    this.width = provenances.size() + 1;
  }

  /** It can't once it has been freed, or if the frame has gained a column such as a hidden one. */
  boolean canGive(int columns) {
    return columns == width && !isFreed();
  }

  boolean isFreed() {
    return rows.batches().getStorageLevel().equals(StorageLevel.NONE());
  }

  /** The sum of the rows' {@linkplain Batch#hashOf hashes}. */
  long rowHashes() {
    return rowHashes;
  }

  /** Makes a row like the cached ones from one that begins with the same columns. */
  Expression[] columns() {
    return rows.bound;
  }

  /** Of a cached column, as it was when the rows were read. */
  Provenance provenanceOf(int position) {
    return provenances.get(position);
  }

  /** The cached columns at these positions, and then the last. */
  RDD<InternalRow> read(List<Integer> kept) {
    return rows.append(kept.stream().mapToInt(Integer::intValue), addition);
  }

  @Override
  public String toString() {
    return "cached rows";
  }
}
