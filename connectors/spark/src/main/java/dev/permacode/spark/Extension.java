package dev.permacode.spark;

import dev.permacode.spark.plan.Planner;
import dev.permacode.spark.plan.Results;
import org.apache.spark.sql.SparkSessionExtensions;
import org.apache.spark.sql.SparkSessionExtensionsProvider;
import scala.runtime.BoxedUnit;

/**
 * Has a session note the marks behind its checkpoints from its start, before any dictionary is
 * opened. Spark finds it in the jar, but for PySpark 3.5, where {@code spark.sql.extensions} must
 * name it.
 */
public final class Extension implements SparkSessionExtensionsProvider {
  @Override
  public BoxedUnit apply(SparkSessionExtensions sessions) {
    Planner.join(sessions, new Results(Checkpoints::note));
    return BoxedUnit.UNIT;
  }
}
