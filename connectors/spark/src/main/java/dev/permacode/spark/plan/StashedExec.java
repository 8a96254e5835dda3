package dev.permacode.spark.plan;

import java.util.List;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.execution.SparkPlan;
import scala.collection.immutable.Seq;

/** Reads a stash, in place of the plan that filled it. */
public final class StashedExec extends Operator {
  private static final long serialVersionUID = 1L;

  private final Stash stash;

  /** Where in the stash each column is, but the last. */
  private final List<Integer> kept;

  public StashedExec(scala.collection.Seq<Attribute> output, Stash stash, List<Integer> kept) {
    super(output);
    this.kept = kept;
    this.stash = stash;
  }

  @Override
  public RDD<InternalRow> doExecute() {
    return stash.read(kept);
  }

  @Override
  public String nodeName() {
    return "PermacodeLoadedRows";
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
    return List.of(output(), stash, kept);
  }
}
