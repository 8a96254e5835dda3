package dev.permacode.spark.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.UserDefinedExpression;
import org.apache.spark.sql.catalyst.expressions.objects.StaticInvoke;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.rules.Rule;

/** Finds where a query makes one set of several, for a check that may refuse it. */
public final class MergedSets extends Rule<LogicalPlan> {
  private static final Set<String> OURS =
      Set.of(
          "permacode_bitmap_agg",
          "permacode_union_agg",
          "permacode_intersect_agg",
          "permacode_and",
          "permacode_or",
          "permacode_andnot");

  private static final Set<String> SPARKS =
      Set.of("bitmapCount", "bitmap_or_agg", "bitmap_and_agg");

  /** The arguments of one call. Spark's own functions take any bytes for an array of bits. */
  public record Call(Provenance sets, boolean isSparksOwn) {}

  private final Consumer<List<Call>> check;

  public MergedSets(Consumer<List<Call>> check) {
    this.check = check;
  }

  static boolean isOurs(Expression cells) {
    return cells instanceof UserDefinedExpression function && OURS.contains(function.name());
  }

  private static boolean isSparksOwn(Expression cells) {
    return SPARKS.contains(
        cells instanceof StaticInvoke call ? call.functionName() : cells.prettyName());
  }

  @Override
  public LogicalPlan apply(LogicalPlan plan) {
    List<Call> calls = new ArrayList<>();
    findIn(plan, new Tracer(), calls);
    check.accept(calls);
    return plan;
  }

  private static void findIn(LogicalPlan plan, Tracer tracer, List<Call> found) {
    Catalyst.<Expression>list(plan, "expressions").forEach(it -> findIn(plan, it, tracer, found));
    Catalyst.<LogicalPlan>list(plan, "children").forEach(child -> findIn(child, tracer, found));
  }

  private static void findIn(LogicalPlan plan, Expression cells, Tracer tracer, List<Call> found) {
    if (isOurs(cells) || isSparksOwn(cells)) {
      found.add(new Call(tracer.ofSets(plan, cells), isSparksOwn(cells)));
    }
    Catalyst.<Expression>list(cells, "children").forEach(it -> findIn(plan, it, tracer, found));
  }
}
