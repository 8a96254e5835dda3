package dev.permacode.spark.plan;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.ExprId;
import org.apache.spark.sql.catalyst.plans.QueryPlan;
import org.apache.spark.sql.execution.LogicalRDD;
import org.apache.spark.sql.execution.RDDScanExec;
import org.jspecify.annotations.Nullable;

/**
 * A column of a frame that is made of the RDD with this id, and so has no plan: a checkpoint, or
 * the batch that {@code foreachBatch} is given.
 *
 * @param isSaved whether a checkpoint made it. A batch or a frame of the user's own RDD is not.
 * @param ids its own, and then those that it has elsewhere in the plan. A self-join gives one side
 *     new ones.
 */
public record Checkpoint(int rdd, boolean isSaved, Attribute column, List<ExprId> ids) {
  /** The column at this position of a leaf of the whole plan, if that is such a frame. */
  static Optional<Checkpoint> at(QueryPlan<?> leaf, int position, QueryPlan<?> whole) {
    RDD<?> rows = rowsOf(leaf);
    if (rows == null) {
      return Optional.empty();
    }
    // The side that kept its ids may be cached or optimized away, but the user's frame has it.
    List<ExprId> ids =
        Stream.concat(Stream.of(leaf, whole), Result.frameOfThisThread().stream())
            .flatMap(Checkpoint::leavesOf)
            .filter(each -> rows.equals(rowsOf(each)))
            .map(each -> Catalyst.output(each).get(position).exprId())
            .distinct()
            .toList();
    boolean isSaved = rows.checkpointData().isDefined();
    return Optional.of(
        new Checkpoint(rows.id(), isSaved, Catalyst.output(leaf).get(position), ids));
  }

  private static Stream<QueryPlan<?>> leavesOf(QueryPlan<?> plan) {
    return Stream.concat(
            Stream.of(plan), Catalyst.<QueryPlan<?>>list(plan, "subqueriesAll").stream())
        .flatMap(each -> Catalyst.<QueryPlan<?>>list(each, "collectLeaves").stream());
  }

  private static @Nullable RDD<?> rowsOf(QueryPlan<?> leaf) {
    return leaf instanceof LogicalRDD logical
        ? logical.rdd()
        : leaf instanceof RDDScanExec scan ? scan.rdd() : null;
  }
}
