package dev.permacode.spark.plan;

import static org.apache.spark.sql.functions.col;
import static org.apache.spark.sql.functions.lit;
import static org.apache.spark.sql.functions.stack;

import java.util.List;
import java.util.UUID;
import org.apache.spark.sql.Column;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.catalyst.expressions.Cast;
import org.apache.spark.sql.catalyst.expressions.CreateNamedStruct;
import org.apache.spark.sql.catalyst.expressions.EvalMode;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.StringTrimRight;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.DecimalType;
import scala.Option;

/** Makes frames that have a column from an {@link Addition}, and are otherwise like any other. */
public final class DataFrames {
  private DataFrames() {}

  /**
   * The frame, with what the addition makes of an expression over its columns.
   *
   * <p>The lookup goes in {@code stack(1, ...)}, which gives one row for each. The optimizer would
   * copy a bare expression into filters, joins and aggregates, where it can't be batched. It leaves
   * a generator in a node of its own, and moves filters and choices of columns past that.
   */
  public static Dataset<Row> add(
      Dataset<Row> frame, Expression from, Addition addition, String name) {
    String generated = unusedName();
    return withLookup(frame, new Lookup(from, addition), generated)
        .select(col("*"), col(generated).as(name, addition.metadata()))
        .drop(generated);
  }

  /** Like {@link #add}, but the new column takes the place and the name of an old one. */
  public static Dataset<Row> replace(
      Dataset<Row> frame, int position, Expression from, Addition addition) {
    String generated = unusedName();
    Dataset<Row> wider = withLookup(frame, new Lookup(from, addition), generated);
    Column[] columns =
        Catalyst.output(plan(wider)).stream()
            .limit(frame.schema().size())
            .map(Catalyst::column)
            .toArray(Column[]::new);
    columns[position] = col(generated).as(frame.columns()[position], addition.metadata());
    return wider.select(columns);
  }

  private static String unusedName() {
    return "permacode_" + UUID.randomUUID().toString().replace("-", "");
  }

  private static Dataset<Row> withLookup(Dataset<Row> frame, Lookup lookup, String name) {
    Planner.join(frame.sparkSession());
    return frame.select(col("*"), stack(lit(1), Catalyst.column(lookup)).as(name));
  }

  /**
   * The same frame, but for as long as the rows are cached it is made from them: they have all of
   * its columns but the last, which the addition gives.
   *
   * @param rowHashes the sum of all of their {@link Window#rowHashes}
   */
  public static Dataset<Row> stashed(
      Dataset<Row> frame, Query read, Rows rows, Addition addition, long rowHashes) {
    Stash stash = new Stash(rows, read.provenances(), addition, rowHashes);
    return Catalyst.frame(frame, new Stashed(stash, plan(frame)));
  }

  /** The frame's column at a position, whatever its name. */
  public static Expression column(Dataset<Row> frame, int position) {
    return Catalyst.output(plan(frame)).get(position);
  }

  /** Codes with the values beside them, for an addition that calls {@link Window#valuesOfPairs}. */
  public static Expression pair(Expression codes, Expression values) {
    return Catalyst.make(
        CreateNamedStruct.class,
        Catalyst.seq(
            List.of(
                Literal.create("code", DataTypes.StringType),
                codes,
                Literal.create("value", DataTypes.StringType),
                values)));
  }

  /** A frame of the column at a position alone. */
  public static Dataset<Row> only(Dataset<Row> frame, int position) {
    return frame.select(Catalyst.column(column(frame, position)));
  }

  /** Of the column at a position, as far as it shows before the frame is run. */
  public static Provenance provenance(Dataset<Row> frame, int position) {
    return new Tracer().ofColumn(plan(frame), position);
  }

  /** For numbers, whose text depends on no time zone. In this mode a decimal's has no exponent. */
  public static Expression cast(Expression number, DataType type) {
    if (number.dataType().equals(type)) {
      return number;
    }
    Expression cast = new Cast(number, type, Option.apply("UTC"), EvalMode.ANSI());
    // With zeros after a point, a large one would look like a float that may have lost digits.
    return number.dataType() instanceof DecimalType decimal && decimal.scale() > 0
        ? withoutTrailing(".", withoutTrailing("0", cast))
        : cast;
  }

  private static Expression withoutTrailing(String character, Expression text) {
    return new StringTrimRight(text, Option.apply(Literal.create(character, text.dataType())));
  }

  static LogicalPlan plan(Dataset<Row> frame) {
    return frame.queryExecution().commandExecuted();
  }
}
