package dev.permacode.spark.plan;

import java.util.function.Consumer;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Subquery;
import org.apache.spark.sql.catalyst.rules.Rule;

/** Tells of each query that is planned. It changes no plan. */
public final class Results extends Rule<LogicalPlan> {
  private final Consumer<Result> listener;

  public Results(Consumer<Result> listener) {
    this.listener = listener;
  }

  @Override
  public LogicalPlan apply(LogicalPlan plan) {
    if (!(plan instanceof Subquery)) {
      listener.accept(new Result(plan));
    }
    return plan;
  }
}
