package dev.permacode.spark;

import static org.apache.spark.sql.functions.col;
import static org.apache.spark.sql.functions.lit;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.permacode.client.Mark;
import dev.permacode.core.MarkKeys;
import dev.permacode.testkit.KnownIssue;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.spark.api.java.function.MapFunction;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.Test;

/** What is not on the list is refused, and written with no good mark, until the user vouches. */
class VouchChecks extends MarkChecks {
  /** Ways to hand codes on, by what a refusal says of them. */
  private static final List<Map.Entry<String, UnaryOperator<Dataset<Row>>>> BREAKS =
      List.of(
          Map.entry("a checkpoint", Dataset::localCheckpoint),
          Map.entry("an RDD", it -> it.sparkSession().createDataFrame(it.javaRDD(), it.schema())),
          Map.entry(
              "SerializeFromObject",
              it -> it.map((MapFunction<Row, Row>) row -> row, Encoders.row(it.schema()))),
          Map.entry("coalesce in Project", it -> it.na().fill(1)),
          Map.entry("a cast to int", it -> it.selectExpr("int(id_code) id_code")),
          Map.entry(
              "Window", it -> it.selectExpr("lag(id_code, 0) OVER (ORDER BY id_code) id_code")),
          Map.entry("Expand", it -> it.rollup("id_code").count().where("id_code > 0")),
          Map.entry("Generate", it -> it.selectExpr("explode(collect_list(id_code)) id_code")));

  @Test
  void aRefusalNamesTheBreakAndAVouchGoesOn() {
    Dataset<Row> days = stored("days", List.of(ours, loaded("bob"))).select("id_code");

    assertAll(
        BREAKS.stream()
            .map(
                way ->
                    () -> {
                      Dataset<Row> codes = way.getValue().apply(days);
                      assertUnverified(codes, way.getKey());
                      assertThat(decoded(vouched(codes))).containsExactlyInAnyOrder("ann", "bob");
                    }));
  }

  @Test
  void aCopyOfUnverifiedCodesHasNoGoodMark() {
    Dataset<Row> days = stored("days", List.of(ours, theirs)).select("id_code");

    assertAll(
        BREAKS.stream()
            .map(way -> () -> assertUnverified(copied(way.getValue().apply(days)), ".parquet")));
    assertUnverified(copied(ours.union(days.localCheckpoint())), "vouches for no code");
  }

  @Test
  void aVouchKeepsTheFramesShapeAndGivesItsCopiesTheMark() {
    Dataset<Row> bob = loaded("bob");
    Dataset<Row> rows = spark.sql("VALUES (7, 2, 'x'), (8, null, 'y')").toDF("n", "id_code", "n");
    Dataset<Row> codes = snapshot.vouch(rows, "ID_CODE");

    assertThat(codes.columns()).containsExactly("n", "id_code", "n");
    assertThat(codes.collectAsList()).hasToString("[[7,2,x], [8,null,y]]");
    assertThat(markOf(codes)).isEqualTo(markOf(copied(codes))).isEqualTo(markOf(bob));
  }

  @Test
  void aVouchTakesNoCodeThatIsKnownToBeWrong() {
    for (long code : List.of(-1L, 0L, 2L)) {
      Dataset<Row> codes = vouched(spark.range(code, code + 1).toDF("id_code"));
      assertThatThrownBy(codes::collect)
          .hasMessageMatching("(?s).*(not a code|not in version 1).*");
    }
    assertThatThrownBy(() -> vouched(ours.localCheckpoint().union(theirs)).collect())
        .hasMessageContaining(FORKED);
    SparkSnapshot devices =
        SparkDictionary.open(spark, client.create("d" + plain.name()).name()).latest();
    assertThatThrownBy(() -> devices.vouch(ours, "id_code"))
        .hasMessageContaining("different dictionaries");
    assertThatThrownBy(() -> vouched(spark.sql("SELECT '1' AS id_code")))
        .hasMessageContaining("codes are integers");
  }

  @Test
  void assumeSameVouchesForASession() {
    Dataset<Row> kept = ours.localCheckpoint();
    spark.conf().set("spark.permacode.assumeSame", true);
    Dataset<Row> copy = copied(kept);

    assertThat(decoded(kept)).containsExactly("ann");
    assertThat(decoded(spark.range(1, 2).toDF("id_code"))).containsExactly("ann");
    assertThatThrownBy(() -> decoded(theirs.localCheckpoint())).hasMessageContaining(FORKED);
    assertThat(Mark.parse(markOf(copied(kept.union(theirs)))).vouchesUpTo()).isZero();
    spark.conf().unset("spark.permacode.assumeSame");
    assertThat(decoded(copy)).containsExactly("ann");
  }

  @Test
  void aCheckpointIsRefusedWhateverCameBeforeIt() throws Exception {
    Dataset<Row> both = ours.union(theirs);
    both.collect();
    ours.select("*").localCheckpoint();
    assertUnverified(both.localCheckpoint(), "a checkpoint");

    stored("days", List.of(ours, theirs));
    SparkSession unopened = newlyBegun();
    Dataset<Row> days = unopened.read().parquet(folder + "/days");
    Dataset<Row> early = days.localCheckpoint();
    Dataset<Row> narrow = days.selectExpr("int(id_code) AS id_code").localCheckpoint();
    Files.move(folder.resolve("days"), folder.resolve("elsewhere"));
    snapshot = SparkDictionary.open(unopened, plain.name()).latest();

    assertUnverified(early, "a checkpoint");
    assertUnverified(narrow, "a checkpoint");
    assertUnverified(copied(early), "vouches for no code");
  }

  @Test
  void aVouchedFrameTakesNoMarksOfAnother() {
    ours.union(theirs).collect();
    Dataset<Row> sound = copied(ours);
    Dataset<Row> again = vouched(spark.createDataFrame(sound.javaRDD(), sound.schema()));

    assertThat(decoded(again)).containsExactly("ann");
    assertThat(markOf(copied(again))).isEqualTo(markOf(ours));
  }

  @Test
  void aMarkThatIsLostOrPutOnByHandIsARefusal() throws Exception {
    Dataset<Row> byHand =
        spark
            .range(1, 2)
            .select(col("id").as("id_code", ours.schema().apply("id_code").metadata()));
    assertUnverified(byHand, "Range");
    assertUnverified(copied(byHand), "vouches for no code");
    Dataset<Row> arrays = stored("arrays", List.of(byHand.selectExpr("array(7, id_code) a")));
    assertUnverified(arrays.selectExpr("a[1] AS id_code"), "getarrayitem");
    Dataset<Row> structs = stored("structs", List.of(ours.selectExpr("struct(id_code) s")));
    assertUnverified(structs.select("s.id_code"), "getstructfield");

    theirs.toDF("who").write().parquet(folder + "/declared");
    Dataset<Row> table = spark.read().schema("who long").parquet(folder + "/declared");
    assertUnverified(stored("copy", List.of(table)).selectExpr("who AS id_code"), "has no mark");
    assertUnverified(table.localCheckpoint().toDF("id_code"), "a checkpoint");
  }

  @Test
  void onlyParquetsOwnCellsAreVerified() {
    ours.write().orc(folder + "/orc");
    ours.withColumn("n", lit(1)).write().partitionBy("id_code").parquet(folder + "/named");
    Dataset<Row> values =
        snapshot.decode(ours, "id_code").selectExpr("bigint(id_code_value) AS id_code");

    assertUnverified(spark.read().orc(folder + "/orc"), "OrcFileFormat");
    assertUnverified(spark.read().parquet(folder + "/named"), "folders' names");
    assertUnverified(values, "Generate");
  }

  @Test
  void textThatCodesOnlyChooseIsLoaded() {
    Dataset<Row> rows = copied(ours).crossJoin(spark.range(1).selectExpr("'n' || id AS name"));
    for (String text :
        List.of(
            "max_by(name, id_code)",
            "element_at(array(name), int(id_code))",
            "max(struct(id_code, name)).name",
            "first(map(id_code, name))[1]",
            "map_values(map(id_code, name))[0]",
            "sort_array(collect_list(struct(id_code, name))).name[0]",
            "arrays_zip(collect_list(id_code), collect_list(name))[0]['1']")) {
      users().load(rows.selectExpr(text + " AS id"), "id");
    }
    for (String pairs :
        List.of("inline(collect_list(struct(id_code, name)))", "explode(map(id_code, name))")) {
      users().load(rows.selectExpr(pairs + " AS (code, id)"), "id");
    }
    assertThat(plain.latest().size()).isEqualTo(2);
    assertThatThrownBy(
            () -> users().load(rows.selectExpr("max_by(string(id_code), name) AS id"), "id"))
        .hasMessageContaining("codes already");
  }

  @Test
  void codesAreNotLoadedOutOfOtherTypes() {
    Dataset<Row> rows = copied(ours);
    assertAll(
        Stream.of(
                "to_json(struct(id_code))",
                "to_csv(struct(id_code))",
                "to_json(map('user', array(struct(id_code))))",
                "string(struct(id_code))",
                "max(struct(7, id_code)).id_code",
                "collect_list(struct(7, id_code)).id_code[0]",
                "bigint(id_code / 1)",
                "encode(string(id_code), 'utf-8')")
            .map(
                text ->
                    () ->
                        assertThatThrownBy(
                                () -> users().load(rows.selectExpr(text + " AS id"), "id"), text)
                            .hasMessageContaining("codes already")));
  }

  @Test
  void textIsLoadedOutOfJsonThatAlsoHasCodes() throws Exception {
    Dataset<Row> names =
        ours.selectExpr("get_json_object(to_json(struct(id_code, 'bob' AS name)), '$.name') AS id");
    KnownIssue.expectFailure(
        "spark-refuses-sets-that-it-keeps-apart",
        () -> assertThatCode(() -> users().load(names, "id")).doesNotThrowAnyException());
  }

  @Test
  void cachedCodesAreDecodedAfterTheirFileIsDeleted() throws Exception {
    String file = fileOf(Map.of(MarkKeys.inTable("id_code"), markOf(ours)), 1);
    Dataset<Row> cached = spark.read().parquet(file).cache();
    try {
      assertThat(decoded(cached)).containsExactly("ann");
      Files.delete(Path.of(file));
      KnownIssue.expectFailure(
          "spark-refuses-sets-that-it-keeps-apart",
          () -> assertThatCode(() -> decoded(cached)).doesNotThrowAnyException());
    } finally {
      spark.catalog().clearCache();
    }
  }

  @Test
  void codesAreNotLoadedAsValues() throws Exception {
    Dataset<Row> inFooters =
        spark.read().parquet(fileOf(Map.of(MarkKeys.inTable("id_code"), markOf(theirs)), 1));
    List<Dataset<Row>> codes =
        new ArrayList<>(
            List.of(
                ours,
                ours.selectExpr("string(id_code) AS id_code"),
                ours.selectExpr("coalesce(string(id_code), 'unknown') AS id_code"),
                inFooters.selectExpr("trim('u' || id_code) AS id_code"),
                ours.localCheckpoint(),
                inFooters.withColumn("n", lit(1)).dropDuplicates("n"),
                stored("days", List.of(spark.range(5, 6).toDF("id_code"), theirs))));
    BREAKS.stream().skip(3).forEach(way -> codes.add(way.getValue().apply(inFooters)));

    for (Dataset<Row> frame : codes) {
      assertThatThrownBy(
              () -> users().load(frame, "id_code"), "%s", frame.queryExecution().analyzed())
          .hasMessageContaining("codes already");
    }
    assertThatThrownBy(() -> users().loadValues(ours, "id_code", "backfill"))
        .hasMessageContaining("codes already");
    assertThat(plain.versions()).hasSize(1);
    assertThat(users().exact().load(ours, "id_code").result().added()).isEqualTo(1);
    Dataset<Row> values = snapshot.decode(ours, "id_code").selectExpr("trim(id_code_value) AS id");
    assertThat(users().load(values, "id").result().added()).isZero();
  }
}
