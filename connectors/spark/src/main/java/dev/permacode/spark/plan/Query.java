package dev.permacode.spark.plan;

import java.util.function.Supplier;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.execution.QueryExecution;
import org.apache.spark.sql.execution.SQLExecution;
import scala.Option;

/** Runs jobs over a frame's rows as one of Spark's own actions would. */
public final class Query {
  private final Dataset<Row> frame;
  private final QueryExecution execution;
  private final Expression matters;
  private Option<String> action;

  /** {@code matters} is an expression over the frame's columns. Listeners hear of the action. */
  public Query(Dataset<Row> frame, Expression matters, String action) {
    this(frame, matters, Option.apply(action));
  }

  private Query(Dataset<Row> frame, Expression matters, Option<String> action) {
    this.frame = frame;
    // A frame remembers its first execution, with the files that it listed and its shuffles.
    this.execution = Catalyst.frame(frame, DataFrames.plan(frame)).queryExecution();
    this.matters = matters;
    this.action = action;
  }

  /** The same query from its start, with none of this one's shuffles. */
  public Query anew() {
    return new Query(frame, matters, action);
  }

  /** Call it within {@link #run}, since it may run shuffles. */
  public Rows rows() {
    return new Rows(execution.executedPlan(), Catalyst.output(execution.analyzed()), matters);
  }

  /**
   * Runs a job with the session's settings and classes. Listeners and observations hear only of the
   * first, or they would count rows that are read again.
   */
  public <R> R run(Supplier<R> job) {
    Option<String> announced = action;
    action = Option.empty();
    return SQLExecution.withNewExecutionId(execution, announced, job::get);
  }
}
