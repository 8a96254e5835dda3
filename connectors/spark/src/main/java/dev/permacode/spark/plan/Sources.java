package dev.permacode.spark.plan;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.Alias;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.ExplodeBase;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.InheritAnalysisRules;
import org.apache.spark.sql.catalyst.expressions.aggregate.AggregateExpression;
import org.apache.spark.sql.catalyst.plans.QueryPlan;
import org.apache.spark.sql.catalyst.plans.logical.Expand;
import org.apache.spark.sql.execution.ExpandExec;
import org.apache.spark.sql.types.BooleanType;

/**
 * Which of a node's inputs may give their cells, unchanged, to one of its columns. Expressions go
 * by the names of their classes, since not every Spark has them all.
 */
final class Sources {
  /** These give a cell of any argument that is not a condition. */
  private static final Set<String> CHOICES =
      Set.of(
          "Cast",
          "Coalesce",
          "If",
          "CaseWhen",
          "Greatest",
          "Least",
          "Lead",
          "Lag",
          "CreateArray",
          "With",
          "CommonExpressionDef");

  /** These give, or hold, cells of their first argument. */
  private static final Set<String> CARRIERS =
      Set.of(
          "AggregateExpression",
          "WindowExpression",
          "First",
          "Last",
          "AnyValue",
          "Min",
          "Max",
          "MinBy",
          "MaxBy",
          "Mode",
          "NthValue",
          "CollectList",
          "CollectSet",
          "GetArrayItem",
          "ElementAt",
          "ArrayMin",
          "ArrayMax",
          "ArrayDistinct",
          "SortArray",
          "Slice",
          "Flatten",
          "Explode",
          "PosExplode",
          "AssertNotNull",
          "KnownNotNull",
          "KnownNullable",
          "TryEval",
          "CheckOverflowInTableInsert");

  private Sources() {}

  /** It may list columns that none of the node's children has. */
  static List<Attribute> of(QueryPlan<?> plan, int position) {
    List<Expression> expressions = Catalyst.list(plan, "expressions");
    return definitionsOf(plan, position, expressions)
        .flatMap(Sources::passedOnBy)
        .flatMap(column -> Stream.concat(Stream.of(column), aggregatedIn(column, expressions)))
        .toList();
  }

  private static Stream<Expression> definitionsOf(
      QueryPlan<?> plan, int position, List<Expression> expressions) {
    if (plan instanceof Expand || plan instanceof ExpandExec) {
      return Catalyst.list(plan, "projections").stream()
          .map(row -> Catalyst.<Expression>list(row).get(position));
    }
    List<Attribute> output = Catalyst.output(plan);
    Attribute column = output.get(position);
    for (Expression expression : expressions) {
      if (expression instanceof Alias alias && alias.exprId().equals(column.exprId())) {
        return Stream.of(alias.child());
      } else if (expression instanceof ExplodeBase && position == output.size() - 1) {
        return Stream.of(expression);
      }
    }
    return Stream.of(column);
  }

  /** An aggregate runs in stages. Each but the first reads the buffers of the one before it. */
  private static Stream<Attribute> aggregatedIn(Attribute column, List<Expression> expressions) {
    for (Expression expression : expressions) {
      if (expression instanceof AggregateExpression aggregate) {
        List<Attribute> buffers =
            Catalyst.list(aggregate.aggregateFunction(), "inputAggBufferAttributes");
        if (aggregate.resultId().equals(column.exprId())
            || Catalyst.indexOf(buffers, column) >= 0) {
          return Stream.concat(passedOnBy(aggregate), buffers.stream());
        }
      }
    }
    return Stream.empty();
  }

  private static Stream<Attribute> passedOnBy(Expression expression) {
    if (expression instanceof Attribute column) {
      return Stream.of(column);
    }
    String name = expression.getClass().getSimpleName();
    Stream<Expression> arguments = Catalyst.<Expression>list(expression, "children").stream();
    // Functions such as nvl have one child: what they stand for.
    if (CARRIERS.contains(name)
        || expression instanceof Alias
        || expression instanceof InheritAnalysisRules) {
      return arguments.limit(1).flatMap(Sources::passedOnBy);
    } else if (CHOICES.contains(name)) {
      return arguments
          .filter(argument -> !(argument.dataType() instanceof BooleanType))
          .flatMap(Sources::passedOnBy);
    }
    return Stream.empty();
  }
}
