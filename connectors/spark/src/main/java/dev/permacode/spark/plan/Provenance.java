package dev.permacode.spark.plan;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.spark.sql.catalyst.expressions.Alias;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.CaseWhen;
import org.apache.spark.sql.catalyst.expressions.Cast;
import org.apache.spark.sql.catalyst.expressions.Coalesce;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.If;
import org.apache.spark.sql.catalyst.plans.QueryPlan;
import org.apache.spark.sql.catalyst.plans.logical.Union;
import org.apache.spark.sql.execution.FileSourceScanExec;
import org.apache.spark.sql.execution.UnionExec;
import org.apache.spark.sql.execution.adaptive.AdaptiveSparkPlanExec;
import org.apache.spark.sql.execution.adaptive.QueryStageExec;
import org.apache.spark.sql.execution.columnar.InMemoryTableScanExec;
import org.apache.spark.sql.execution.exchange.ReusedExchangeExec;
import org.apache.spark.sql.types.BooleanType;

/**
 * Where a column's cells come from, as far back as a plan shows that they are passed on unchanged.
 * Spark itself gives a union the metadata of its first part, and a folder that of one file.
 */
public final class Provenance {
  /** A column that is read from files. */
  public record Scan(FileSourceScanExec operator, Attribute column) {}

  private final List<Attribute> columns = new ArrayList<>();
  private final List<Scan> scans = new ArrayList<>();

  /** {@code cells} is an expression over {@code input}, which names the plan's columns. */
  Provenance(QueryPlan<?> plan, List<Attribute> input, Expression cells) {
    for (Attribute column : passedOnBy(cells)) {
      trace(plan, Catalyst.indexOf(input, column));
    }
  }

  /** Every column that the cells have been in, the nearest first. */
  public List<Attribute> columns() {
    return columns;
  }

  /** Only a plan that is being run has any. */
  public List<Scan> scans() {
    return scans;
  }

  private void trace(QueryPlan<?> plan, int position) {
    Attribute column = Catalyst.output(plan).get(position);
    columns.add(column);
    List<QueryPlan<?>> children = Catalyst.list(plan, "children");
    if (plan instanceof Union || plan instanceof UnionExec) {
      children.forEach(child -> trace(child, position));
    } else if (plan instanceof FileSourceScanExec scan) {
      scans.add(new Scan(scan, column));
    } else if (plan instanceof InMemoryTableScanExec cache) {
      int cached = Catalyst.indexOf(Catalyst.output(cache.relation()), column);
      trace(cache.relation().cachedPlan(), cached);
    } else if (plan instanceof StashedExec stashed && position < stashed.kept.size()) {
      trace(stashed.stash.source(), stashed.kept.get(position));
    } else if (children.isEmpty()) {
      hiddenIn(plan).ifPresent(inner -> trace(inner, position));
    } else {
      for (Attribute source : sourcesOf(column, plan)) {
        for (QueryPlan<?> child : children) {
          int inChild = Catalyst.indexOf(Catalyst.output(child), source);
          if (inChild >= 0) {
            trace(child, inChild);
          }
        }
      }
    }
  }

  /** Some leaves stand for a whole plan, whose columns they have in the same positions. */
  private static Optional<QueryPlan<?>> hiddenIn(QueryPlan<?> leaf) {
    if (leaf instanceof AdaptiveSparkPlanExec adaptive) {
      return Optional.of(adaptive.executedPlan());
    } else if (leaf instanceof QueryStageExec stage) {
      return Optional.of(stage.plan());
    } else if (leaf instanceof ReusedExchangeExec reused) {
      return Optional.of(reused.child());
    }
    return Optional.empty();
  }

  private static Set<Attribute> sourcesOf(Attribute column, QueryPlan<?> plan) {
    for (Expression expression : Catalyst.<Expression>list(plan, "expressions")) {
      if (expression instanceof Alias alias && alias.exprId().equals(column.exprId())) {
        return passedOnBy(alias.child());
      }
    }
    return Set.of(column);
  }

  private static Set<Attribute> passedOnBy(Expression expression) {
    Set<Attribute> sources = new LinkedHashSet<>();
    if (expression instanceof Attribute column) {
      sources.add(column);
    } else if (expression instanceof Cast
        || expression instanceof Coalesce
        || expression instanceof If
        || expression instanceof CaseWhen) {
      Catalyst.<Expression>list(expression, "children").stream()
          .filter(child -> !(child.dataType() instanceof BooleanType))
          .forEach(child -> sources.addAll(passedOnBy(child)));
    }
    return sources;
  }
}
