package dev.permacode.spark.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.MonotonicallyIncreasingID;
import org.apache.spark.sql.catalyst.expressions.NamedExpression;
import org.apache.spark.sql.catalyst.plans.logical.Filter;
import org.apache.spark.sql.catalyst.plans.logical.GlobalLimit;
import org.apache.spark.sql.catalyst.plans.logical.LocalLimit;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Offset;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.catalyst.plans.logical.Sort;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.types.Metadata;

/**
 * Makes a limit or an offset take the first rows of a sorted frame that has had a column added.
 *
 * <p>Spark does that only if the sort is right beneath the limit, where it can move it past filters
 * and projections but not past the connector's nodes. Any other limit takes the rows that reach it
 * first. So this numbers the rows where they leave those nodes, and sorts by that beneath the
 * limit.
 */
final class TopRows extends Rule<LogicalPlan> {
  @Override
  public LogicalPlan apply(LogicalPlan plan) {
    boolean limitsAll = plan instanceof GlobalLimit || plan instanceof Offset;
    return plan.mapChildren(
        child -> {
          if (limitsAll && child instanceof LocalLimit limit) {
            return limit.mapChildren(rows -> inOrder(apply(rows), Optional.of(limit.limitExpr())));
          }
          return plan instanceof Offset ? inOrder(apply(child), Optional.empty()) : apply(child);
        });
  }

  private static LogicalPlan inOrder(LogicalPlan rows, Optional<Expression> wanted) {
    return numbered(rows, wanted)
        .map(all -> Catalyst.select(Catalyst.output(rows), Catalyst.sort(last(all), all)))
        .orElse(rows);
  }

  /**
   * The plan with a last column that rises with the rows' order, if a node of ours hides that.
   *
   * @param wanted how many of each partition's rows can matter, if that is known
   */
  private static Optional<LogicalPlan> numbered(LogicalPlan plan, Optional<Expression> wanted) {
    if (plan instanceof Project project) {
      List<NamedExpression> columns = Catalyst.list(project, "projectList");
      return numbered(project.child(), wanted).map(child -> select(columns, last(child), child));
    } else if (plan instanceof Filter filter) {
      return numbered(filter.child(), Optional.empty())
          .map(child -> filter.mapChildren(old -> child));
    } else if (isOurs(plan) && isSorted(plan)) {
      NamedExpression place =
          Catalyst.alias(new MonotonicallyIncreasingID(), "permacode_place", Metadata.empty());
      LogicalPlan rows = wanted.<LogicalPlan>map(most -> new LocalLimit(most, plan)).orElse(plan);
      return Optional.of(select(Catalyst.output(plan), place, rows));
    }
    return Optional.empty();
  }

  private static boolean isOurs(LogicalPlan plan) {
    return plan instanceof Stashed || Lookup.in(plan).isPresent();
  }

  private static boolean isSorted(LogicalPlan plan) {
    if (plan instanceof Project || plan instanceof Filter || isOurs(plan)) {
      return isSorted(Catalyst.<LogicalPlan>list(plan, "children").get(0));
    }
    return plan instanceof Sort sort && sort.global();
  }

  private static LogicalPlan select(
      List<? extends NamedExpression> columns, NamedExpression added, LogicalPlan child) {
    List<NamedExpression> all = new ArrayList<>(columns);
    all.add(added);
    return Catalyst.select(all, child);
  }

  private static Attribute last(LogicalPlan plan) {
    List<Attribute> columns = Catalyst.output(plan);
    return columns.get(columns.size() - 1);
  }
}
