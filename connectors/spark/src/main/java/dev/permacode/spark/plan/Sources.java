package dev.permacode.spark.plan;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.Alias;
import org.apache.spark.sql.catalyst.expressions.ArraysZip;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.CreateNamedStruct;
import org.apache.spark.sql.catalyst.expressions.ExplodeBase;
import org.apache.spark.sql.catalyst.expressions.ExprId;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.GetArrayStructFields;
import org.apache.spark.sql.catalyst.expressions.GetStructField;
import org.apache.spark.sql.catalyst.expressions.InheritAnalysisRules;
import org.apache.spark.sql.catalyst.expressions.Inline;
import org.apache.spark.sql.catalyst.expressions.LambdaFunction;
import org.apache.spark.sql.catalyst.expressions.NamedExpression;
import org.apache.spark.sql.catalyst.expressions.NamedLambdaVariable;
import org.apache.spark.sql.catalyst.expressions.Stack;
import org.apache.spark.sql.catalyst.expressions.aggregate.AggregateExpression;
import org.apache.spark.sql.catalyst.expressions.aggregate.PivotFirst;
import org.apache.spark.sql.catalyst.plans.QueryPlan;
import org.apache.spark.sql.catalyst.plans.logical.Expand;
import org.apache.spark.sql.execution.ExpandExec;
import org.apache.spark.sql.types.ArrayType;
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
          "ArrayUnion",
          "ArrayIntersect",
          "ArrayAppend",
          "ArrayPrepend",
          "ArrayInsert",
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
          "ArraySort",
          "ArrayFilter",
          "ArrayCompact",
          "ArrayExcept",
          "ArrayRemove",
          "ArrayRepeat",
          "SortArray",
          "Shuffle",
          "Slice",
          "Flatten",
          "Explode",
          "PosExplode",
          "AssertNotNull",
          "KnownNotNull",
          "KnownNullable",
          "KnownNotContainsNull",
          "TryEval",
          "CheckOverflowInTableInsert");

  /** These pass on the cells of arrays, but make new text of text. */
  private static final Set<String> OF_ARRAYS = Set.of("Concat", "Reverse");

  /**
   * Cells of an expression. Arrays are seen through.
   *
   * @param fields where they are in its structs, the outermost first
   */
  record Cells(Expression of, List<Integer> fields) {
    Cells in(Expression other) {
      return new Cells(other, fields);
    }

    Cells inField(int field, Expression struct) {
      return new Cells(struct, Stream.concat(Stream.of(field), fields.stream()).toList());
    }
  }

  private Sources() {}

  /** Subqueries and columns. It may list columns that none of the node's children has. */
  static List<Cells> of(QueryPlan<?> plan, int position, List<Integer> fields) {
    List<Expression> expressions = Catalyst.list(plan, "expressions");
    return definitionsOf(plan, position, fields, expressions)
        .flatMap(Sources::passedOnBy)
        .flatMap(source -> Stream.concat(Stream.of(source), aggregatedIn(source, expressions)))
        .toList();
  }

  private static Stream<Cells> definitionsOf(
      QueryPlan<?> plan, int position, List<Integer> fields, List<Expression> expressions) {
    List<Attribute> output = Catalyst.output(plan);
    Attribute column = output.get(position);
    Cells cells = new Cells(column, fields);
    if (plan instanceof Expand || plan instanceof ExpandExec) {
      return Catalyst.list(plan, "projections").stream()
          .map(row -> Catalyst.<Expression>list(row).get(position))
          .map(cells::in);
    }
    for (Expression expression : expressions) {
      if (expression instanceof Alias alias && alias.exprId().equals(column.exprId())) {
        return Stream.of(cells.in(alias.child()));
      } else if (expression instanceof ExplodeBase && position == output.size() - 1) {
        return Stream.of(cells.in(expression));
      } else if (expression instanceof Inline inline) {
        int field = position - (output.size() - inline.elementSchema().size());
        if (field >= 0) {
          return Stream.of(cells.inField(field, inline.child()));
        }
      } else if (expression instanceof Stack stack) {
        int width = stack.elementSchema().size();
        int field = position - (output.size() - width);
        if (field >= 0) {
          List<Expression> arguments = Catalyst.list(stack, "children");
          return IntStream.iterate(1 + field, i -> i < arguments.size(), i -> i + width)
              .mapToObj(arguments::get)
              .map(cells::in);
        }
      }
    }
    return Stream.of(cells);
  }

  /** An aggregate runs in stages. Each but the first reads the buffers of the one before it. */
  private static Stream<Cells> aggregatedIn(Cells source, List<Expression> expressions) {
    for (Expression expression : expressions) {
      if (source.of instanceof Attribute column
          && expression instanceof AggregateExpression aggregate) {
        List<Attribute> buffers =
            Catalyst.list(aggregate.aggregateFunction(), "inputAggBufferAttributes");
        if (aggregate.resultId().equals(column.exprId())
            || Catalyst.indexOf(buffers, column) >= 0) {
          // The first has the cells. Another may have what they are ordered by.
          return Stream.concat(
              passedOnBy(source.in(aggregate)), buffers.stream().limit(1).map(source::in));
        }
      }
    }
    return Stream.empty();
  }

  private static Stream<Cells> passedOnBy(Cells cells) {
    Expression expression = cells.of;
    String name = expression.getClass().getSimpleName();
    if (expression instanceof Attribute
        || expression instanceof NamedLambdaVariable
        || name.equals("ScalarSubquery")) {
      return Stream.of(cells);
    } else if (expression instanceof PivotFirst pivot) {
      return passedOnBy(cells.in(pivot.valueColumn()));
    } else if (expression instanceof GetStructField field) {
      return passedOnBy(cells.inField(field.ordinal(), field.child()));
    } else if (expression instanceof GetArrayStructFields field) {
      return passedOnBy(cells.inField(field.ordinal(), field.child()));
    } else if (name.equals("ArrayTransform") || name.equals("ZipWith")) {
      return passedOnByLambda(cells);
    } else if ((expression instanceof CreateNamedStruct || expression instanceof ArraysZip)
        && !cells.fields.isEmpty()) {
      List<Integer> inner = cells.fields.subList(1, cells.fields.size());
      return Catalyst.<Expression>list(
              expression, expression instanceof ArraysZip ? "children" : "valExprs")
          .stream()
          .skip(cells.fields.get(0))
          .limit(1)
          .flatMap(value -> passedOnBy(new Cells(value, inner)));
    }
    Stream<Expression> arguments = Catalyst.<Expression>list(expression, "children").stream();
    // Functions such as nvl have one child: what they stand for.
    if (CARRIERS.contains(name)
        || expression instanceof Alias
        || expression instanceof InheritAnalysisRules) {
      return arguments.limit(1).map(cells::in).flatMap(Sources::passedOnBy);
    } else if (CHOICES.contains(name)
        || (OF_ARRAYS.contains(name) && expression.dataType() instanceof ArrayType)) {
      return arguments
          .filter(argument -> !(argument.dataType() instanceof BooleanType))
          .map(cells::in)
          .flatMap(Sources::passedOnBy);
    }
    return Stream.empty();
  }

  /** The arguments are arrays and then a lambda, whose first variables stand for their cells. */
  private static Stream<Cells> passedOnByLambda(Cells cells) {
    List<Expression> arguments = Catalyst.list(cells.of, "children");
    int arrays = arguments.size() - 1;
    if (!(arguments.get(arrays) instanceof LambdaFunction lambda)) {
      return Stream.empty();
    }
    List<ExprId> variables =
        Catalyst.<NamedExpression>list(lambda, "arguments").stream()
            .map(NamedExpression::exprId)
            .toList();
    return passedOnBy(cells.in(lambda.function()))
        .flatMap(
            source -> {
              int place =
                  source.of instanceof NamedLambdaVariable variable
                      ? variables.indexOf(variable.exprId())
                      : -1;
              if (place < 0) {
                return Stream.of(source);
              }
              return place < arrays ? passedOnBy(source.in(arguments.get(place))) : Stream.empty();
            });
  }
}
