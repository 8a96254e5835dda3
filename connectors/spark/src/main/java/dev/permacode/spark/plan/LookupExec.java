package dev.permacode.spark.plan;

import java.util.List;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.SortOrder;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.physical.Partitioning;
import org.apache.spark.sql.execution.SparkPlan;
import scala.collection.immutable.Seq;

/** Gives some of its child's columns and then the lookup's. Rows keep their places. */
public final class LookupExec extends Operator {
  private static final long serialVersionUID = 1L;

  private final Lookup lookup;
  private final SparkPlan child;

  public LookupExec(scala.collection.Seq<Attribute> output, Lookup lookup, SparkPlan child) {
    super(output);
    this.lookup = lookup;
    this.child = child;
  }

  @Override
  public RDD<InternalRow> doExecute() {
    List<Attribute> input = Catalyst.output(child);
    List<Attribute> kept = columns.subList(0, columns.size() - 1);
    LogicalPlan planned = logicalLink().get();
    Expression cells = Lookup.in(planned).orElseThrow().traced();
    // Broadcasts are read here, and never again, so the inspection must come after.
    Rows rows = new Rows(child, input, lookup.child());
    Addition.Inspection inspected =
        lookup.addition().inspect(new Tracer().ofInput(planned, cells, child));
    return rows.append(
        kept.stream().mapToInt(each -> Catalyst.indexOf(input, each)),
        Watched.over(rows.batches().rdd(), inspected.addition(), inspected.files()));
  }

  @Override
  public Partitioning outputPartitioning() {
    return child.outputPartitioning();
  }

  @Override
  public Seq<SortOrder> outputOrdering() {
    return Catalyst.seq(Catalyst.<SortOrder>list(child, "outputOrdering"));
  }

  @Override
  public String nodeName() {
    return "PermacodeLookup";
  }

  @Override
  public Seq<SparkPlan> children() {
    return Catalyst.seq(List.of(child));
  }

  @Override
  SparkPlan withChildren(List<SparkPlan> children) {
    return new LookupExec(output(), lookup, children.get(0));
  }

  @Override
  public List<Object> parts() {
    return List.of(output(), lookup, child);
  }
}
