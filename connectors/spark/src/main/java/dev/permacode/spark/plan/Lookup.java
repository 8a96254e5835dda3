package dev.permacode.spark.plan;

import dev.permacode.core.PermacodeException;
import java.util.List;
import java.util.Optional;
import org.apache.spark.sql.catalyst.expressions.CreateNamedStruct;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.Stack;
import org.apache.spark.sql.catalyst.plans.logical.Generate;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;

/** The cell that an addition gives for another. Only {@link LookupExec} can work it out. */
public final class Lookup extends PlannedCall {
  private static final long serialVersionUID = 1L;
  private static final Literal ONE_ROW = Literal.create(1, DataTypes.IntegerType);

  private final Addition addition;

  public Lookup(Expression child, Addition addition) {
    super(child);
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

  /** The cells whose origin matters: of {@linkplain DataFrames#pair a pair}, the codes. */
  Expression traced() {
    return child() instanceof CreateNamedStruct
        ? Catalyst.<Expression>list(child(), "children").get(1)
        : child();
  }

  @Override
  Lookup over(Expression newChild) {
    return new Lookup(newChild, addition);
  }

  @Override
  public DataType dataType() {
    return addition.type();
  }

  @Override
  PermacodeException notPlanned() {
    return PermacodeException.invalid(
        "This lookup can't run here. It must be in a query, and not in VALUES or a command's own clause. A frame from another session needs its dictionary opened in this one too.");
  }

  @Override
  public String prettyName() {
    return "permacode";
  }

  @Override
  public List<Object> parts() {
    return List.of(child(), addition);
  }
}
