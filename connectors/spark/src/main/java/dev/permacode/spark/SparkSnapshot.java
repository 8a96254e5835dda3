package dev.permacode.spark;

import dev.permacode.client.Snapshot;
import dev.permacode.core.values.Reading;
import dev.permacode.core.values.Rule;
import dev.permacode.core.values.ValueKind;
import dev.permacode.spark.Decoding.Beside;
import dev.permacode.spark.plan.Addition;
import dev.permacode.spark.plan.DataFrames;
import dev.permacode.spark.plan.Lookup;
import dev.permacode.spark.plan.Provenance;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.jspecify.annotations.Nullable;

/** One version of a dictionary, for DataFrames. The frames that it returns are lazy. */
public final class SparkSnapshot {
  private static final int SECONDS_FOR_THE_LEADER = 5;

  private final Target target;
  private final Snapshot snapshot;
  private final Reading reading;
  private @Nullable Long erasures;

  SparkSnapshot(Target target, Snapshot snapshot, Reading reading) {
    this.target = target;
    this.snapshot = snapshot;
    this.reading = reading;
  }

  /** The same version, which reads values as {@link SparkDictionary#as} does. */
  public SparkSnapshot as(String kind) {
    return new SparkSnapshot(target, snapshot, reading.withKind(ValueKind.named(kind)));
  }

  public long version() {
    return snapshot.version();
  }

  /** The highest code. */
  public long size() {
    return snapshot.size();
  }

  /**
   * Adds the column {@code C_code}. A value that is invalid, or is not in this version, fails the
   * job.
   */
  public Dataset<Row> encode(Dataset<Row> frame, String column) {
    return encode(frame, column, Encoding.OnMiss.FAIL);
  }

  /** Like {@link #encode}, but such a value gets null. */
  public Dataset<Row> find(Dataset<Row> frame, String column) {
    return encode(frame, column, Encoding.OnMiss.NULL);
  }

  private Dataset<Row> encode(Dataset<Row> frame, String column, Encoding.OnMiss onMiss) {
    // Tasks get the rule with the reading in it, so that only the driver checks the spellings.
    Rule rule = snapshot.reading(reading).rule();
    return Source.ofValues(frame, column, rule.kind())
        .add(new Encoding(target, snapshot.mark(), rule, reading, onMiss));
  }

  /**
   * Adds the column {@code C_value}. A code that is not in this version fails the job. So does a
   * column that is not verified to be of this dictionary and history, or a code in {@code C_code}
   * that is not that of the value in {@code C}: see {@link #vouch}.
   */
  public Dataset<Row> decode(Dataset<Row> frame, String column) {
    return decode(frame, column, false);
  }

  private Dataset<Row> decode(Dataset<Row> frame, String column, boolean isBinary) {
    boolean assumeSame = Target.assumesSame(frame.sparkSession());
    Source codes = codes(frame, column, "_value");
    Decoding decoding =
        new Decoding(
            target, snapshot.mark(), lastErasure(), column, assumeSame, isBinary, Beside.NOTHING);
    Provenance from = codes.provenance();
    // A vouch is a lookup too, so it is the way past values that disagree.
    boolean isOfLookups = from.scans().isEmpty() && from.breaks().isEmpty();
    return codes
        .valuesBeside()
        .filter(values -> !assumeSame && !isOfLookups)
        .map(values -> codes.add(decoding.with(Beside.SOME_VALUES), values))
        .orElseGet(() -> codes.add(decoding));
  }

  /**
   * An erasure changes what every version decodes to. A standby can't tell its last one, and nor
   * can a cluster with no leader, so there this is a number that no other call gives.
   */
  private long lastErasure() {
    long unknown = ThreadLocalRandom.current().nextLong(Long.MIN_VALUE, 0);
    return CompletableFuture.supplyAsync(target.dictionary()::lastErasure)
        .orTimeout(SECONDS_FOR_THE_LEADER, TimeUnit.SECONDS)
        .exceptionally(failure -> unknown)
        .join();
  }

  /** In SQL a snapshot serves one query, whose like calls must be equal. */
  private synchronized long erasuresOfQuery() {
    if (erasures == null) {
      erasures = lastErasure();
    }
    return erasures;
  }

  /**
   * Like {@link #decode}, which refuses a value that is not UTF-8, but the new column is binary.
   */
  public Dataset<Row> decodeBinary(Dataset<Row> frame, String column) {
    return decode(frame, column, true);
  }

  /**
   * The frame, on your word that the column's codes are this version's. They are then verified, for
   * {@link #decode} and for writes. A code that is not in this version still fails the job, and so
   * do codes whose marks show that they are of another dictionary or history.
   */
  public Dataset<Row> vouch(Dataset<Row> frame, String column) {
    return codes(frame, column, "").replace(new Vouching(target, snapshot.mark()));
  }

  /** These four are for SQL. */
  Expression encoding(Expression values, Encoding.OnMiss onMiss) {
    Rule rule = snapshot.reading(reading).rule();
    return new Lookup(
        DataFrames.cast(values, Source.typeOfValues(values.sql(), values.dataType(), rule.kind())),
        new Encoding(target, snapshot.mark(), rule, reading, onMiss));
  }

  void requireTypeOfValues(Expression values) {
    Source.typeOfValues(nameOf(values), values.dataType(), snapshot.rule().kind());
  }

  Expression decoding(Expression codes, boolean isBinary) {
    boolean assumeSame = Target.assumesSame(SparkSession.active());
    return overCodes(
        codes,
        new Decoding(
            target,
            snapshot.mark(),
            erasuresOfQuery(),
            nameOf(codes),
            assumeSame,
            isBinary,
            Beside.NOTHING));
  }

  Expression vouching(Expression codes) {
    return overCodes(codes, new Vouching(target, snapshot.mark()));
  }

  /** Without its table's, so that two calls are equal however they name the column. */
  private static String nameOf(Expression codes) {
    return codes instanceof Attribute column ? column.name() : codes.sql();
  }

  private static Expression overCodes(Expression codes, Addition addition) {
    return new Lookup(
        DataFrames.cast(codes, Source.typeOfCodes(codes.sql(), codes.dataType())), addition);
  }

  /** What shows without running anything is refused at once. */
  private Source codes(Dataset<Row> frame, String column, String suffix) {
    Source codes = Source.ofCodes(frame, column, suffix);
    Evidence.inPlan(codes.provenance()).checkMixesWith(snapshot.mark(), target.name());
    return codes;
  }
}
