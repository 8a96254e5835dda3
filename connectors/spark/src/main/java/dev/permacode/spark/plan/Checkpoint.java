package dev.permacode.spark.plan;

import java.util.Optional;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.plans.QueryPlan;
import org.apache.spark.sql.execution.LogicalRDD;
import org.apache.spark.sql.execution.RDDScanExec;

/**
 * A column of a frame that is made of the RDD with this id, and so has no plan: a checkpoint, or
 * the batch that {@code foreachBatch} is given.
 */
public record Checkpoint(int rdd, Attribute column) {
  static Optional<Checkpoint> at(QueryPlan<?> leaf, Attribute column) {
    RDD<?> rows =
        leaf instanceof LogicalRDD logical
            ? logical.rdd()
            : leaf instanceof RDDScanExec scan ? scan.rdd() : null;
    return Optional.ofNullable(rows).map(it -> new Checkpoint(it.id(), column));
  }
}
