package dev.permacode.spark.plan;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.SparkSessionExtensions;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.AttributeSet;
import org.apache.spark.sql.catalyst.plans.logical.Generate;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.SparkStrategy;
import scala.collection.immutable.Seq;

/** Turns what {@link DataFrames} puts in a logical plan into operators. */
public final class Planner extends SparkStrategy {
  private static final Map<SparkSessionExtensions, Set<Class<?>>> JOINED = new WeakHashMap<>();

  private Planner() {}

  /** Holds for the sessions that this one was made from or makes, since they share extensions. */
  public static synchronized void join(SparkSession spark) {
    if (isNew(Catalyst.extensions(spark), Planner.class)) {
      Catalyst.extensions(spark).injectPlannerStrategy(session -> new Planner());
      Catalyst.extensions(spark).injectOptimizerRule(session -> new LookupNodes.InConditions());
    }
    join(spark, new LookupNodes());
    join(spark, new TopRows());
  }

  /** Has one rule of this class run once on each plan, when filters have found their places. */
  public static synchronized void join(SparkSession spark, Rule<LogicalPlan> rule) {
    if (isNew(Catalyst.extensions(spark), rule.getClass())) {
      Catalyst.extensions(spark).injectPreCBORule(session -> rule);
    }
  }

  private static boolean isNew(SparkSessionExtensions sessions, Class<?> part) {
    return JOINED.computeIfAbsent(sessions, absent -> new HashSet<>()).add(part);
  }

  @Override
  public Seq<SparkPlan> apply(LogicalPlan plan) {
    return Catalyst.seq(candidates(plan));
  }

  private List<SparkPlan> candidates(LogicalPlan plan) {
    if (plan instanceof Stashed stashed) {
      return List.of(rowsOf(stashed));
    }
    if (plan instanceof LoadThenWrite write) {
      return List.of(new LoadThenWriteExec(write.output(), write.work()));
    }
    if (plan instanceof Project project
        && project.child() instanceof Stashed stashed
        && stashed.isAtHand()) {
      return List.of(
          Catalyst.project(
              Catalyst.list(project, "projectList"), scan(stashed, project.references())));
    }
    Optional<Lookup> lookup = Lookup.in(plan);
    if (plan instanceof Generate generate && lookup.isPresent()) {
      Seq<Attribute> output = Catalyst.seq(Catalyst.output(generate));
      return List.of(new LookupExec(output, lookup.get(), planLater(generate.child())));
    }
    return List.of();
  }

  private SparkPlan rowsOf(Stashed stashed) {
    if (stashed.isAtHand()) {
      return scan(stashed, stashed.outputSet());
    }
    SparkPlan again = planLater(stashed.child());
    return stashed.stash().isFreed()
        ? again
        : new RereadExec(Catalyst.seq(Catalyst.output(stashed)), stashed.stash(), again);
  }

  /** Copies only the columns that are wanted out of the cache, and always adds the last. */
  private static SparkPlan scan(Stashed stashed, AttributeSet wanted) {
    List<Attribute> all = Catalyst.output(stashed);
    int last = all.size() - 1;
    List<Integer> kept =
        IntStream.range(0, last).filter(i -> wanted.contains(all.get(i))).boxed().toList();
    List<Attribute> output = Stream.concat(kept.stream(), Stream.of(last)).map(all::get).toList();
    return new StashedExec(Catalyst.seq(output), stashed.stash(), kept);
  }
}
