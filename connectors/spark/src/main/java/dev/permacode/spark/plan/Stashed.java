package dev.permacode.spark.plan;

import java.util.List;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.AttributeSet;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.UnaryNode;
import org.apache.spark.sql.catalyst.trees.TreeNode;
import org.jspecify.annotations.Nullable;
import scala.collection.immutable.Seq;

/**
 * Says that its child's rows are at hand. The child stays, so that Spark knows what the frame is
 * read from, and the optimizer moves no filter or choice of columns past a node that it doesn't
 * know.
 */
public final class Stashed extends LogicalPlan implements UnaryNode, CaseClass {
  private static final long serialVersionUID = 1L;

  private final Stash stash;
  private final LogicalPlan child;

  public Stashed(Stash stash, LogicalPlan child) {
    this.stash = stash;
    this.child = child;
  }

  boolean isAtHand() {
    return stash.canGive(output().size());
  }

  Stash stash() {
    return stash;
  }

  @Override
  public LogicalPlan child() {
    return child;
  }

  @Override
  public Seq<LogicalPlan> children() {
    return Catalyst.seq(List.of(child));
  }

  @Override
  public Seq<Attribute> output() {
    return Catalyst.seq(Catalyst.output(child));
  }

  @Override
  public AttributeSet references() {
    return child.outputSet();
  }

  @Override
  public LogicalPlan withNewChildInternal(LogicalPlan newChild) {
    return new Stashed(stash, newChild);
  }

  /** For Scala 2.12. */
  @Override
  public LogicalPlan withNewChildrenInternal(scala.collection.IndexedSeq<LogicalPlan> children) {
    return withNewChildInternal(Catalyst.<LogicalPlan>list(children).get(0));
  }

  /** For Scala 2.13. javac sees no override, and so writes no bridge to this type. */
  public TreeNode<LogicalPlan> withNewChildrenInternal(
      scala.collection.immutable.IndexedSeq<LogicalPlan> children) {
    return withNewChildInternal(Catalyst.<LogicalPlan>list(children).get(0));
  }

  @Override
  public List<Object> parts() {
    return List.of(stash, child);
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
