package dev.permacode.spark.plan;

import java.io.Serializable;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.BoundReference;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.StringType;

/** A plan's rows as {@linkplain Batch batches}, and which of their columns matters. */
public final class Rows {
  /** What a task makes of one partition. */
  public interface Task<R> extends Serializable {
    R run(int partition, Window window);
  }

  final Expression[] bound;
  private final JavaRDD<byte[]> batches;
  private final List<DataType> types;
  private final int column;

  /**
   * The plan's columns, which {@code input} names, and after them the one that matters, unless it
   * is among them.
   */
  Rows(SparkPlan plan, List<Attribute> input, Expression matters) {
    List<Expression> columns = new ArrayList<>(input);
    boolean computed = !(matters instanceof Attribute);
    if (computed) {
      columns.add(matters);
    }
    Expression[] bound = columns.stream().map(each -> bind(each, input)).toArray(Expression[]::new);
    this.bound = bound;
    this.batches =
        plan.execute()
            .toJavaRDD()
            .mapPartitionsWithIndex(
                (partition, rows) -> pack(partition, rows, bound, computed), false);
    this.types = columns.stream().map(Expression::dataType).toList();
    this.column = computed ? input.size() : Catalyst.indexOf(input, (Attribute) matters);
  }

  private static Expression bind(Expression expression, List<Attribute> input) {
    return expression instanceof Attribute column
        ? new BoundReference(Catalyst.indexOf(input, column), column.dataType(), true)
        : expression.mapChildren(child -> bind(child, input));
  }

  private static Batcher pack(
      int partition, Iterator<InternalRow> rows, Expression[] columns, boolean computed) {
    UnsafeProjection projection = Catalyst.projection(List.of(columns));
    projection.initialize(partition);
    Function<InternalRow, UnsafeRow> toUnsafe =
        row -> !computed && row instanceof UnsafeRow unsafe ? unsafe : projection.apply(row);
    return new Batcher(rows, toUnsafe);
  }

  public JavaRDD<byte[]> batches() {
    return batches;
  }

  /** One result for each partition. */
  public <R> JavaRDD<R> map(Task<R> task) {
    return flatMap((partition, window) -> List.of(task.run(partition, window)).iterator());
  }

  /** Each row's columns at these positions, and then its new cell. */
  RDD<InternalRow> append(IntStream kept, Addition addition) {
    List<Expression> output = new ArrayList<>();
    kept.forEach(index -> output.add(new BoundReference(index, types.get(index), true)));
    output.add(new BoundReference(types.size(), addition.type(), true));
    Task<Iterator<InternalRow>> task =
        (partition, window) ->
            new Appender(window, addition.start(partition), Catalyst.projection(output));
    return flatMap(task).rdd();
  }

  private <R> JavaRDD<R> flatMap(Task<Iterator<R>> task) {
    // Copies, so that the task doesn't hold this object and its RDD.
    int width = types.size();
    int ordinal = column;
    boolean isText = types.get(column) instanceof StringType;
    return batches.mapPartitionsWithIndex(
        (partition, packed) -> task.run(partition, new Window(packed, width, ordinal, isText)),
        false);
  }
}
