package dev.permacode.spark.plan;

import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Predicate;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Subquery;
import org.apache.spark.sql.catalyst.rules.Rule;

/** Tells where some columns of each query's result come from. It changes no plan. */
public final class Results extends Rule<LogicalPlan> {
  public interface Listener {
    void hear(Attribute column, Provenance cells, boolean isOfAStream);
  }

  private final Predicate<Attribute> wanted;
  private final Listener listener;

  public Results(Predicate<Attribute> wanted, Listener listener) {
    this.wanted = wanted;
    this.listener = listener;
  }

  @Override
  public LogicalPlan apply(LogicalPlan plan) {
    List<Attribute> columns = plan instanceof Subquery ? List.of() : Catalyst.output(plan);
    columns.stream()
        .filter(wanted)
        .forEach(
            column ->
                listener.hear(column, new Provenance(plan, columns, column), plan.isStreaming()));
    return plan;
  }

  /** Whether this thread runs a stream into files. Its plan doesn't show where it goes. */
  public static boolean areStreamedToFiles() {
    SparkSession spark = SparkSession.active();
    String id = spark.sparkContext().getLocalProperty("sql.streaming.queryId");
    Map<UUID, Object> streams =
        Catalyst.get(Catalyst.<Object>get(spark, "sharedState"), "activeStreamingQueries");
    Object stream = id == null ? null : streams.get(UUID.fromString(id));
    return stream != null
        && Catalyst.<Object>get(stream, "sink").getClass().getSimpleName().equals("FileStreamSink");
  }
}
