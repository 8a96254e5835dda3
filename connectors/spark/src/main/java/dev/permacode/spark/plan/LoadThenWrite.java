package dev.permacode.spark.plan;

import java.util.List;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.AttributeSet;
import org.apache.spark.sql.catalyst.plans.logical.LeafNode;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Statistics;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.catalyst.trees.TreeNode;
import org.jspecify.annotations.Nullable;
import scala.collection.immutable.Seq;

/**
 * Stands for an {@link AssigningWrite} once Spark has checked it. It is a leaf, so the optimizer
 * moves no assignment, and planning or explaining it loads nothing.
 */
public final class LoadThenWrite extends LogicalPlan implements LeafNode, CaseClass {
  private static final long serialVersionUID = 1L;

  /** What its operator runs. Spark prints it in plans. */
  public record Work(SparkSession spark, AssigningWrite write, AssigningWrite.Loader loader) {
    @Override
    public String toString() {
      return write.command().nodeName();
    }
  }

  private final transient Work work;

  public LoadThenWrite(Work work) {
    this.work = work;
  }

  /** For plans on their way from the analyzer to the optimizer. */
  public static Rule<LogicalPlan> rule(SparkSession spark, AssigningWrite.Loader loader) {
    return new Wrapping(spark, loader);
  }

  private static final class Wrapping extends Rule<LogicalPlan> {
    private final SparkSession spark;
    private final AssigningWrite.Loader loader;

    Wrapping(SparkSession spark, AssigningWrite.Loader loader) {
      this.spark = spark;
      this.loader = loader;
    }

    @Override
    public LogicalPlan apply(LogicalPlan plan) {
      return AssigningWrite.in(plan)
          .<LogicalPlan>map(write -> new LoadThenWrite(new Work(spark, write, loader)))
          .orElse(plan);
    }
  }

  Work work() {
    return work;
  }

  @Override
  public Seq<LogicalPlan> children() {
    return Catalyst.seq(List.of());
  }

  @Override
  public Seq<Attribute> output() {
    return Catalyst.seq(Catalyst.output(work.write.command()));
  }

  @Override
  public AttributeSet producedAttributes() {
    return outputSet();
  }

  @Override
  public Statistics computeStats() {
    return work.write.command().stats();
  }

  /** For Scala 2.12. */
  @Override
  public LogicalPlan withNewChildrenInternal(scala.collection.IndexedSeq<LogicalPlan> children) {
    return this;
  }

  /** For Scala 2.13. javac sees no override, and so writes no bridge to this type. */
  public TreeNode<LogicalPlan> withNewChildrenInternal(
      scala.collection.immutable.IndexedSeq<LogicalPlan> children) {
    return this;
  }

  @Override
  public List<Object> parts() {
    return List.of(work);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return hasPartsOf(other);
  }

  @Override
  public int hashCode() {
    return parts().hashCode();
  }
}
