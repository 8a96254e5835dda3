package dev.permacode.spark;

import static org.apache.spark.sql.functions.broadcast;
import static org.apache.spark.sql.functions.col;
import static org.apache.spark.sql.functions.count;
import static org.apache.spark.sql.functions.lit;
import static org.apache.spark.sql.functions.try_element_at;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.spark.sql.AnalysisException;
import org.apache.spark.sql.Column;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Observation;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.functions;
import org.apache.spark.sql.streaming.StreamingQuery;
import org.apache.spark.sql.streaming.Trigger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The connector's frames, each beside a plain frame that gets the same codes from a literal. */
class PlanChecks extends Checks {
  private static final int USERS = 20;

  /** Adds {@code id_code} to a frame. */
  private interface Coder {
    Dataset<Row> add(Dataset<Row> frame);
  }

  private interface Use {
    Object of(Coder coder) throws Exception;
  }

  @TempDir Path folder;
  private Coder inPlainSpark;
  private Coder byEncode;
  private Coder byLoad;

  @BeforeEach
  void loadTheUsers() {
    List<String> ids = IntStream.range(0, USERS).mapToObj(n -> "u" + n).toList();
    Codes codes = plain.load(Strings.of(ids)).codes();
    Column[] pairs =
        IntStream.range(0, 2 * USERS)
            .mapToObj(i -> i % 2 == 0 ? lit(ids.get(i / 2)) : lit(codes.get(i / 2)))
            .toArray(Column[]::new);
    SparkDictionary users = users();
    inPlainSpark = f -> f.withColumn("id_code", try_element_at(functions.map(pairs), col("id")));
    byEncode = frame -> users.at(1).encode(frame, "id");
    byLoad = frame -> users.load(frame, "id").frame();
  }

  /** Returns what all three gave. */
  private Object assertAsInPlainSpark(Use use) throws Exception {
    Object expected = use.of(inPlainSpark);
    assertThat(use.of(byEncode)).as("encode").isEqualTo(expected);
    assertThat(use.of(byLoad)).as("load").isEqualTo(expected);
    return expected;
  }

  private static List<String> rows(Dataset<Row> frame) {
    return frame.collectAsList().stream().map(Row::toString).sorted().toList();
  }

  private Dataset<Row> events(int from, int to) {
    return spark.range(from, to, 1, 2).selectExpr("id AS n", "'u' || id % " + USERS + " AS id");
  }

  /** Small files, of which one task reads several. */
  private Dataset<Row> files() {
    String path = folder.resolve(newName()).toString();
    events(0, 60).selectExpr("*", "n % 4 AS part").write().partitionBy("part").parquet(path);
    spark.conf().set("spark.sql.files.minPartitionNum", 1);
    return spark.read().parquet(path);
  }

  private String newTable() {
    String name = newName();
    events(0, 10).write().saveAsTable(name);
    return name;
  }

  private static String newName() {
    return "t" + UUID.randomUUID().toString().replace("-", "");
  }

  @Test
  void theSessionsSettingsReachEveryJob() throws Exception {
    Path file = folder.resolve("times.csv");
    Files.writeString(file, "u1,2020-01-05 07:00:00.123\nu2,2020-01-05 08:00:00\n");
    spark.conf().set("spark.sql.legacy.timeParserPolicy", "LEGACY");
    Dataset<Row> lenient =
        spark
            .read()
            .schema("id string, t timestamp")
            .option("timestampFormat", "yyyy-MM-dd HH:mm:ss")
            .csv(file.toString())
            .where("t >= '2020-01-05'")
            .select("id");

    assertThat(assertAsInPlainSpark(coder -> rows(coder.add(lenient)).size())).isEqualTo(2);
    assertAsInPlainSpark(coder -> rows(coder.add(lenient.distinct())));
    assertThat(users().loadValues(lenient, "id", "values").rows()).isEqualTo(2);
  }

  @Test
  void theTableThatIsReadCannotBeOverwritten() throws Exception {
    String table = newTable();
    for (Coder coder : List.of(inPlainSpark, byEncode, byLoad)) {
      Dataset<Row> frame = coder.add(spark.table(table));

      assertThatThrownBy(() -> frame.write().mode("overwrite").saveAsTable(table))
          .isInstanceOf(AnalysisException.class)
          .hasMessageContaining("being read from");

      assertThat(spark.table(table).count()).isEqualTo(10);
    }
  }

  @Test
  void aFrameThatIsUsedAgainHasTheRowsOfNow() throws Exception {
    Object counts =
        assertAsInPlainSpark(
            coder -> {
              String name = newTable();
              Dataset<Row> table = spark.table(name);
              long before = coder.add(table).count();
              events(10, 25).write().mode("append").saveAsTable(name);
              return List.of(before, coder.add(table).count());
            });

    assertThat(counts).isEqualTo(List.of(10L, 25L));
  }

  @Test
  void eachRowKnowsItsFile() throws Exception {
    Dataset<Row> files = files();
    String file = "input_file_name() || input_file_block_start() || input_file_block_length()";

    assertAsInPlainSpark(coder -> rows(coder.add(files).selectExpr("*", file)));
    assertAsInPlainSpark(coder -> rows(coder.add(files).select("id_code", "_metadata.file_name")));
    assertAsInPlainSpark(coder -> List.of(coder.add(files).inputFiles()).size());
  }

  @Test
  void aHiddenColumnComesWithTheRowsThatWereLoadedOrNotAtAll() {
    String table = newTable();
    Dataset<Row> loaded = byLoad.add(spark.table(table).select("id"));
    List<Supplier<Dataset<Row>>> uses =
        List.of(() -> loaded.sort("n"), () -> loaded.select("_metadata.file_name"));
    uses.forEach(use -> assertThat(rows(use.get())).hasSize(10));

    events(10, 15).write().mode("append").saveAsTable(table);

    for (Supplier<Dataset<Row>> use : uses) {
      assertThatThrownBy(() -> rows(use.get())).hasStackTraceContaining("gave other rows");
    }
    assertThat(rows(loaded)).hasSize(10);
  }

  @Test
  void readingAheadDoesNotChangeTheFileThatTheSourceSees() throws Exception {
    String path = folder.resolve("large").toString();
    // Each file ends with a window, when the source has just moved on to the next.
    events(0, 2 * Encoding.WINDOW_ROWS).write().parquet(path);
    spark.conf().set("spark.sql.files.minPartitionNum", 1);
    Dataset<Row> named = spark.read().parquet(path).selectExpr("*", "input_file_name() AS before");

    assertAsInPlainSpark(
        coder ->
            rows(
                coder
                    .add(named)
                    .selectExpr("*", "input_file_name() AS after")
                    .groupBy("before", "after")
                    .sum("n", "id_code")));
  }

  @Test
  void observationsArrive() throws Exception {
    Object seen =
        assertAsInPlainSpark(
            coder -> {
              Observation before = new Observation();
              Observation after = new Observation();
              coder
                  .add(events(0, 50).observe(before, count(lit(1)).as("rows")))
                  .observe(after, functions.sum("id_code").as("codes"))
                  .write()
                  .format("noop")
                  .mode("append")
                  .save();
              // An observation that never arrives blocks for ever.
              return assertTimeoutPreemptively(
                  Duration.ofMinutes(2), () -> before.getAsJava() + " " + after.getAsJava());
            });

    assertThat(seen.toString()).startsWith("{rows=50} {codes=");
  }

  @Test
  void nothingRunsUntilAnAction() {
    Dataset<Row> doomed =
        events(0, 10).where("raise_error('Planned.' || n) IS NULL").repartition(2).distinct();
    SparkSnapshot snapshot = users().latest();

    for (Dataset<Row> frame :
        List.of(
            inPlainSpark.add(doomed),
            snapshot.encode(doomed, "id"),
            snapshot.find(doomed, "id"),
            snapshot.decode(snapshot.vouch(doomed, "n"), "n"))) {
      assertThatThrownBy(frame::collectAsList).hasStackTraceContaining("Planned.");
    }
  }

  @Test
  void filtersAndChoicesOfColumnsReachTheFiles() {
    Dataset<Row> files = files().selectExpr("id", "part", "n");

    for (Coder coder : List.of(inPlainSpark, byEncode)) {
      Dataset<Row> frame = coder.add(files).where("part = 2 AND id > 'u1'").select("id_code");
      spark.conf().set("spark.sql.maxMetadataStringLength", 1000);
      assertThat(frame.queryExecution().executedPlan().toString())
          .containsPattern("PartitionFilters: [^]]*part#\\d+ = 2")
          .contains("GreaterThan(id,u1)", "ReadSchema: struct<id:string>");
    }
  }

  @Test
  void aFrameGoesWhereverAPlainOneDoes() throws Exception {
    Dataset<Row> events = files();
    for (boolean adaptive : List.of(true, false)) {
      spark.conf().set("spark.sql.adaptive.enabled", adaptive);
      assertAsInPlainSpark(
          coder -> {
            Dataset<Row> frame = coder.add(events);
            frame.createOrReplaceTempView("coded");
            List<Object> results = new ArrayList<>();
            results.add(rows(frame.where(events.col("n").gt(40)).where("id_code > 5")));
            results.add(rows(frame.as("a").join(frame.as("b").hint("merge"), "id_code")));
            results.add(rows(events.join(broadcast(frame.select("n", "id_code")), "n")));
            results.add(rows(frame.where("n < 3").union(frame).groupBy("id_code").count()));
            results.add(rows(frame.sort("n").limit(3)));
            // Two choices of columns that have the same types must not share one shuffle.
            results.add(
                rows(
                    frame
                        .select("n")
                        .repartition(2)
                        .union(frame.select("id_code").repartition(2))));
            results.add(rows(frame.selectExpr("part + 1", "id")));
            results.add(
                rows(
                    spark.sql(
                        "FROM coded SELECT n WHERE id_code = (SELECT max(id_code) FROM coded)")));
            return results;
          });
    }
  }

  @Test
  void anyFrameCanGetCodes() throws Exception {
    Dataset<Row> constant = events(0, 3).selectExpr("n", "n", "'u7' AS id");
    Dataset<Row> local = spark.sql("VALUES ('u1', 1), (null, 2) AS t(id, n)");

    assertAsInPlainSpark(coder -> rows(coder.add(constant)));
    assertAsInPlainSpark(coder -> rows(coder.add(local).select(col("id_code"), local.col("n"))));
    assertAsInPlainSpark(coder -> coder.add(events(0, 30).sort(col("n").desc())).collectAsList());
  }

  @Test
  void aFrameCanBeCachedAndUsedInAnotherSession() throws Exception {
    assertAsInPlainSpark(
        coder -> {
          Dataset<Row> frame = coder.add(events(0, 30));
          frame.createOrReplaceGlobalTempView("coded");
          List<String> elsewhere = rows(spark.newSession().table("global_temp.coded"));
          List<String> cached = rows(frame.cache().select("id_code"));
          String plan = frame.select("n").queryExecution().executedPlan().toString();
          frame.unpersist();
          return List.of(elsewhere, cached, plan.contains("InMemoryTableScan"));
        });
  }

  @Test
  void twoVersionsOfOneFrameAreNotTakenForEachOther() {
    plain.load(Strings.of(List.of("late")));
    Dataset<Row> late = spark.range(1).selectExpr("if(id = 0, 'late', '') AS id");
    SparkDictionary users = users();
    Dataset<Row> early = users.at(1).find(late, "id").cache();

    Dataset<Row> both = early.repartition(2).union(users.at(2).find(late, "id").repartition(2));

    assertThat(rows(both)).containsExactly("[late," + (USERS + 1) + "]", "[late,null]");
    early.unpersist();
  }

  @Test
  void aStreamIsEncoded() throws Exception {
    String path = folder.resolve("stream").toString();
    events(0, 30).write().parquet(path);
    Dataset<Row> stream = spark.readStream().schema("n long, id string").parquet(path);

    spark.conf().set("spark.sql.streaming.checkpointLocation", folder.toString());

    StreamingQuery query =
        byEncode
            .add(stream)
            .writeStream()
            .format("memory")
            .queryName("streamed")
            .trigger(Trigger.AvailableNow())
            .start();
    query.awaitTermination();

    assertThat(rows(spark.table("streamed"))).isEqualTo(rows(inPlainSpark.add(events(0, 30))));
    assertThatThrownBy(() -> byLoad.add(stream)).hasMessageContaining("foreachBatch");
  }
}
