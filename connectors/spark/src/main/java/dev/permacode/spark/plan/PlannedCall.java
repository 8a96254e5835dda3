package dev.permacode.spark.plan;

import dev.permacode.core.PermacodeException;
import java.util.List;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.Unevaluable;
import org.apache.spark.sql.catalyst.expressions.codegen.CodegenContext;
import org.apache.spark.sql.catalyst.expressions.codegen.ExprCode;
import org.apache.spark.sql.catalyst.trees.TreeNode;
import org.jspecify.annotations.Nullable;
import scala.collection.immutable.Seq;

/** A call of one argument that is never worked out row by row. A rule gives it a node instead. */
public abstract class PlannedCall extends Expression implements CaseClass, Unevaluable {
  private static final long serialVersionUID = 1L;

  private final Expression child;

  PlannedCall(Expression child) {
    this.child = child;
  }

  abstract PlannedCall over(Expression newChild);

  /** For when no rule has found it. */
  abstract PermacodeException notPlanned();

  final Expression child() {
    return child;
  }

  @Override
  public final Seq<Expression> children() {
    return Catalyst.seq(List.of(child));
  }

  /** For Scala 2.12. */
  @Override
  public final Expression withNewChildrenInternal(
      scala.collection.IndexedSeq<Expression> children) {
    return over(Catalyst.<Expression>list(children).get(0));
  }

  /** For Scala 2.13. javac sees no override, and so writes no bridge to this type. */
  public final TreeNode<Expression> withNewChildrenInternal(
      scala.collection.immutable.IndexedSeq<Expression> children) {
    return over(Catalyst.<Expression>list(children).get(0));
  }

  @Override
  public final boolean nullable() {
    return true;
  }

  @Override
  public final Object eval(InternalRow row) {
    throw notPlanned();
  }

  @Override
  public final ExprCode doGenCode(CodegenContext context, ExprCode code) {
    throw notPlanned();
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
