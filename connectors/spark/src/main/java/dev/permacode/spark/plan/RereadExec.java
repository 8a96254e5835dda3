package dev.permacode.spark.plan;

import dev.permacode.core.PermacodeException;
import java.util.Iterator;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;
import org.apache.spark.sql.execution.SparkPlan;
import scala.collection.immutable.Seq;

/**
 * Runs the plan that filled a stash again, for columns that the stash lacks, and fails unless it
 * gives the same rows. It may divide them otherwise, so a first job adds up all of the partitions.
 */
public final class RereadExec extends Operator {
  private static final long serialVersionUID = 1L;

  private final Stash stash;
  private final SparkPlan child;

  public RereadExec(scala.collection.Seq<Attribute> output, Stash stash, SparkPlan child) {
    super(output);
    this.stash = stash;
    this.child = child;
  }

  @Override
  public RDD<InternalRow> doExecute() {
    JavaRDD<InternalRow> rows = child.execute().toJavaRDD();
    Expression[] cached = stash.columns();
    long[] sums =
        rows
            .mapPartitions(some -> List.of(new Hashing(some, cached, sum -> {}).total()).iterator())
            .collect()
            .stream()
            .mapToLong(Long::longValue)
            .toArray();
    require(LongStream.of(sums).sum() == stash.rowHashes());
    return rows.<InternalRow>mapPartitionsWithIndex(
            (partition, some) -> new Hashing(some, cached, sum -> require(sum == sums[partition])),
            false)
        .rdd();
  }

  private static void require(boolean isSame) {
    if (!isSame) {
      throw PermacodeException.invalid(
          "The query names a column that the loaded frame lacks, such as _metadata, so its input was"
              + " read again, and gave other rows than were loaded. Select that column before the"
              + " load.");
    }
  }

  /** Passes rows on, and adds up the hashes that they would have in the stash. */
  private static final class Hashing implements Iterator<InternalRow> {
    private final Iterator<InternalRow> rows;
    private final UnsafeProjection asCached;
    private final LongConsumer atEnd;
    private long sum;

    Hashing(Iterator<InternalRow> rows, Expression[] cached, LongConsumer atEnd) {
      this.atEnd = atEnd;
      this.rows = rows;
      this.asCached = Catalyst.projection(List.of(cached));
    }

    @Override
    public boolean hasNext() {
      if (rows.hasNext()) {
        return true;
      }
      atEnd.accept(sum);
      return false;
    }

    @Override
    public InternalRow next() {
      InternalRow row = rows.next();
      sum += Batch.hashOf(asCached.apply(row));
      return row;
    }

    long total() {
      forEachRemaining(row -> {});
      return sum;
    }
  }

  @Override
  public String nodeName() {
    return "PermacodeReadAgain";
  }

  @Override
  public Seq<SparkPlan> children() {
    return Catalyst.seq(List.of(child));
  }

  @Override
  SparkPlan withChildren(List<SparkPlan> children) {
    return new RereadExec(output(), stash, children.get(0));
  }

  @Override
  public List<Object> parts() {
    return List.of(output(), stash, child);
  }
}
