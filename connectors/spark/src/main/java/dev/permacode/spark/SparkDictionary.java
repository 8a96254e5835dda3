package dev.permacode.spark;

import dev.permacode.client.Load;
import dev.permacode.client.LoadOptions;
import dev.permacode.client.LoadResult;
import dev.permacode.client.Ticket;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.values.Reading;
import dev.permacode.core.values.ValueKind;
import dev.permacode.spark.plan.DataFrames;
import dev.permacode.spark.plan.Planner;
import java.util.Optional;
import java.util.UUID;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.util.LongAccumulator;

/** A dictionary, for DataFrames. Executors talk to its shards directly. Thread-safe. */
public final class SparkDictionary {
  private final Target target;
  private final Reading reading;

  private SparkDictionary(Target target, Reading reading) {
    this.target = target;
    this.reading = reading;
  }

  /** Opens a dictionary of the cluster that the session's {@code spark.permacode} settings name. */
  public static SparkDictionary open(SparkSession spark, String name) {
    Target target = Target.of(spark, name);
    Planner.join(spark);
    return new SparkDictionary(target, Target.reading(spark));
  }

  /**
   * The same dictionary, whose loads and snapshots take any lossless spelling of a {@code "uuid"}
   * or an {@code "integer"} as its canonical text, and refuse any other value.
   */
  public SparkDictionary as(String kind) {
    return new SparkDictionary(target, reading.withKind(ValueKind.named(kind)));
  }

  /** The same dictionary, whose loads raise no doubt about any value. */
  public SparkDictionary exact() {
    return new SparkDictionary(target, reading.withExact(true));
  }

  /** The newest version: it includes every load that had committed when this was called. */
  public SparkSnapshot latest() {
    return new SparkSnapshot(target, target.dictionary().latest(), reading);
  }

  public SparkSnapshot at(long version) {
    return new SparkSnapshot(target, target.dictionary().at(version), reading);
  }

  /** Loads the column under a random id. */
  public LoadedFrame load(Dataset<Row> frame, String column) {
    return load(frame, column, LoadOptions.defaults().id());
  }

  /**
   * Commits the column's values as one version, now. The frame is read once, into Spark's cache.
   * The same id again gives the same version and codes.
   */
  public LoadedFrame load(Dataset<Row> frame, String column, String id) {
    Source source = Source.ofValues(frame, column, reading());
    Passes passes = Passes.cached(source, "Permacode load " + id);
    try {
      String crew = UUID.randomUUID().toString();
      LoadResult result = commit(passes, id, crew, true);
      LongAccumulator lookedUp = passes.context().sc().longAccumulator("Permacode: rows looked up");
      Encoding byString =
          new Encoding(target, result.mark(), reading(), Encoding.OnMiss.INPUT_CHANGED);
      KeptCodes kept = new KeptCodes(crew, passes.pass(), passes.tallies(), byString, lookedUp);
      Dataset<Row> withCodes = DataFrames.stashed(source.addCodes(byString), passes.rows(), kept);
      return new LoadedFrame(withCodes, result, passes.rows().batches(), lookedUp);
    } catch (PermacodeException failure) {
      passes.free();
      throw failure;
    }
  }

  /** For a backfill: reads no other column, caches nothing and gives no codes. */
  public LoadResult loadValues(Dataset<Row> frame, String column, String id) {
    Passes passes = Passes.streamed(Source.ofValues(frame, column, reading()).columnAlone());
    return commit(passes, id, UUID.randomUUID().toString(), false);
  }

  /** With the dictionary's own kind, as of the last word with the cluster. */
  private Reading reading() {
    return target.dictionary().reading(reading);
  }

  private LoadResult commit(Passes passes, String id, String crewName, boolean wantCodes) {
    try (Load load = target.dictionary().begin(LoadOptions.defaults().withId(id))) {
      Duties duties = new Duties(target, reading(), crewName, wantCodes);
      SparkCrew crew = new SparkCrew(duties, load.base(), passes);
      Optional<Ticket> forCodes = Optional.empty();
      LoadResult result;
      try {
        if (!load.ticket().isCommitted()) {
          crew.gather(load.ticket());
        }
        result = load.commit(crew);
        forCodes = load.wasCommittedByAnother() ? forCodes : Optional.of(load.ticket());
      } finally {
        crew.disband(forCodes);
      }
      if (forCodes.isEmpty()) {
        crew.requireAllIn(result);
      }
      Tally tally = passes.total();
      return result.withRows(tally.rows(), tally.nulls(), 0);
    }
  }
}
