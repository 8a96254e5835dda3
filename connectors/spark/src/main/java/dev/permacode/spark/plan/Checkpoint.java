package dev.permacode.spark.plan;

import java.util.List;
import java.util.stream.Stream;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.plans.QueryPlan;
import org.apache.spark.sql.execution.LogicalRDD;
import org.apache.spark.sql.execution.RDDScanExec;
import org.jspecify.annotations.Nullable;

/**
 * A column of a frame that is made of the RDD with this id, and so has no plan: a checkpoint, or
 * the batch that {@code foreachBatch} is given.
 */
public record Checkpoint(int rdd, Attribute column) {
  /**
   * The column at this position of a leaf, if that is such a frame, under each id that it has in
   * the whole plan. A self-join gives one side new ones.
   */
  static List<Checkpoint> at(QueryPlan<?> leaf, int position, QueryPlan<?> whole) {
    RDD<?> rows = rowsOf(leaf);
    if (rows == null) {
      return List.of();
    }
    return Stream.concat(
            Stream.of(leaf), Catalyst.<QueryPlan<?>>list(whole, "collectLeaves").stream())
        .filter(each -> rows.equals(rowsOf(each)))
        .map(each -> new Checkpoint(rows.id(), Catalyst.output(each).get(position)))
        .distinct()
        .toList();
  }

  private static @Nullable RDD<?> rowsOf(QueryPlan<?> leaf) {
    return leaf instanceof LogicalRDD logical
        ? logical.rdd()
        : leaf instanceof RDDScanExec scan ? scan.rdd() : null;
  }
}
