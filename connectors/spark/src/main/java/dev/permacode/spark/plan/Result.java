package dev.permacode.spark.plan;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import org.apache.spark.SparkContext;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.plans.logical.Aggregate;
import org.apache.spark.sql.catalyst.plans.logical.Join;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.execution.QueryExecution;
import org.apache.spark.sql.execution.SQLExecution;
import org.jspecify.annotations.Nullable;

/** What a query that this thread is planning gives, and where that goes. */
public final class Result {
  public enum Use {
    CHECKPOINT,
    FOREACH_BATCH,
    STREAM_TO_FILES,
    OTHER_STREAM,
    OTHER
  }

  private static final Set<String> CHECKPOINT_CALLS = Set.of("checkpoint", "localCheckpoint");

  private final LogicalPlan plan;
  private final List<Attribute> output;
  private final @Nullable Object stream;

  Result(LogicalPlan plan) {
    this.plan = plan;
    this.output = Catalyst.output(plan);
    this.stream = plan.isStreaming() ? runningStream() : null;
  }

  /** The id of the stream that this thread works for, or the empty string. */
  public static String streamOfThisThread() {
    return Objects.requireNonNullElse(
        SparkContext.getOrCreate().getLocalProperty("sql.streaming.queryId"), "");
  }

  private static @Nullable Object runningStream() {
    String id = streamOfThisThread();
    Object shared = Catalyst.get(SparkSession.active(), "sharedState");
    Map<UUID, Object> streams = Catalyst.get(shared, "activeStreamingQueries");
    return id.isEmpty() ? null : streams.get(UUID.fromString(id));
  }

  /** The plan doesn't show it. */
  public Use use() {
    if (stream == null) {
      return isInACheckpoint() ? Use.CHECKPOINT : Use.OTHER;
    }
    return switch (Catalyst.<Object>get(stream, "sink").getClass().getSimpleName()) {
      case "ForeachBatchSink" -> Use.FOREACH_BATCH;
      case "FileStreamSink" -> Use.STREAM_TO_FILES;
      default -> Use.OTHER_STREAM;
    };
  }

  private static boolean isInACheckpoint() {
    return StackWalker.getInstance()
        .walk(
            calls ->
                calls.anyMatch(
                    call ->
                        CHECKPOINT_CALLS.contains(call.getMethodName())
                            && call.getClassName().startsWith("org.apache.spark.sql.")));
  }

  /** As the user's frame has them. The optimizer may have given them other ids and metadata. */
  public List<Attribute> columns() {
    LogicalPlan frame =
        stream == null ? frameOfThisThread().orElse(plan) : Catalyst.get(stream, "analyzedPlan");
    List<Attribute> own = Catalyst.output(frame);
    return namesOf(own).equals(namesOf(output)) ? own : output;
  }

  /** That of the action that this thread runs, as the user has built it. */
  static Optional<LogicalPlan> frameOfThisThread() {
    return Optional.ofNullable(SQLExecution.getQueryExecution(actionOfThisThread()))
        .map(QueryExecution::analyzed);
  }

  /** The id of the action that this thread runs, or -1. */
  public static long actionOfThisThread() {
    String id = SparkContext.getOrCreate().getLocalProperty(SQLExecution.EXECUTION_ID_KEY());
    return id == null ? -1 : Long.parseLong(id);
  }

  public static boolean isRunning(long action) {
    return SQLExecution.getQueryExecution(action) != null;
  }

  private static List<String> namesOf(List<Attribute> columns) {
    return columns.stream().map(column -> column.name().toLowerCase(Locale.ROOT)).toList();
  }

  public Provenance cellsAt(int position) {
    return new Provenance(plan, output, output.get(position));
  }

  /** Whether any step of the plan has such a column. */
  public boolean hasAnywhere(Predicate<Attribute> test) {
    return hasNode(plan, node -> Catalyst.output(node).stream().anyMatch(test));
  }

  /** Whether a batch may give cells that an earlier one read. */
  public boolean keepsState() {
    return hasNode(
        plan,
        node ->
            node instanceof Join join
                ? join.left().isStreaming() && join.right().isStreaming()
                : node.isStreaming()
                    && (node instanceof Aggregate || node.nodeName().contains("WithState")));
  }

  private static boolean hasNode(LogicalPlan plan, Predicate<LogicalPlan> test) {
    return test.test(plan)
        || Catalyst.<LogicalPlan>list(plan, "children").stream()
            .anyMatch(child -> hasNode(child, test));
  }
}
