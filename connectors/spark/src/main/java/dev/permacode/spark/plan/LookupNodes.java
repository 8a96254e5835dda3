package dev.permacode.spark.plan;

import dev.permacode.core.PermacodeException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Alias;
import org.apache.spark.sql.catalyst.expressions.And;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.Cast;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.NamedExpression;
import org.apache.spark.sql.catalyst.expressions.Predicate;
import org.apache.spark.sql.catalyst.expressions.SubqueryExpression;
import org.apache.spark.sql.catalyst.expressions.aggregate.AggregateExpression;
import org.apache.spark.sql.catalyst.plans.logical.Aggregate;
import org.apache.spark.sql.catalyst.plans.logical.Command;
import org.apache.spark.sql.catalyst.plans.logical.Filter;
import org.apache.spark.sql.catalyst.plans.logical.Join;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.catalyst.plans.logical.Subquery;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.types.Metadata;
import scala.runtime.BoxedUnit;

/**
 * SQL may have a lookup in any expression. This gives each a node of its own, to run in batches.
 */
final class LookupNodes extends Rule<LogicalPlan> {
  @Override
  public LogicalPlan apply(LogicalPlan plan) {
    if (isCorrelated(plan)) {
      return belowItsAggregate(plan, this);
    }
    return extract(plan.mapChildren(this::apply).mapExpressions(this::inSubqueries));
  }

  private static boolean isCorrelated(LogicalPlan plan) {
    return plan instanceof Subquery subquery && subquery.correlated();
  }

  /**
   * Spark works out what a correlated subquery gives for no rows from the nodes down to its
   * aggregate, and 3.5 takes the cell of any other node for null. Those wait for the outer query.
   */
  private static LogicalPlan belowItsAggregate(LogicalPlan top, Rule<LogicalPlan> rule) {
    return top.mapChildren(
        child ->
            child instanceof Project || child instanceof Filter || child instanceof Aggregate
                ? belowItsAggregate(child, rule)
                : rule.apply(child));
  }

  /**
   * Spark 4 doesn't first optimise even an uncorrelated one, if it is in a correlated aggregate.
   */
  private Expression inSubqueries(Expression cells) {
    return cells instanceof SubqueryExpression subquery
        ? subquery.withNewPlan(apply(subquery.plan()))
        : cells.mapChildren(this::inSubqueries);
  }

  /**
   * For conditions alone, and sooner. Spark would copy one that decodes a join's key to the other
   * side, whose integers need not be codes.
   */
  static final class InConditions extends Rule<LogicalPlan> {
    @Override
    public LogicalPlan apply(LogicalPlan plan) {
      if (isCorrelated(plan)) {
        return belowItsAggregate(plan, this);
      }
      LogicalPlan node = plan.mapChildren(this::apply);
      return node instanceof Filter || node instanceof Join
          ? extract(node.mapExpressions(InConditions::folded))
          : node;
    }

    /** A constant's code can prune partitions. It has no mark, so it stays only in comparisons. */
    private static Expression folded(Expression cells) {
      if (cells instanceof Lookup lookup && lookup.child().foldable()) {
        Object constant = lookup.child().eval(InternalRow.empty());
        return lookup.addition().ofConstant(constant).<Expression>map(it -> it).orElse(lookup);
      }
      return cells instanceof Predicate || cells instanceof Cast
          ? cells.mapChildren(InConditions::folded)
          : cells;
    }
  }

  private static LogicalPlan extract(LogicalPlan plan) {
    if (plan instanceof Command || Lookup.in(plan).isPresent() || firstIn(plan).isEmpty()) {
      return plan;
    } else if (plan instanceof Filter filter && filter.condition() instanceof And both) {
      return inTurn(both, filter.child());
    }
    return plan instanceof Aggregate aggregate ? around(aggregate) : beneath(plan);
  }

  /** Conditions with no lookup come first, since a lookup may fail on the rows that they drop. */
  private static LogicalPlan inTurn(And conditions, LogicalPlan rows) {
    LogicalPlan kept = rows;
    for (boolean looksUp : List.of(false, true)) {
      for (Expression one : split(conditions).filter(it -> hasLookup(it) == looksUp).toList()) {
        kept = extract(new Filter(one, kept));
      }
    }
    return kept;
  }

  private static Stream<Expression> split(Expression condition) {
    return condition instanceof And both
        ? Stream.concat(split(both.left()), split(both.right()))
        : Stream.of(condition);
  }

  /** A lookup of a group's key or of its sum goes above the aggregate, and any other beneath. */
  private static LogicalPlan around(Aggregate aggregate) {
    List<Expression> keys = Catalyst.list(aggregate, "groupingExpressions");
    List<NamedExpression> ofGroups = new ArrayList<>();
    List<NamedExpression> columns = new ArrayList<>();
    for (Expression column : Catalyst.<Expression>list(aggregate, "aggregateExpressions")) {
      if (column instanceof Alias && hasLookup(column)) {
        columns.add((NamedExpression) column.mapChildren(it -> above(it, keys, ofGroups)));
      } else {
        ofGroups.add((NamedExpression) column);
        columns.add(((NamedExpression) column).toAttribute());
      }
    }
    LogicalPlan groups =
        Catalyst.make(
            Aggregate.class, Catalyst.seq(keys), Catalyst.seq(ofGroups), aggregate.child());
    return beneath(Catalyst.select(columns, beneath(groups)));
  }

  /** The expression over the aggregate's columns, to which this adds those that it needs. */
  private static Expression above(
      Expression cells, List<Expression> keys, List<NamedExpression> ofGroups) {
    if (cells instanceof AggregateExpression || keys.stream().anyMatch(cells::semanticEquals)) {
      ofGroups.add(named(cells));
      return ofGroups.get(ofGroups.size() - 1).toAttribute();
    }
    return cells.mapChildren(child -> above(child, keys, ofGroups));
  }

  /** Has the child whose columns a lookup reads give its cells as one more. */
  private static LogicalPlan beneath(LogicalPlan plan) {
    Lookup lookup = firstIn(plan).orElse(null);
    if (lookup == null) {
      return plan;
    }
    LogicalPlan source =
        Catalyst.<LogicalPlan>list(plan, "children").stream()
            .filter(child -> lookup.references().subsetOf(child.outputSet()))
            .findFirst()
            .orElse(null);
    if (source == null) {
      LogicalPlan moved = plan.mapExpressions(each -> intoSubquery(each, lookup));
      if (moved.equals(plan)) {
        throw PermacodeException.invalid(
            "A lookup can't read a lambda's variable, or both sides of a join's condition.");
      }
      return beneath(moved);
    }
    Attribute cells = named(lookup).toAttribute();
    LogicalPlan wider = Catalyst.generate(lookup.asGenerator(), cells, source);
    LogicalPlan rest =
        beneath(
            plan.mapExpressions(each -> declared(replace(each, lookup, cells), cells))
                .mapChildren(child -> child.equals(source) ? wider : child));
    return rest.outputSet().contains(cells) ? Catalyst.select(Catalyst.output(plan), rest) : rest;
  }

  /** A subquery lists the outer columns that it reads, and Spark drops the others. */
  private static Expression declared(Expression in, Attribute outer) {
    if (in instanceof SubqueryExpression subquery
        && Catalyst.<Expression>list(in, "children").stream()
            .anyMatch(it -> it.references().contains(outer))) {
      return Catalyst.withOuterColumn(subquery, outer);
    }
    return in.mapChildren(child -> declared(child, outer));
  }

  /** Spark has pulled a subquery's correlated conditions out of it, with their lookups. */
  private static Expression intoSubquery(Expression in, Lookup lookup) {
    if (in instanceof SubqueryExpression subquery
        && lookup.references().subsetOf(subquery.plan().outputSet())) {
      Attribute cells = named(lookup).toAttribute();
      LogicalPlan wider = Catalyst.generate(lookup.asGenerator(), cells, subquery.plan());
      return replace(subquery.withNewPlan(wider), lookup, cells);
    }
    return in.mapChildren(child -> intoSubquery(child, lookup));
  }

  private static Expression replace(Expression in, Lookup lookup, Attribute cells) {
    return in.equals(lookup) || (in instanceof Lookup && in.semanticEquals(lookup))
        ? cells
        : in.mapChildren(child -> replace(child, lookup, cells));
  }

  private static Alias named(Expression cells) {
    return Catalyst.alias(cells, "permacode", Metadata.empty());
  }

  private static Optional<Lookup> firstIn(LogicalPlan plan) {
    return Catalyst.<Expression>list(plan, "expressions").stream()
        .flatMap(LookupNodes::lookupsIn)
        .findFirst();
  }

  private static boolean hasLookup(Expression cells) {
    return lookupsIn(cells).findAny().isPresent();
  }

  /** Inner ones first. */
  private static Stream<Lookup> lookupsIn(Expression cells) {
    Stream.Builder<Lookup> found = Stream.builder();
    cells.foreachUp(
        part -> {
          if (part instanceof Lookup lookup) {
            found.add(lookup);
          }
          return BoxedUnit.UNIT;
        });
    return found.build();
  }
}
