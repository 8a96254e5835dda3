package dev.permacode.spark.plan;

import dev.permacode.core.PermacodeException;
import java.util.List;
import java.util.Optional;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.CreateNamedStruct;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.Stack;
import org.apache.spark.sql.catalyst.expressions.Unevaluable;
import org.apache.spark.sql.catalyst.expressions.codegen.CodegenContext;
import org.apache.spark.sql.catalyst.expressions.codegen.ExprCode;
import org.apache.spark.sql.catalyst.plans.logical.Generate;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.trees.TreeNode;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.jspecify.annotations.Nullable;
import scala.collection.immutable.Seq;

/** The cell that an addition gives for another. Only {@link LookupExec} can work it out. */
public final class Lookup extends Expression implements CaseClass, Unevaluable {
  private static final long serialVersionUID = 1L;
  private static final Literal ONE_ROW = Literal.create(1, DataTypes.IntegerType);

  private final Expression child;
  private final Addition addition;

  public Lookup(Expression child, Addition addition) {
    this.child = child;
    this.addition = addition;
  }

  /** The one whose cells are a node's last column, if there is one. */
  static Optional<Lookup> in(LogicalPlan plan) {
    return plan instanceof Generate generate
            && generate.generator() instanceof Stack stack
            && Catalyst.list(stack, "children").size() == 2
            && Catalyst.list(stack, "children").get(0).equals(ONE_ROW)
            && Catalyst.list(stack, "children").get(1) instanceof Lookup lookup
        ? Optional.of(lookup)
        : Optional.empty();
  }

  /** What {@link #in} finds. */
  Expression asGenerator() {
    return Catalyst.make(Stack.class, Catalyst.seq(List.<Expression>of(ONE_ROW, this)));
  }

  Addition addition() {
    return addition;
  }

  Expression child() {
    return child;
  }

  /** The cells whose origin matters: of {@linkplain DataFrames#pair a pair}, the codes. */
  Expression traced() {
    return child instanceof CreateNamedStruct
        ? Catalyst.<Expression>list(child, "children").get(1)
        : child;
  }

  @Override
  public Seq<Expression> children() {
    return Catalyst.seq(List.of(child));
  }

  /** For Scala 2.12. */
  @Override
  public Expression withNewChildrenInternal(scala.collection.IndexedSeq<Expression> children) {
    return new Lookup(Catalyst.<Expression>list(children).get(0), addition);
  }

  /** For Scala 2.13. javac sees no override, and so writes no bridge to this type. */
  public TreeNode<Expression> withNewChildrenInternal(
      scala.collection.immutable.IndexedSeq<Expression> children) {
    return new Lookup(Catalyst.<Expression>list(children).get(0), addition);
  }

  @Override
  public DataType dataType() {
    return addition.type();
  }

  @Override
  public boolean nullable() {
    return true;
  }

  @Override
  public Object eval(InternalRow row) {
    throw notPlanned();
  }

  @Override
  public ExprCode doGenCode(CodegenContext context, ExprCode code) {
    throw notPlanned();
  }

  private static PermacodeException notPlanned() {
    return PermacodeException.invalid(
        "This lookup can't run here. It must be in a query, and not in VALUES or a command's own clause. A frame from another session needs its dictionary opened in this one too.");
  }

  @Override
  public String prettyName() {
    return "permacode";
  }

  @Override
  public List<Object> parts() {
    return List.of(child, addition);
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
