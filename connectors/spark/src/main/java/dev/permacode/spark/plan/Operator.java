package dev.permacode.spark.plan;

import java.util.List;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.AttributeSet;
import org.apache.spark.sql.catalyst.trees.TreeNode;
import org.apache.spark.sql.execution.SparkPlan;
import org.jspecify.annotations.Nullable;
import scala.collection.immutable.Seq;

/** What the connector's physical operators share. */
public abstract class Operator extends SparkPlan implements CaseClass {
  private static final long serialVersionUID = 1L;

  final List<Attribute> columns;

  Operator(scala.collection.Seq<Attribute> output) {
    this.columns = Catalyst.list(output);
  }

  abstract SparkPlan withChildren(List<SparkPlan> children);

  @Override
  public final Seq<Attribute> output() {
    return Catalyst.seq(columns);
  }

  @Override
  public final AttributeSet producedAttributes() {
    return outputSet();
  }

  /** For Scala 2.12. */
  @Override
  public final SparkPlan withNewChildrenInternal(scala.collection.IndexedSeq<SparkPlan> children) {
    return withChildren(Catalyst.list(children));
  }

  /** For Scala 2.13. javac sees no override, and so writes no bridge to this type. */
  public final TreeNode<SparkPlan> withNewChildrenInternal(
      scala.collection.immutable.IndexedSeq<SparkPlan> children) {
    return withChildren(Catalyst.list(children));
  }

  @Override
  public final boolean equals(@Nullable Object other) {
    return hasPartsOf(other);
  }

  @Override
  public final int hashCode() {
    return parts().hashCode();
  }
}
