package dev.permacode.spark.plan;

import java.util.Set;
import java.util.function.Supplier;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.SubqueryExpression;
import org.apache.spark.sql.catalyst.expressions.UserDefinedExpression;
import org.apache.spark.sql.catalyst.expressions.objects.StaticInvoke;
import org.apache.spark.sql.catalyst.plans.logical.CTERelationRef;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.rules.Rule;

/**
 * Finds where a query makes one set of several, for a check that may refuse it. A new bitmap of
 * codes gets the tag of the dictionary that the check names.
 */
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

  /** Judges the calls of one plan. */
  public interface Check {
    /** Refuses the call, or gives the tag of its codes' dictionary, as far as that is known. */
    long dictionaryOf(Call call);
  }

  private final Supplier<Check> checks;

  public MergedSets(Supplier<Check> checks) {
    this.checks = checks;
  }

  static boolean isOurs(Expression cells) {
    return cells instanceof UserDefinedExpression function && OURS.contains(function.name());
  }

  static boolean listsCodes(Expression cells) {
    return cells instanceof UserDefinedExpression function
        && function.name().equals("permacode_codes");
  }

  static boolean splits(Expression cells) {
    return cells instanceof UserDefinedExpression function
        && function.name().equals("permacode_split");
  }

  private static boolean isSparksOwn(Expression cells) {
    return SPARKS.contains(
        cells instanceof StaticInvoke call ? call.functionName() : cells.prettyName());
  }

  @Override
  public LogicalPlan apply(LogicalPlan plan) {
    return plan.exists(MergedSets::hasCall)
        ? checked(IcebergScan.withScansPlanned(plan), new Tracer(), checks.get())
        : plan;
  }

  private static boolean hasCall(LogicalPlan node) {
    return Catalyst.<Expression>list(node, "expressions").stream()
        .anyMatch(cells -> cells.exists(it -> isOurs(it) || isSparksOwn(it) || isLeftToUs(it)));
  }

  /** Spark runs this rule on each subquery by itself, where no table of an outer WITH shows. */
  private static boolean isLeftToUs(Expression cells) {
    return cells instanceof SubqueryExpression subquery
        && subquery.plan().exists(MergedSets::hasCall)
        && readsWithTable(subquery.plan());
  }

  private static boolean readsWithTable(LogicalPlan plan) {
    return plan.exists(
        node ->
            node instanceof CTERelationRef
                || Catalyst.<LogicalPlan>list(node, "subqueries").stream()
                    .anyMatch(MergedSets::readsWithTable));
  }

  private static LogicalPlan checked(LogicalPlan plan, Tracer tracer, Check check) {
    tracer.noteTablesOf(plan);
    return plan.mapExpressions(cells -> checked(plan, cells, tracer, check))
        .mapChildren(child -> checked(child, tracer, check));
  }

  private static Expression checked(
      LogicalPlan plan, Expression cells, Tracer tracer, Check check) {
    Expression own = cells;
    if (isOurs(cells) || isSparksOwn(cells)) {
      long tag = check.dictionaryOf(new Call(tracer.ofSets(plan, cells), isSparksOwn(cells)));
      own = cells instanceof SetAggregate aggregate ? aggregate.ofDictionary(tag) : cells;
    } else if (cells instanceof SubqueryExpression subquery && isLeftToUs(subquery)) {
      own = subquery.withNewPlan(checked(subquery.plan(), tracer, check));
    }
    return own.mapChildren(argument -> checked(plan, argument, tracer, check));
  }
}
