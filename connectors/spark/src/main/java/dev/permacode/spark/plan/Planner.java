package dev.permacode.spark.plan;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.SparkSessionExtensions;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.AttributeSet;
import org.apache.spark.sql.catalyst.expressions.Stack;
import org.apache.spark.sql.catalyst.plans.logical.Generate;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.SparkStrategy;
import scala.collection.immutable.Seq;

/** Turns what {@link DataFrames} puts in a logical plan into operators. */
public final class Planner extends SparkStrategy {
  private static final Set<SparkSessionExtensions> JOINED =
      Collections.newSetFromMap(new WeakHashMap<>());

  private Planner() {}

  /** Holds for the sessions that this one was made from or makes, since they share extensions. */
  public static synchronized void join(SparkSession spark) {
    SparkSessionExtensions extensions = Catalyst.extensions(spark);
    if (JOINED.add(extensions)) {
      extensions.injectPlannerStrategy(session -> new Planner());
    }
  }

  @Override
  public Seq<SparkPlan> apply(LogicalPlan plan) {
    return Catalyst.seq(candidates(plan));
  }

  private List<SparkPlan> candidates(LogicalPlan plan) {
    if (plan instanceof Stashed stashed) {
      return List.of(
          stashed.isAtHand() ? scan(stashed, stashed.outputSet()) : planLater(stashed.child()));
    }
    if (plan instanceof Project project
        && project.child() instanceof Stashed stashed
        && stashed.isAtHand()) {
      return List.of(
          Catalyst.project(
              Catalyst.list(project, "projectList"), scan(stashed, project.references())));
    }
    if (plan instanceof Generate generate
        && generate.generator() instanceof Stack stack
        && Catalyst.list(stack, "children").get(1) instanceof Lookup lookup) {
      Seq<Attribute> output = Catalyst.seq(Catalyst.output(generate));
      return List.of(new LookupExec(output, lookup, planLater(generate.child())));
    }
    return List.of();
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
