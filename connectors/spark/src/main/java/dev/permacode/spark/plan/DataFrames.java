package dev.permacode.spark.plan;

import static org.apache.spark.sql.functions.col;
import static org.apache.spark.sql.functions.lit;
import static org.apache.spark.sql.functions.stack;

import java.util.UUID;
import org.apache.spark.sql.Column;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.catalyst.expressions.Cast;
import org.apache.spark.sql.catalyst.expressions.EvalMode;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.Metadata;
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
      Dataset<Row> frame, Expression from, Addition addition, String name, Metadata metadata) {
    Planner.join(frame.sparkSession());
    String generated = "permacode_" + UUID.randomUUID().toString().replace("-", "");
    Column lookup = Catalyst.column(new Lookup(from, addition));
    return frame
        .select(col("*"), stack(lit(1), lookup).as(generated))
        .select(col("*"), col(generated).as(name, metadata))
        .drop(generated);
  }

  /**
   * The same frame, but for as long as the rows are cached it is made from them: they have all of
   * its columns but the last, which the addition gives.
   */
  public static Dataset<Row> stashed(Dataset<Row> frame, Rows rows, Addition addition) {
    Stash stash = new Stash(rows, addition, frame.schema().size());
    return Catalyst.frame(frame, new Stashed(stash, plan(frame)));
  }

  /** The frame's column at a position, whatever its name. */
  public static Expression column(Dataset<Row> frame, int position) {
    return Catalyst.output(plan(frame)).get(position);
  }

  /** A frame of the column at a position alone. */
  public static Dataset<Row> only(Dataset<Row> frame, int position) {
    return frame.select(Catalyst.column(column(frame, position)));
  }

  /** Of an expression over the frame's columns, as far as it shows before the frame is run. */
  public static Provenance provenance(Dataset<Row> frame, Expression cells) {
    return new Provenance(plan(frame), Catalyst.output(plan(frame)), cells);
  }

  /** For numbers, whose text depends on no time zone. In this mode a decimal's has no exponent. */
  public static Expression cast(Expression number, DataType type) {
    return number.dataType().equals(type)
        ? number
        : new Cast(number, type, Option.apply("UTC"), EvalMode.ANSI());
  }

  static LogicalPlan plan(Dataset<Row> frame) {
    return frame.queryExecution().commandExecuted();
  }
}
