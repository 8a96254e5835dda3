package dev.permacode.spark;

import dev.permacode.client.LoadOptions;
import dev.permacode.client.LoadResult;
import dev.permacode.core.values.Reading;
import dev.permacode.core.values.ValueKind;
import dev.permacode.spark.plan.Planner;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;

/** A dictionary, for DataFrames. Executors talk to its shards directly. Thread-safe. */
public final class SparkDictionary {
  private final Target target;
  private final Reading reading;
  private final Optional<Long> maxNew;
  private final List<Also> also;

  private record Also(SparkDictionary dictionary, String column) {}

  private SparkDictionary(Target target, Reading reading, Optional<Long> maxNew, List<Also> also) {
    this.maxNew = maxNew;
    this.also = also;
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
    return new SparkDictionary(target, Target.reading(spark), Optional.empty(), List.of());
  }

  /**
   * The same dictionary, whose loads and snapshots take any lossless spelling of a {@code "uuid"}
   * or an {@code "integer"} as its canonical text. Any other value is invalid.
   */
  public SparkDictionary as(String kind) {
    return new SparkDictionary(target, reading.withKind(ValueKind.named(kind)), maxNew, also);
  }

  /** The same dictionary, whose loads may add another spelling, or a marker of nulls. */
  public SparkDictionary exact() {
    return new SparkDictionary(target, reading.withExact(true), maxNew, also);
  }

  /** The same dictionary, with {@link LoadOptions#withMaxNew} in its loads. */
  public SparkDictionary maxNew(long strings) {
    return new SparkDictionary(target, reading, Optional.of(strings), also);
  }

  /**
   * The same dictionary, whose loads also put that column into that one. Each dictionary commits
   * one version, and all are staged and checked before the first does.
   */
  public SparkDictionary also(SparkDictionary dictionary, String column) {
    List<Also> all = new ArrayList<>(also);
    all.add(new Also(dictionary, column));
    all.addAll(dictionary.also);
    return new SparkDictionary(target, reading, maxNew, List.copyOf(all));
  }

  /** The newest version: it includes every load that had committed when this was called. */
  public SparkSnapshot latest() {
    return new SparkSnapshot(target, target.stillNamed().latest(), reading);
  }

  public SparkSnapshot at(long version) {
    return new SparkSnapshot(target, target.stillNamed().at(version), reading);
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
    try (FrameLoad load = begin(column, id)) {
      return load.withCodes(frame);
    }
  }

  /** For a backfill: reads no other column, caches nothing and gives no codes. */
  public LoadResult loadValues(Dataset<Row> frame, String column, String id) {
    try (FrameLoad load = begin(column, id)) {
      return load.values(frame).get(0);
    }
  }

  private FrameLoad begin(String column, String id) {
    return new FrameLoad(
        Stream.concat(Stream.of(new Also(this, column)), also.stream())
            .map(each -> each.dictionary.choice(each.column, id))
            .toList());
  }

  private FrameLoad.Choice choice(String column, String id) {
    LoadOptions options = LoadOptions.defaults().withId(id).withReading(reading);
    return new FrameLoad.Choice(column, target, maxNew.map(options::withMaxNew).orElse(options));
  }
}
