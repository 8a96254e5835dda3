package dev.permacode.spark;

import static org.apache.spark.sql.functions.col;
import static org.apache.spark.sql.functions.lit;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.permacode.core.MarkKeys;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.function.FilterFunction;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

/** What is on the list: sound codes pass with no vouch, and those of another history never do. */
class VerifiedChecks extends MarkChecks {
  /** Each gives all codes of the view "days", and no others. */
  private static final List<String> QUERIES =
      List.of(
          "SELECT bigint(c) FROM (SELECT id_code AS c FROM days) WHERE c > 0",
          "SELECT /*+ MERGE(a) */ b.id_code FROM days a JOIN days b ON a.hour = b.hour",
          "SELECT id_code FROM range(2) LEFT JOIN days ON id = hour",
          "SELECT id_code FROM days WHERE hour IN (SELECT id FROM range(2))",
          "SELECT DISTINCT id_code FROM days ORDER BY id_code LIMIT 5",
          "SELECT id_code FROM days EXCEPT SELECT 7",
          "SELECT max(id_code) FROM days GROUP BY hour",
          "SELECT id_code FROM days GROUP BY 1 HAVING count(DISTINCT hour) = count(DISTINCT -hour)",
          "SELECT id_code FROM (SELECT *, rank() OVER (ORDER BY hour) r FROM days) WHERE r < 3",
          "SELECT /*+ REPARTITION(2, id_code) */ id_code FROM days LATERAL VIEW explode(array(1)) t",
          "WITH d AS (SELECT * FROM days) SELECT id_code FROM d UNION ALL SELECT null WHERE rand() > 1");

  private void forEachPlan(Dataset<Row> days, Consumer<Dataset<Row>> check) {
    days.createOrReplaceTempView("days");
    Stream<Dataset<Row>> others =
        Stream.of(
            days.dropDuplicates("hour"),
            users().load(days.withColumn("name", lit("ann")), "name").frame());
    assertAll(
        Stream.concat(QUERIES.stream().map(query -> spark.sql(query).toDF("id_code")), others)
            .map(
                codes ->
                    () ->
                        assertThatCode(() -> check.accept(codes))
                            .as(codes.queryExecution().analyzed().toString())
                            .doesNotThrowAnyException()));
  }

  @Test
  void soundCodesAreDecodedAndWrittenWithTheirLatestMark() {
    Dataset<Row> bob = loaded("bob");

    forEachPlan(
        stored("first", List.of(ours)).union(bob.withColumn("hour", lit(1))),
        codes -> {
          assertThat(decoded(codes)).containsExactlyInAnyOrder("ann", "bob");
          assertThat(markOf(copied(codes))).isEqualTo(markOf(bob));
        });
  }

  @Test
  void anotherHistoryIsFoundInAnyFile() {
    forEachPlan(
        stored("days", List.of(ours, theirs)),
        codes ->
            assertThatThrownBy(() -> decoded(codes)).hasMessageContainingAll(FORKED, "hour=1"));
  }

  @Test
  void aCacheIsTracedToItsFiles() {
    Dataset<Row> days = stored("days", List.of(ours, ours, theirs));
    Dataset<Row> sound = days.where("hour < 2").repartition(2).cache();
    Dataset<Row> plainScan = days.where("hour = 0").cache();
    Dataset<Row> mixed = days.where("hour > 0").select("id_code").distinct().cache();
    try {
      for (int run = 0; run < 2; run++) {
        assertThat(decoded(sound)).containsExactly("ann", "ann");
        assertThat(decoded(plainScan)).containsExactly("ann");
        assertThat(markOf(copied(sound))).isEqualTo(markOf(ours));
        assertThatThrownBy(() -> decoded(mixed)).hasMessageContaining(FORKED);
        mixed.count();
      }
    } finally {
      spark.catalog().clearCache();
    }
  }

  @Test
  void aFileThatHasReplacedACachedOneVouchesForNoneOfItsRows() throws Exception {
    Path file = Path.of(fileOf(Map.of(MarkKeys.inTable("id_code"), markOf(theirs)), 1));
    Files.delete(file.resolveSibling("." + file.getFileName() + ".crc"));
    Files.setLastModifiedTime(file, FileTime.fromMillis(1_000));
    Dataset<Row> rows = spark.read().parquet(file.toString()).withColumn("name", lit("ann"));
    Dataset<Row> stashed = users().load(rows, "name").frame();
    Dataset<Row> cached = spark.read().parquet(file.toString()).cache();
    try {
      cached.count();
      Files.move(
          Path.of(fileOf(Map.of(MarkKeys.inTable("id_code"), markOf(ours)), 1)),
          file,
          StandardCopyOption.REPLACE_EXISTING);

      assertUnverified(cached, "has changed");
      assertUnverified(stashed, "has changed");
    } finally {
      spark.catalog().clearCache();
    }
  }

  /** Each has another time, and all have one size, as the command's files of an hour may. */
  private void replace(Path file, Dataset<Row> source, long millis) throws Exception {
    Path other = Path.of(fileOf(Map.of(MarkKeys.inTable("id_code"), markOf(source)), 1));
    Files.setLastModifiedTime(other, FileTime.fromMillis(millis));
    Files.createDirectories(file.getParent());
    Files.move(other, file, StandardCopyOption.REPLACE_EXISTING);
  }

  @Test
  void eachJobRefusesAFileThatHasReplacedAnInspectedOne() throws Exception {
    List<Path> files =
        List.of(folder.resolve("an hour/a.parquet"), folder.resolve("an hour/b.parquet"));
    for (Path file : files) {
      replace(file, ours, 1_000);
    }
    Dataset<Row> hour = spark.read().parquet(folder.resolve("an hour").toString());
    Dataset<Row> named = snapshot.decode(hour, "id_code");
    JavaRDD<Row> kept = named.javaRDD();
    List<Runnable> jobs =
        List.of(
            named::collectAsList,
            () -> kept.collectPartitions(new int[] {1}),
            snapshot.decode(hour.sortWithinPartitions("id_code"), "id_code").javaRDD()::count,
            vouched(hour).javaRDD()::count);
    jobs.forEach(Runnable::run);
    for (Path file : files) {
      replace(file, theirs, 2_000);
    }

    for (Runnable job : jobs) {
      assertThatThrownBy(job::run).hasMessageFindingMatch("has changed|" + FORKED);
    }
  }

  @Test
  void aJobOfOnePartitionRefusesAReplacedFileWhoseRowsDoNotTellIt() throws Exception {
    Path file = folder.resolve("hour/a.parquet");
    replace(file, ours, 1_000);
    // So that a shuffle runs after the inspection, as one does whose output was lost.
    spark.conf().set("spark.sql.adaptive.enabled", false);
    List<Executable> checks = new ArrayList<>();
    for (String oldSources : List.of("parquet", "")) {
      spark.conf().set("spark.sql.sources.useV1SourceList", oldSources);
      Dataset<Row> hour = spark.read().parquet(file.toString());
      for (Dataset<Row> rows : List.of(hour.sortWithinPartitions("id_code"), hour.repartition(1))) {
        JavaRDD<Row> kept = snapshot.decode(ours.union(rows), "id_code").javaRDD();
        int[] last = {kept.getNumPartitions() - 1};
        checks.add(
            () ->
                assertThatThrownBy(() -> kept.collectPartitions(last))
                    .hasMessageContaining("has changed"));
      }
    }
    replace(file, theirs, 2_000);

    assertAll(checks);
  }

  @Test
  void aFileThatIsReplacedWhileItsTaskRunsIsRefused() throws Exception {
    String file = folder.resolve("hour/a.parquet").toString();
    String next = folder.resolve("next.parquet").toString();
    replace(Path.of(file), ours, 1_000);
    replace(Path.of(next), theirs, 2_000);
    FilterFunction<Row> replaces =
        row -> {
          var unused = new File(next).renameTo(new File(file));
          return true;
        };
    Dataset<Row> inOneTask =
        copied(ours).filter(replaces).union(spark.read().parquet(file)).coalesce(1);

    assertThatThrownBy(() -> decoded(inOneTask.sortWithinPartitions("id_code")))
        .hasMessageContaining("has changed");
  }

  @Test
  void aReplacementWithTheSameTimeIsRefused() throws Exception {
    Path file = folder.resolve("hour/a.parquet");
    replace(file, ours, 1_000);
    JavaRDD<Row> kept = snapshot.decode(spark.read().parquet(file.toString()), "id_code").javaRDD();
    replace(file, theirs, 1_000);

    assertThatThrownBy(kept::count).hasMessageContaining("has changed");
  }

  @Test
  void aReplacementWithTheSameTimeIsNotNoticedInCachedRows() throws Exception {
    Path file = folder.resolve("hour/a.parquet");
    replace(file, theirs, 1_000);
    Dataset<Row> cached = spark.read().parquet(file.toString()).cache();
    try {
      cached.count();
      replace(file, ours, 1_000);

      assertThat(decoded(cached)).isNotEmpty();
    } finally {
      spark.catalog().clearCache();
    }
  }

  @Test
  void aReplacementWithTheSameTimeIsRefusedBehindAShuffle() throws Exception {
    Path file = folder.resolve("hour/a.parquet");
    replace(file, ours, 1_000);
    spark.conf().set("spark.sql.adaptive.enabled", false);
    Dataset<Row> shuffled = spark.read().parquet(file.toString()).repartition(2);
    JavaRDD<Row> kept = snapshot.decode(shuffled, "id_code").javaRDD();
    replace(file, theirs, 1_000);

    assertThatThrownBy(kept::count).hasMessageContaining("has changed");
  }

  @Test
  void aSessionThatHasOnlyTheFunctionsWritesNoMixtureUnderOneMark() {
    SparkSession unopened = newlyBegun();
    SqlFunctions.register(unopened);

    assertUnverified(mixtureCopiedBy(unopened), "vouches for no code");
  }

  @Test
  void aMixtureThatPlainSparkHasCopiedPassesWithoutItsValues() {
    Dataset<Row> copy = mixtureCopiedBy(newlyBegun());

    assertThat(decoded(copy)).isNotEmpty();
  }

  @Test
  void oneWhoseValuesTellIsRefused() throws Exception {
    Dataset<Row> beside = mixtureCopiedBy(newlyBegun()).withColumn("id", lit("phone"));

    assertUnverified(beside, "value beside it");
  }

  private Dataset<Row> mixtureCopiedBy(SparkSession other) {
    stored("days", List.of(ours, theirs));
    return copied(other.read().parquet(folder + "/days"));
  }

  @Test
  void aRefreshVerifiesNoRowsThatWereCachedBeforeIt() throws Exception {
    for (String oldSources : List.of("parquet", "")) {
      spark.conf().set("spark.sql.sources.useV1SourceList", oldSources);
      Path file = folder.resolve("hour" + oldSources).resolve("a.parquet");
      replace(file, theirs, 1_000);
      Dataset<Row> hour = spark.read().parquet(file.getParent().toString());
      hour.where("id_code > 0").createOrReplaceTempView("few");
      List<Dataset<Row>> caches =
          List.of(hour.withColumn("one", lit(1)).cache(), hour.distinct().cache());
      try {
        caches.forEach(Dataset::count);
        replace(file, ours, 2_000);
        spark.sql("REFRESH TABLE few");

        caches.forEach(cache -> assertUnverified(cache, "has changed"));
      } finally {
        spark.catalog().clearCache();
        spark.conf().unset("spark.sql.sources.useV1SourceList");
      }
    }
  }

  @Test
  void codesAreDecodedBesideRowsOfAFileOfAnyName() throws Exception {
    Path text = Files.writeString(folder.resolve("a list.txt"), "line\n");
    Dataset<String> lines =
        spark.createDataset(spark.sparkContext().textFile(text.toString(), 1), Encoders.STRING());

    assertThat(decoded(lines.crossJoin(copied(ours).hint("broadcast")))).containsExactly("ann");
  }

  @Test
  void anotherScanOfTheSameFolderAddsNoFiles() {
    Dataset<Row> days = stored("days", List.of(ours, theirs));
    days.createOrReplaceTempView("days");
    String query =
        "SELECT * FROM days WHERE hour = 0 AND id_code IN (SELECT id_code FROM days WHERE hour = 1)";
    Dataset<Row> first = days.where("hour = 0").distinct();

    assertThat(decoded(spark.sql(query))).containsExactly("ann");
    assertThat(decoded(first.union(first))).containsExactly("ann", "ann");
  }

  @Test
  void aFilterOnPartitionsLeavesTheirFilesOutAndAJoinDoesNot() {
    Dataset<Row> bob = loaded("bob");
    Dataset<Row> days = stored("days", List.of(ours, bob, theirs));
    Dataset<Row> joined = days.join(spark.range(2).toDF("hour"), "hour");
    List<Dataset<Row>> sound =
        new ArrayList<>(
            List.of(
                days.where("HOUR < 2 AND id_code > 0"),
                days.where("(hour = 0 AND id_code > 0) OR (hour = 1 AND id_code > 1)"),
                joined.where("hour < 2")));
    spark.conf().set("spark.sql.sources.useV1SourceList", "");
    Dataset<Row> byV2 = spark.read().parquet(folder + "/days");
    spark.conf().unset("spark.sql.sources.useV1SourceList");
    sound.add(byV2.where("hour < 2"));

    for (Dataset<Row> codes : sound) {
      assertThat(decoded(codes)).containsExactlyInAnyOrder("ann", "bob");
      assertThat(markOf(copied(codes))).isEqualTo(markOf(bob));
    }
    assertThat(snapshot.decode(days, "id_code").where("hour = 1").count()).isOne();
    assertThatThrownBy(() -> decoded(byV2)).hasMessageContaining(FORKED);
    assertThatThrownBy(() -> decoded(joined)).hasMessageContainingAll(FORKED, "filter");
    Dataset<Row> copy = copied(joined);
    assertUnverified(copy, "vouches for no code");
    assertThat(decoded(vouched(copy))).containsExactlyInAnyOrder("ann", "bob");
  }

  @Test
  void onlyThePathsToTheColumnCount() throws Exception {
    Dataset<Row> others = theirs.toDF("other").localCheckpoint();

    assertThat(decoded(ours.join(others, col("id_code").equalTo(col("other")))))
        .containsExactly("ann");
    assertThat(decoded(ours.union(goneOn(8, 1)))).containsExactly("ann", "ann");
    assertThatThrownBy(() -> decoded(goneOn(8, 1).union(goneOn(9, 1))))
        .hasMessageContaining(FORKED);
  }

  @Test
  void codesKeepTheirMarkInFiles() {
    LoadedFrame loaded = users().load(spark.sql("SELECT 'bob' AS id"), "id");

    assertThat(markOf(stored("encoded", List.of(ours)))).isEqualTo(plain.at(1).mark().toString());
    assertThat(markOf(stored("loaded", List.of(loaded.frame()))))
        .isEqualTo(loaded.result().mark().toString());
  }

  @Test
  void codesThatAreAddedToATableOrAUnionKeepTheirOwnMark() {
    String table = plain.name().replace('-', '_');
    Dataset<Row> bob = users().load(spark.sql("SELECT 'bob' AS id"), "id").frame().drop("id");
    snapshot = users().latest();

    ours.write().saveAsTable(table);
    bob.write().mode("append").saveAsTable(table);
    bob.write().insertInto(table);

    assertThat(decoded(spark.table(table))).containsExactlyInAnyOrder("ann", "bob", "bob");
    assertThat(markOf(stored("union", List.of(ours.union(bob))))).isEqualTo(markOf(bob));
    stored("theirs", List.of(theirs)).drop("hour").write().insertInto(table);
    assertThatThrownBy(() -> decoded(spark.table(table))).hasMessageContaining(FORKED);
  }

  @Test
  void eachInsertOfAStatementGetsTheMarkOfItsOwnCodes() {
    String table = plain.name().replace('-', '_');
    String audit = table + "_audit";
    ours.write().saveAsTable(table);
    ours.write().saveAsTable(audit);
    stored("theirs", List.of(theirs)).createOrReplaceTempView("theirs");

    spark.sql(
        "FROM theirs INSERT INTO %s SELECT id_code INSERT INTO %s SELECT id_code"
            .formatted(table, audit));

    for (String written : List.of(table, audit)) {
      assertThatThrownBy(() -> decoded(spark.table(written))).hasMessageContaining(FORKED);
    }
  }
}
