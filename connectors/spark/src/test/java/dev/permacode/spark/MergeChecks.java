package dev.permacode.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.permacode.sql.Bitmaps;
import dev.permacode.testkit.KnownIssue;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/** SQL refuses to merge the sets that the command refuses to. */
class MergeChecks extends Checks {
  @Test
  void setsOfTwoDictionariesAreCountedOnlyApart(@TempDir Path folder) throws Exception {
    Path rows = Files.writeString(folder.resolve("rows.csv"), "id\nann\n");
    for (String kind : List.of("users", "devices")) {
      String name = client.create(kind + plain.name()).name();
      Path coded = folder.resolve(kind);
      command(0, "load", name, rows, "--column=id", "--out", coded);
      command(
          0, "bitmap", coded, "--column=id_code", "--table", "--out", folder + "/t/kind=" + kind);
      SparkDictionary.open(spark, name)
          .latest()
          .encode(spark.sql("SELECT 'ann' AS id"), "id")
          .createOrReplaceTempView(kind);
    }
    spark.read().parquet(folder + "/t").createOrReplaceTempView("t");
    String users = "SELECT permacode_bitmap_agg(id_code) AS b FROM users";

    assertAll(
        refused(
            "different dictionaries",
            "SELECT permacode_union_agg(bitmap) FROM t",
            "SELECT permacode_intersect_agg(CASE WHEN kind > 'a' THEN bitmap END) FROM t",
            "SELECT permacode_union_agg(bitmap) OVER () FROM t",
            "SELECT permacode_union_agg(piece) FROM t LATERAL VIEW inline(permacode_split(bitmap)) AS part, piece GROUP BY part",
            "SELECT permacode_and(b, bitmap) FROM t, (" + users + ") WHERE kind = 'devices'",
            "SELECT permacode_or((" + users + "), bitmap) FROM t WHERE kind = 'devices'",
            "SELECT permacode_bitmap_agg(id_code) FROM (TABLE users UNION ALL TABLE devices)"),
        refused(
            "would miscount",
            "SELECT bitmap_count(bitmap) FROM t WHERE kind = 'users'",
            "SELECT bitmap_or_agg(b) FROM (" + users + ")"));
    for (String sound :
        List.of(
            "SELECT permacode_count(permacode_union_agg(bitmap)) FROM t WHERE kind = 'devices'",
            "SELECT permacode_count(permacode_and(("
                + users
                + "), bitmap)) FROM t WHERE kind = 'users'",
            "SELECT permacode_count(permacode_bitmap_agg(users.id_code * 10 + devices.id_code)) FROM users, devices",
            "SELECT max(permacode_count(bitmap)) FROM t",
            "SELECT bitmap_count(bitmap_construct_agg(id_code)) FROM users")) {
      assertThat(spark.sql(sound).head().getLong(0)).as(sound).isOne();
    }
  }

  @Test
  void soAreThoseThatSparkHasWritten(@TempDir Path folder) throws Exception {
    for (String kind : List.of("users", "devices")) {
      SparkDictionary.open(spark, client.create(kind + plain.name()).name())
          .load(spark.sql("SELECT 'ann' AS id"), "id")
          .frame()
          .selectExpr("permacode_bitmap_agg(id_code) AS bitmap")
          .write()
          .parquet(folder + "/kind=" + kind);
    }
    var merged = spark.read().parquet(folder.toString()).selectExpr("permacode_union_agg(bitmap)");

    assertThatThrownBy(merged::collectAsList).hasMessageContaining("different dictionaries");
    assertThat(command(1, "count", folder)).contains("different dictionaries");

    spark
        .read()
        .parquet(folder + "/kind=users")
        .selectExpr("permacode_union_agg(IF(length(bitmap) > 0, bitmap, null)) AS bitmap")
        .write()
        .parquet(folder + "/again");
    assertThat(command(0, "decode", "users" + plain.name(), folder + "/again", "--out=-"))
        .contains("ann");
  }

  @Test
  void thePartsOfASplitBitmapKeepItsMark(@TempDir Path folder) throws Exception {
    users()
        .load(spark.sql("SELECT 'ann' AS id"), "id")
        .frame()
        .selectExpr("permacode_bitmap_agg(id_code) AS b")
        .createOrReplaceTempView("whole");
    for (String query :
        List.of(
            "SELECT piece AS bitmap FROM whole LATERAL VIEW inline(permacode_split(b)) AS part, piece",
            "SELECT one.bitmap FROM whole LATERAL VIEW explode(permacode_split(b)) AS one")) {
      spark.sql(query).write().mode("overwrite").parquet(folder + "/parts");
      assertThat(command(0, "decode", plain.name(), folder + "/parts", "--out=-")).contains("ann");
    }
  }

  @Test
  void setsWithNoMarkAreMergedWithMarkedOnesOnlyOnTheUsersWord(@TempDir Path folder)
      throws Exception {
    users()
        .load(spark.sql("SELECT 'ann' AS id"), "id")
        .frame()
        .selectExpr("permacode_bitmap_agg(id_code) AS bitmap")
        .write()
        .parquet(folder + "/day=1");
    spark.sql("SELECT permacode_bitmap_agg(1) AS bitmap").write().parquet(folder + "/day=2");
    spark.read().parquet(folder.toString()).createOrReplaceTempView("days");
    String count = "SELECT permacode_count(permacode_union_agg(bitmap)) FROM days";

    assertAll(refused("has no mark", count));
    assertThat(spark.sql(count + " WHERE day = 2").head().getLong(0)).isOne();
    spark.conf().set("spark.permacode.assumeSame", true);
    assertThat(spark.sql(count).head().getLong(0)).isOne();
    spark.sql("SELECT bitmap FROM days").write().parquet(folder + "/all");
    assertThat(command(0, "decode", plain.name(), folder + "/all", "--out=-")).contains("ann");
  }

  @Test
  void setsWhoseMarkVouchesForNoCodeAreNotMerged(@TempDir Path folder) throws Exception {
    for (String kind : List.of("users", "devices")) {
      SparkDictionary.open(spark, client.create(kind + plain.name()).name())
          .load(spark.sql("SELECT 'ann' AS id"), "id")
          .frame()
          .selectExpr("permacode_bitmap_agg(id_code) AS bitmap")
          .write()
          .parquet(folder + "/" + kind);
    }
    var users = spark.read().parquet(folder + "/users");
    users.union(spark.read().parquet(folder + "/devices")).write().parquet(folder + "/mixed");
    var mixed = spark.read().parquet(folder + "/mixed");
    mixed.createOrReplaceTempView("mixed");
    mixed.union(users).createOrReplaceTempView("more");

    assertAll(
        refused(
            "vouches for no code",
            "SELECT permacode_union_agg(bitmap) FROM mixed",
            "SELECT permacode_union_agg(bitmap) FROM more"));
    spark.table("more").write().parquet(folder + "/copy");
    assertThat(command(1, "decode", "users" + plain.name(), folder + "/copy", "--out=-"))
        .contains("different dictionaries");
    spark.read().parquet(folder + "/copy").createOrReplaceTempView("copy");
    assertAll(refused("vouches for no code", "SELECT permacode_union_agg(bitmap) FROM copy"));
  }

  @Test
  void aRunningUnionOfVerifiedSetsIsWrittenWithAMark(@TempDir Path folder) throws Exception {
    users()
        .load(spark.sql("SELECT 'ann' AS id"), "id")
        .frame()
        .selectExpr("permacode_bitmap_agg(id_code) AS bitmap")
        .selectExpr("permacode_union_agg(bitmap) OVER () AS bitmap")
        .write()
        .parquet(folder + "/total");
    assertThat(command(0, "decode", plain.name(), folder + "/total", "--out=-")).contains("ann");
  }

  @Test
  void codesAreTracedThroughAWithTableAndAWindow(@TempDir Path folder) {
    for (String kind : List.of("users", "devices")) {
      SparkDictionary.open(spark, client.create(kind + plain.name()).name())
          .load(spark.sql("SELECT '" + kind + "' AS id"), "id")
          .frame()
          .write()
          .parquet(folder + "/" + kind);
      spark.read().parquet(folder + "/" + kind).createOrReplaceTempView(kind);
    }
    String count = "SELECT permacode_count(permacode_bitmap_agg(id_code)) FROM ";
    // Spark keeps such a table apart, since it is read twice and must give the same rows.
    String drawn = "WITH drawn AS (SELECT *, rand() AS lot FROM ids) ";
    String[] queries = {
      drawn + count + "drawn WHERE lot <= (SELECT max(lot) FROM drawn)",
      drawn + "SELECT (" + count + "drawn), max(lot) FROM drawn",
      count + "(SELECT last(id_code) OVER (PARTITION BY id) AS id_code FROM ids)",
      count + "(SELECT lag(id_code, 0) OVER (ORDER BY id) AS id_code FROM ids)",
      count + "(SELECT max_by(id_code, id) AS id_code FROM ids GROUP BY id)"
    };

    spark.sql("CREATE TEMP VIEW ids AS TABLE users UNION ALL TABLE devices");
    assertAll(
        refused("different dictionaries", queries),
        refused(
            "different dictionaries",
            count
                + "(SELECT lag(u.id_code, 1, d.id_code) OVER (ORDER BY u.id) AS id_code FROM users u, devices d)"));

    spark.sql("CREATE OR REPLACE TEMP VIEW ids AS TABLE users");
    for (String query : queries) {
      assertThat(spark.sql(query).head().getLong(0)).as(query).isOne();
    }
    String decode = "SELECT permacode_decode(%s OVER (ORDER BY id), 'users%s') FROM ids";
    assertThat(spark.sql(decode.formatted("max(id_code)", plain.name())).head().getString(0))
        .isEqualTo("users");
    assertAll(
        refused(
            "not verified",
            decode.formatted("sum(id_code)", plain.name()),
            decode.formatted("lag(id_code, 1, 1)", plain.name())));
  }

  @Test
  void setsOfTwoDictionariesAreRefusedBehindACheckpoint() throws Exception {
    for (String kind : List.of("users", "devices")) {
      SparkDictionary.open(spark, client.create(kind + plain.name()).name())
          .load(spark.sql("SELECT 'ann' AS id"), "id")
          .frame()
          .selectExpr("permacode_bitmap_agg(id_code) AS bitmap")
          .localCheckpoint()
          .createOrReplaceTempView(kind);
    }
    var merged = spark.sql("SELECT permacode_or(users.bitmap, devices.bitmap) FROM users, devices");
    assertThatThrownBy(merged::collectAsList).hasStackTraceContaining("different dictionaries");
    assertThat(
            spark
                .sql(
                    "SELECT permacode_count(permacode_or(a.bitmap, b.bitmap)) FROM users a, users b")
                .head()
                .getLong(0))
        .isOne();
  }

  @Test
  void soAreThoseThatAreMadeOfCheckpointedCodes() throws Exception {
    for (String kind : List.of("users", "devices")) {
      var codes =
          SparkDictionary.open(spark, client.create(kind + plain.name()).name())
              .load(spark.sql("SELECT 'ann' AS id"), "id")
              .frame()
              .localCheckpoint();
      codes.createOrReplaceTempView(kind);
      codes
          .selectExpr("array(permacode_bitmap_agg(id_code)) AS sets")
          .localCheckpoint()
          .createOrReplaceTempView("sets_of_" + kind);
    }
    for (String query :
        List.of(
            "SELECT permacode_bitmap_agg(id_code) FROM (TABLE users UNION ALL TABLE devices)",
            "SELECT permacode_union_agg(sets[0]) FROM (TABLE sets_of_users UNION ALL TABLE sets_of_devices)")) {
      assertThatThrownBy(() -> spark.sql(query).collect(), query)
          .hasStackTraceContaining("different dictionaries");
    }
  }

  @Test
  void aTagGoesThroughACastAndThroughAListOfCodes() throws Exception {
    String sets = "(SELECT permacode_bitmap_agg(id_code) AS b FROM %s)";
    List<String> ways =
        List.of(
            "SELECT int(id_code) AS code FROM %s",
            "SELECT decimal(id_code) AS code FROM %s",
            "SELECT explode(permacode_codes(b)) AS code FROM " + sets,
            "SELECT posexplode(codes) AS (n, code) FROM (SELECT permacode_codes(b) AS codes FROM "
                + sets
                + ")");
    for (String kind : List.of("users", "devices")) {
      SparkDictionary.open(spark, client.create(kind + plain.name()).name())
          .load(spark.sql("SELECT 'ann' AS id"), "id")
          .frame()
          .createOrReplaceTempView(kind);
    }
    for (String way : ways) {
      List<byte[]> cells =
          Stream.of("users", "devices")
              .map(kind -> spark.sql(way.formatted(kind)).selectExpr("permacode_bitmap_agg(code)"))
              .map(frame -> frame.head().<byte[]>getAs(0))
              .toList();
      assertThat(Bitmaps.codes(cells.get(0))).as(way).containsExactly(1);
      assertThatThrownBy(() -> Bitmaps.or(cells.get(0), cells.get(1)), way)
          .hasMessageContaining("different dictionaries");
    }
  }

  @Test
  void aVouchForABitmapsCodesGoesByItsMark(@TempDir Path folder) throws Exception {
    String other = client.create("other" + plain.name()).name();
    SparkDictionary.open(spark, other).load(spark.sql("SELECT 'xia' AS id"), "id");
    users()
        .load(spark.sql("SELECT 'ann' AS id"), "id")
        .frame()
        .selectExpr("permacode_bitmap_agg(id_code) AS bitmap")
        .write()
        .parquet(folder + "/sets");
    spark.read().parquet(folder + "/sets").createOrReplaceTempView("sets");
    for (String codes :
        List.of(
            "explode(permacode_codes(bitmap)) AS code FROM sets",
            "int(n) AS code FROM (SELECT permacode_union_agg(bitmap) AS b FROM sets) LATERAL VIEW explode(permacode_codes(b)) AS n",
            "explode(permacode_codes((SELECT permacode_union_agg(bitmap) FROM sets))) AS code")) {
      String decode = "SELECT permacode_decode(%s, '%s') FROM (SELECT " + codes + ")";
      UnaryOperator<String> vouchedAs =
          name -> decode.formatted("permacode_vouch(code, '" + name + "')", name);

      assertAll(
          refused("different dictionaries", vouchedAs.apply(other)),
          refused("not verified", decode.formatted("code", plain.name())));
      assertThat(spark.sql(vouchedAs.apply(plain.name())).head().getString(0)).isEqualTo("ann");
    }
  }

  @Test
  void groupsThatKeepTwoDictionariesApartAreCounted() throws Exception {
    for (String kind : List.of("users", "devices")) {
      SparkDictionary.open(spark, client.create(kind + plain.name()).name())
          .load(spark.sql("SELECT 'ann' AS id, '" + kind + "' AS kind"), "id")
          .frame()
          .createOrReplaceTempView(kind);
    }
    var apart =
        spark.sql(
            "SELECT permacode_bitmap_agg(id_code) FROM (TABLE users UNION ALL TABLE devices) GROUP BY kind");

    KnownIssue.expectFailure(
        "spark-refuses-sets-that-it-keeps-apart",
        () -> assertThatCode(apart::collectAsList).doesNotThrowAnyException());
  }

  private Executable refused(String reason, String... queries) {
    return () ->
        assertAll(
            Stream.of(queries)
                .map(
                    query ->
                        () ->
                            assertThatThrownBy(() -> spark.sql(query).collect(), query)
                                .hasMessageContaining(reason)));
  }
}
