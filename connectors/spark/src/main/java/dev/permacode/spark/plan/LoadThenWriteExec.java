package dev.permacode.spark.plan;

import java.util.List;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.execution.SparkPlan;
import org.jspecify.annotations.Nullable;
import scala.collection.immutable.Seq;

/** Runs a {@link LoadThenWrite} on the driver, once. */
public final class LoadThenWriteExec extends Operator {
  private static final long serialVersionUID = 1L;

  private final transient LoadThenWrite.Work work;
  private transient @Nullable List<InternalRow> result;

  public LoadThenWriteExec(scala.collection.Seq<Attribute> output, LoadThenWrite.Work work) {
    super(output);
    this.work = work;
  }

  private synchronized List<InternalRow> result() {
    if (result == null) {
      result = work.write().run(work.spark(), work.loader());
    }
    return result;
  }

  @Override
  public InternalRow[] executeCollect() {
    return result().toArray(InternalRow[]::new);
  }

  @Override
  public RDD<InternalRow> doExecute() {
    return JavaSparkContext.fromSparkContext(sparkContext()).parallelize(result(), 1).rdd();
  }

  @Override
  public String nodeName() {
    return "PermacodeLoadThenWrite";
  }

  @Override
  public Seq<SparkPlan> children() {
    return Catalyst.seq(List.of());
  }

  @Override
  SparkPlan withChildren(List<SparkPlan> children) {
    return this;
  }

  @Override
  public List<Object> parts() {
    return List.of(output(), work);
  }
}
