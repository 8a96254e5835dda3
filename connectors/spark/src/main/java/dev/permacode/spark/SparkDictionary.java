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
    WrittenMarks.remember(
        target.dictionary().identity(), () -> target.dictionary().latest().mark());
    Planner.join(spark);
    WrittenMarks.join(spark);
    return new SparkDictionary(target, Target.reading(spark));
  }

  /**
   * The same dictionary, whose loads and snapshots take any lossless spelling of a {@code "uuid"}
   * or an {@code "integer"} as its canonical text. Any other value is invalid.
   */
  public SparkDictionary as(String kind) {
    return new SparkDictionary(target, reading.withKind(ValueKind.named(kind)));
  }

  /** The same dictionary, whose loads may add another spelling, or a marker of nulls. */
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
    try (Load load = begin(id)) {
      Source source = Source.ofValues(frame, column, load.rule().kind());
      Passes passes = Passes.cached(source, "Permacode load " + id);
      try {
        return withCodes(load, source, passes);
      } catch (PermacodeException failure) {
        passes.free();
        throw failure;
      }
    }
  }

  private LoadedFrame withCodes(Load load, Source source, Passes passes) {
    String crew = UUID.randomUUID().toString();
    LoadResult result = commit(load, passes, crew, true);
    LongAccumulator lookedUp = passes.context().sc().longAccumulator("Permacode: rows looked up");
    Encoding byString =
        new Encoding(target, result.mark(), load.rule(), reading, Encoding.OnMiss.INPUT_CHANGED);
    KeptCodes kept =
        new KeptCodes(crew, passes.pass(), passes.tallies(), passes.origins(), byString, lookedUp);
    Dataset<Row> withCodes =
        DataFrames.stashed(
            source.add(byString), passes.query(), passes.rows(), kept, passes.total().rowHashes());
    return new LoadedFrame(withCodes, result, passes.rows().batches(), lookedUp);
  }

  /** For a backfill: reads no other column, caches nothing and gives no codes. */
  public LoadResult loadValues(Dataset<Row> frame, String column, String id) {
    try (Load load = begin(id)) {
      Source source = Source.ofValues(frame, column, load.rule().kind()).columnAlone();
      return commit(load, Passes.streamed(source), UUID.randomUUID().toString(), false);
    }
  }

  private Load begin(String id) {
    return target.dictionary().begin(LoadOptions.defaults().withId(id).withReading(reading));
  }

  private LoadResult commit(Load load, Passes passes, String crewName, boolean wantCodes) {
    SparkCrew crew = new SparkCrew(new Duties(target, reading, crewName, wantCodes), passes);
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
      load.checkShare(passes.total().rows(), passes.total().invalid());
    }
    Tally tally = passes.total();
    return result.withRows(tally.rows(), tally.nulls(), tally.invalid());
  }
}
