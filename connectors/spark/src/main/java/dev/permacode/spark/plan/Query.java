package dev.permacode.spark.plan;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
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
  private final int position;
  private final Expression matters;
  private Option<String> action;

  /**
   * {@code matters} is an expression over the column at the position. Listeners hear of the action.
   */
  public Query(Dataset<Row> frame, int position, Expression matters, String action) {
    this(frame, position, matters, Option.apply(action));
  }

  private Query(Dataset<Row> frame, int position, Expression matters, Option<String> action) {
    this.frame = frame;
    // A frame remembers its first execution, with the files that it listed and its shuffles.
    this.execution = Catalyst.frame(frame, DataFrames.plan(frame)).queryExecution();
    this.position = position;
    this.matters = matters;
    this.action = action;
  }

  /** The same query from its start, with none of this one's shuffles. */
  public Query anew() {
    return new Query(frame, position, matters, action);
  }

  /** Call it within {@link #run}, since it may run shuffles. */
  public Rows rows() {
    return new Rows(execution.executedPlan(), Catalyst.output(execution.analyzed()), matters);
  }

  /** Whatever the cells that matter may be made of. See {@link Tracer#suspectsOf}. */
  public Provenance suspects() {
    return new Tracer().suspectsOf(execution.optimizedPlan(), position);
  }

  /** Of each column, with its files listed now, since Spark lists a table's again. */
  List<Provenance> provenances() {
    Tracer tracer = new Tracer();
    List<Provenance> all =
        IntStream.range(0, frame.schema().size())
            .mapToObj(column -> tracer.ofColumn(execution.optimizedPlan(), column))
            .toList();
    all.forEach(column -> column.scans().forEach(scan -> scan.files().list()));
    return all;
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
