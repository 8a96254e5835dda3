package dev.permacode.spark;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.spark.sql.functions.col;
import static org.apache.spark.sql.functions.input_file_name;
import static org.apache.spark.sql.functions.lit;
import static org.apache.spark.sql.functions.max;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertAll;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.permacode.client.Mark;
import dev.permacode.core.MarkKeys;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.Strings;
import dev.permacode.spark.plan.Catalyst;
import dev.permacode.spark.plan.Checkpoint;
import dev.permacode.testkit.KnownIssue;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.arrow.vector.ipc.WriteChannel;
import org.apache.arrow.vector.ipc.message.MessageSerializer;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.FieldType;
import org.apache.arrow.vector.types.pojo.Schema;
import org.apache.parquet.bytes.BytesUtils;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Util;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.apache.spark.SparkContext;
import org.apache.spark.api.java.function.FilterFunction;
import org.apache.spark.api.java.function.VoidFunction2;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.execution.LogicalRDD;
import org.apache.spark.sql.streaming.Trigger;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.Metadata;
import org.apache.spark.sql.types.MetadataBuilder;
import org.apache.spark.sql.types.StructType;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/** Codes say where they are from, and are never taken for those of another history. */
class MarkChecks extends Checks {
  private static final String FORKED = "different histories";

  @TempDir Path folder;
  private SparkSnapshot snapshot;
  private Dataset<Row> ours;
  private Dataset<Row> theirs;

  @BeforeEach
  void loadAndFork() {
    plain.load(Strings.of(List.of("ann")));
    snapshot = users().latest();
    ours = snapshot.encode(spark.sql("SELECT 'ann' AS id"), "id").select("id_code");
    Mark forked = new Mark(plain.identity(), 1, 1, ",0000000000000007@1");
    theirs = marked(Mark.KEY, forked.toString());
  }

  private Dataset<Row> marked(String key, String text) {
    return spark
        .range(1, 2, 1, 1)
        .select(col("id").as("id_code", new MetadataBuilder().putString(key, text).build()));
  }

  /** Codes of a history that goes on from ours, in an era of its own. */
  private Dataset<Row> goneOn(long era) {
    return marked(Mark.KEY, markOf(ours).replace(":1:1", ":2:2") + ",%016x@2".formatted(era));
  }

  private List<String> decoded(Dataset<Row> codes) {
    return snapshot.decode(codes, "id_code").select("id_code_value").collectAsList().stream()
        .map(row -> row.getString(0))
        .toList();
  }

  /** A folder with one partition for each frame. Spark takes its schema from the first. */
  private Dataset<Row> stored(String name, List<Dataset<Row>> hours) {
    for (int hour = 0; hour < hours.size(); hour++) {
      hours.get(hour).write().parquet(folder.resolve(name + "/hour=" + hour).toString());
    }
    return spark.read().parquet(folder.resolve(name).toString());
  }

  private static String markOf(Dataset<Row> frame) {
    return frame.schema().apply("id_code").metadata().getString(Mark.KEY);
  }

  @Test
  void codesKeepTheirMarkInFiles() {
    LoadedFrame loaded = users().load(spark.sql("SELECT 'bob' AS id"), "id");

    assertThat(markOf(stored("encoded", List.of(ours)))).isEqualTo(plain.at(1).mark().toString());
    assertThat(markOf(stored("loaded", List.of(loaded.frame()))))
        .isEqualTo(loaded.result().mark().toString());
  }

  /** Runs the command, and gives what it printed. */
  private String command(int status, Object... words) throws Exception {
    List<String> line = new ArrayList<>(List.of(spark.conf().get("spark.checks.launcher")));
    Stream.of(words).map(Object::toString).forEach(line::add);
    Process process = new ProcessBuilder(line).redirectErrorStream(true).start();
    String said = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(said).isEqualTo(status);
    return said;
  }

  @Test
  void theCommandSeesSparksMarks() throws Exception {
    stored("days", List.of(ours, theirs));

    command(
        0,
        "decode",
        plain.name(),
        folder.resolve("days/hour=0"),
        "--column",
        "id_code",
        "--out",
        folder.resolve("values"));
    assertThat(
            command(
                1,
                "decode",
                plain.name(),
                folder.resolve("days/hour=1"),
                "--column",
                "id_code",
                "--out",
                folder.resolve("none")))
        .contains(FORKED);

    assertThat(spark.read().parquet(folder.resolve("values").toString()).head().getString(1))
        .isEqualTo("ann");
  }

  @Test
  void sparkSeesTheCommandsMarks() throws Exception {
    Dataset<Row> input =
        stored(
            "in",
            List.of(
                spark.sql(
                    "SELECT 'ann' AS id, 1.5 AS price, now() AS time, map(1, array(2Y)) AS more")));
    String other = client.create("other-" + plain.name()).name();
    command(
        0,
        "load",
        plain.name(),
        folder.resolve("in"),
        "--column",
        "id",
        "--out",
        folder.resolve("out/ours"));
    command(
        0,
        "load",
        other,
        folder.resolve("in"),
        "--column",
        "id",
        "--out",
        folder.resolve("out/theirs"),
        "--codes-only");

    Dataset<Row> output = spark.read().parquet(folder.resolve("out/ours").toString());

    assertThat(output.drop("id_code").schema()).isEqualTo(input.schema());
    assertThat(markOf(output)).isEqualTo(plain.latest().mark().toString());
    assertThat(decoded(output)).containsExactly("ann");
    Dataset<Row> foreign =
        spark.read().schema("id_code long").parquet(folder.resolve("out/theirs").toString());
    assertThatThrownBy(() -> decoded(foreign)).hasMessageContaining("different dictionaries");
  }

  /** As pyarrow saves an answer of the gateway's, in the place of a table's own codes. */
  @Test
  void aMarkOnAFieldOfArrowsCounts() throws Exception {
    FieldType marked =
        new FieldType(true, new ArrowType.Int(64, true), null, Map.of(Mark.KEY, markOf(theirs)));
    ByteArrayOutputStream arrow = new ByteArrayOutputStream();
    MessageSerializer.serialize(
        new WriteChannel(Channels.newChannel(arrow)),
        new Schema(List.of(new Field("id_code", marked, null))));
    MessageType type = MessageTypeParser.parseMessageType("message m { optional int64 id_code; }");
    String file = folder.resolve("saved.parquet").toString();
    try (ParquetWriter<Group> writer =
        ExampleParquetWriter.builder(new org.apache.hadoop.fs.Path(file))
            .withType(type)
            .withExtraMetaData(
                Map.of(
                    MarkKeys.inTable("id_code"),
                    markOf(ours),
                    "ARROW:schema",
                    Base64.getEncoder().encodeToString(arrow.toByteArray())))
            .build()) {
      writer.write(new SimpleGroup(type).append("id_code", 1L));
    }

    assertThatThrownBy(() -> decoded(spark.read().parquet(file))).hasMessageContaining(FORKED);
  }

  @Test
  void aFrameOfTwoHistoriesIsRefusedAtOnce() {
    Dataset<Row> others = theirs.toDF("other");
    List<Dataset<Row>> mixed =
        List.of(
            theirs,
            ours.union(theirs).distinct(),
            goneOn(8).union(goneOn(9)),
            ours.crossJoin(others).selectExpr("coalesce(id_code, other) AS id_code"),
            ours.crossJoin(others).selectExpr("int(if(id_code > 1, id_code, other)) AS id_code"));

    for (Dataset<Row> codes : mixed) {
      assertThatThrownBy(() -> snapshot.decode(codes, "id_code")).hasMessageContaining(FORKED);
    }
    assertThat(decoded(ours.union(ours).join(others, col("id_code").equalTo(col("other")))))
        .containsExactly("ann", "ann");
    assertThat(decoded(ours.union(goneOn(8)))).containsExactly("ann", "ann");
  }

  @Test
  void everyFileThatIsReadIsChecked() {
    Dataset<Row> days = stored("days", List.of(ours, ours, theirs));
    Dataset<Row> withIds = days.selectExpr("*", "'ann' AS name");
    List<Dataset<Row>> mixed =
        List.of(
            days,
            days.groupBy("id_code").count(),
            days.selectExpr("int(id_code) AS id_code"),
            spark
                .read()
                .schema("ID_CODE long")
                .parquet(folder.resolve("days").toString())
                .toDF("id_code", "hour"),
            ours.union(days.select("id_code").where("hour > 0").repartition(2).cache()),
            users().load(withIds, "name").frame());

    for (Dataset<Row> codes : mixed) {
      assertThatThrownBy(() -> decoded(codes)).hasMessageContainingAll(FORKED, "hour=2");
    }
    spark.catalog().clearCache();
    assertThat(decoded(days.where("hour < 2"))).containsExactly("ann", "ann");
    assertThat(snapshot.decode(days, "id_code").where("hour = 1").count()).isEqualTo(1);
  }

  @Test
  void marksAreFollowedThroughWhatPicksCells() {
    stored("days", List.of(ours, theirs));
    Supplier<Dataset<Row>> read =
        () -> spark.read().schema("id_code long").parquet(folder.resolve("days").toString());
    Dataset<Row> days = read.get();
    List<Dataset<Row>> mixed =
        new ArrayList<>(
            List.of(
                days.dropDuplicates("hour"),
                days.rollup("id_code").count(),
                days.selectExpr("max(id_code) AS id_code", "count(DISTINCT hour)"),
                days.selectExpr("nvl(nullif(id_code, 7), 1) AS id_code"),
                days.selectExpr("lag(id_code) OVER (ORDER BY hour) AS id_code"),
                days.selectExpr("collect_set(id_code) AS all")
                    .selectExpr("explode(all) AS id_code")));
    spark.conf().set("spark.sql.sources.useV1SourceList", "");
    mixed.add(read.get());

    for (Dataset<Row> codes : mixed) {
      assertThatThrownBy(() -> decoded(codes)).hasStackTraceContaining(FORKED);
    }
    assertThatThrownBy(() -> users().load(mixed.get(0), "id_code"))
        .hasMessageContaining("codes already");
    assertThat(decoded(days.selectExpr("count(DISTINCT id_code) AS id_code")))
        .containsExactly("ann");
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
  void marksAreFollowedThroughPivotsSubqueriesAndArrays() {
    stored("days", List.of(ours, theirs));
    spark
        .read()
        .schema("id_code long")
        .parquet(folder.resolve("days").toString())
        .createOrReplaceTempView("days");
    Stream<String> ofArrays =
        Stream.of(
                "array_sort(a)",
                "array_compact(a)",
                "reverse(shuffle(a))",
                "array_union(array(1L), a)",
                "array_intersect(a, a)",
                "array_append(a, 1L)",
                "concat(array(1L), a)")
            .map("SELECT explode(%s) FROM (SELECT collect_set(id_code) a FROM days)"::formatted);
    Stream<String> others =
        Stream.of(
            "SELECT `1` FROM days PIVOT (max(id_code) FOR hour IN (0, 1))",
            "SELECT b FROM (SELECT stack(2, 1L, 1L, 1L, id_code) AS (a, b) FROM days)",
            "SELECT (SELECT max(id_code) FROM days)");

    assertAll(
        Stream.concat(ofArrays, others)
            .map(
                query ->
                    () ->
                        assertThatThrownBy(() -> decoded(spark.sql(query).toDF("id_code")), query)
                            .hasStackTraceContaining(FORKED)));
    Dataset<Row> beside = spark.sql("SELECT stack(1, 1L, id_code) AS (id_code, b) FROM days");
    assertThat(decoded(beside)).containsExactly("ann", "ann");
  }

  /** Each query of the view "days" gives all of its codes, from a union and from a folder. */
  private void assertKeepEveryMark(String... queries) {
    Dataset<Row> bob = loaded("bob");
    List<Executable> checks = new ArrayList<>();
    for (Dataset<Row> second : List.of(bob, theirs)) {
      Dataset<Row> folder = stored(UUID.randomUUID().toString(), List.of(ours, second));
      for (Dataset<Row> days : List.of(ours.union(second), folder)) {
        days.createOrReplaceTempView("days");
        for (String query : queries) {
          Dataset<Row> codes = spark.sql(query).toDF("id_code");
          String copy = UUID.randomUUID().toString();
          checks.add(
              second.equals(bob)
                  ? () -> {
                    assertThat(decoded(codes)).as(query).containsOnly("ann", "bob");
                    assertThat(copied(copy, codes).schema().json()).as(query).contains(markOf(bob));
                  }
                  : () ->
                      assertThatThrownBy(() -> decoded(codes), query)
                          .hasStackTraceContaining(FORKED));
        }
      }
    }
    assertAll(checks);
  }

  @Test
  void marksAreFollowedThroughStructs() {
    assertKeepEveryMark(
        "SELECT inline(array(struct(id_code))) FROM days",
        "SELECT c FROM days LATERAL VIEW inline(array(struct(1L a, 1L b), struct(2L a, id_code b))) AS k, c",
        "SELECT s.id_code FROM (SELECT explode(collect_list(struct(id_code))) s FROM days)",
        "SELECT explode(a.id_code) FROM (SELECT collect_list(struct(7, id_code)) a FROM days)",
        "SELECT max(struct(1, struct(id_code) AS s)).s.id_code FROM days GROUP BY id_code");
  }

  @Test
  void marksAreFollowedThroughLambdasAndZips() {
    String ofLists = "SELECT explode(%s) FROM (SELECT collect_list(id_code) a FROM days)";
    assertKeepEveryMark(
        ofLists.formatted("transform(a, x -> x)"),
        ofLists.formatted("transform(a, (x, i) -> struct(i, x AS c)).c"),
        ofLists.formatted("flatten(transform(a, x -> transform(array(1), y -> x)))"),
        ofLists.formatted("zip_with(transform(a, x -> 7), a, (x, y) -> y)"),
        ofLists.formatted("arrays_zip(transform(a, x -> 7), a).a"),
        "SELECT explode(transform(array_sort(collect_list(struct(1, id_code))), x -> x.id_code)) FROM days");
  }

  @Test
  void marksAreFollowedThroughAWithClauseThatIsNotInlined() {
    assertKeepEveryMark(
        "WITH x AS (SELECT rand() r, 1 k, id_code FROM days) SELECT b.id_code FROM x a JOIN x b ON a.r <= b.r + 1");
  }

  @Test
  void anArrayKeepsItsMarksInFiles() {
    Dataset<Row> bob = loaded("bob");
    Function<List<Dataset<Row>>, Dataset<Row>> throughFiles =
        hours ->
            stored(
                    UUID.randomUUID().toString(),
                    hours.stream().map(it -> it.selectExpr("collect_set(id_code) AS a")).toList())
                .selectExpr("explode(a) AS id_code");

    for (List<Dataset<Row>> sound : List.of(List.of(ours, bob), List.of(ours.union(bob)))) {
      Dataset<Row> copy = copied(UUID.randomUUID().toString(), throughFiles.apply(sound));
      assertThat(markOf(copy)).isEqualTo(markOf(bob));
      assertThat(decoded(copy)).containsExactlyInAnyOrder("ann", "bob");
    }
    assertThatThrownBy(() -> decoded(throughFiles.apply(List.of(ours, theirs))))
        .hasMessageContaining(FORKED);
    assertThatThrownBy(() -> decoded(throughFiles.apply(List.of(ours.union(theirs)))))
        .hasMessageContaining("assumeSame");
  }

  @Test
  void anArrayMayHoldOtherNumbersBesideItsCodes() throws Exception {
    Function<Dataset<Row>, Dataset<Row>> throughFiles =
        codes ->
            stored(
                    UUID.randomUUID().toString(),
                    List.of(codes.selectExpr("array(1800000000, id_code) a")))
                .selectExpr("a[1] AS id_code");

    assertThat(decoded(throughFiles.apply(ours))).containsExactly("ann");
    assertThatThrownBy(() -> decoded(throughFiles.apply(copied("theirs", theirs))))
        .hasMessageContaining(FORKED);
    Dataset<Row> forks = stored("forks", List.of(ours, goneOn(7), goneOn(8)));
    assertThatThrownBy(() -> decoded(throughFiles.apply(forks))).hasMessageContaining("assumeSame");
    Dataset<Row> aliased = throughFiles.apply(theirs);
    KnownIssue.expectFailure(
        "lambdas-and-stored-arrays-hide-marks",
        () -> assertThatThrownBy(() -> decoded(aliased)).hasMessageContaining(FORKED));
  }

  @Test
  void aStoredStructKeepsItsMarkBesideOnesThatAreBuilt() {
    Dataset<Row> bob = loaded("bob");
    Dataset<Row> forked = copied("forked", theirs);
    Function<Dataset<Row>, Dataset<Row>> built = codes -> codes.selectExpr("struct(id_code) AS s");
    Function<Dataset<Row>, Dataset<Row>> besideOurs =
        kept -> built.apply(ours).union(kept.select("s")).distinct().select("s.id_code");
    List<Function<Dataset<Row>, Dataset<Row>>> ways =
        List.of(
            codes -> stored(UUID.randomUUID().toString(), List.of(built.apply(codes))),
            codes -> built.apply(codes).localCheckpoint());

    for (Function<Dataset<Row>, Dataset<Row>> keep : ways) {
      Dataset<Row> sound = besideOurs.apply(keep.apply(bob));
      assertThat(markOf(copied(UUID.randomUUID().toString(), sound))).isEqualTo(markOf(bob));
      assertThatThrownBy(() -> decoded(besideOurs.apply(keep.apply(forked))))
          .hasMessageContaining(FORKED);
    }
  }

  @Test
  void aFieldTakesNoMarkFromThoseBesideIt() {
    ours.crossJoin(theirs.toDF("other")).createOrReplaceTempView("both");
    stored("kept", List.of(spark.table("both"))).createOrReplaceTempView("kept");
    for (String query :
        List.of(
            "SELECT inline(array(struct(other, id_code))) FROM both",
            "SELECT inline(collect_list(struct(id_code, other))) FROM both",
            "SELECT max_by(struct(hour, id_code), struct(hour, other)).id_code id_code FROM kept GROUP BY hour",
            "SELECT inline(arrays_zip(other, id_code)) FROM (SELECT collect_list(other) other, collect_list(id_code) id_code FROM both)",
            "SELECT explode(zip_with(collect_list(other), collect_list(id_code), (x, y) -> y)) id_code FROM both",
            "SELECT s.* FROM (SELECT max(struct(other, id_code)) s FROM both)")) {
      assertThat(decoded(spark.sql(query))).as(query).containsExactly("ann");
      assertThat(markOf(copied(UUID.randomUUID().toString(), spark.sql(query))))
          .isEqualTo(markOf(ours));
    }
  }

  @Test
  void marksAreFollowedThroughRecursion() {
    assumeFalse(Catalyst.SPARK_3, "It has no recursive queries");
    String walk = "WITH RECURSIVE r(c, n) AS (%s UNION ALL %s WHERE n < 1) SELECT c FROM r";
    ours.createOrReplaceTempView("first");
    assertKeepEveryMark(
        walk.formatted("SELECT id_code, 0 FROM days", "SELECT c, n + 1 FROM r"),
        walk.formatted("SELECT id_code, 0 FROM first", "SELECT id_code, n + 1 FROM r, days"),
        ("WITH RECURSIVE r(c, d, n) AS (SELECT 1L, id_code, 0 FROM days"
            + " UNION ALL SELECT d, c, n + 1 FROM r WHERE n < 1) SELECT c FROM r"));
  }

  private Dataset<Row> loaded(String id) {
    LoadedFrame loaded = users().load(spark.sql("SELECT '%s' AS id".formatted(id)), "id");
    snapshot = users().latest();
    return loaded.frame().drop("id");
  }

  private Dataset<Row> copied(String name, Dataset<Row> codes) {
    return stored(name, List.of(codes.select("id_code"))).drop("hour");
  }

  @Test
  void aCopyHasTheMarkOfAllThatItIsMadeOf() {
    Dataset<Row> bob = loaded("bob");
    Dataset<Row> days = stored("days", List.of(ours, bob, theirs));
    List<Dataset<Row>> sound =
        new ArrayList<>(
            List.of(
                ours.union(bob).cache(),
                days.where("hour < 2 AND id_code > 0"),
                days.where("HOUR < 2"),
                days.where("(hour = 0 AND id_code > 0) OR (hour = 1 AND id_code > 1)"),
                days.where("hour = 1").cache()));
    spark.conf().set("spark.sql.sources.useV1SourceList", "");
    sound.add(spark.read().parquet(folder.resolve("days").toString()).where("hour < 2"));
    spark.conf().unset("spark.sql.sources.useV1SourceList");

    for (int i = 0; i < sound.size(); i++) {
      assertThat(markOf(copied("copy" + i, sound.get(i)))).as("copy %d", i).isEqualTo(markOf(bob));
    }
    spark.catalog().clearCache();
  }

  @Test
  void aCopyVouchesForNoCodeThatItsSourcesDidNot() {
    Dataset<Row> bob = loaded("bob");
    Dataset<Row> cat = loaded("cat");
    Dataset<Row> lost = withCode(2, goneOn(8));
    Dataset<Row> days = stored("days", List.of(ours, lost)).drop("hour");
    Dataset<Row> overrun = copied("overrun", withCode(2, ours));
    List<Dataset<Row>> unsound = List.of(days.union(cat), bob.union(lost), overrun.union(cat));

    for (int i = 0; i < unsound.size(); i++) {
      Dataset<Row> copy = copied("copy" + i, unsound.get(i));
      assertThatThrownBy(() -> decoded(copy), "copy %d", i)
          .hasMessageContaining(i == 1 ? "no code" : "up to 1");
    }
    assertThat(decoded(copied("survivors", days.union(cat).where("id_code = 1"))))
        .containsExactly("ann");
  }

  private Dataset<Row> withCode(long code, Dataset<Row> marked) {
    Metadata mark = marked.schema().apply("id_code").metadata();
    return spark.range(code, code + 1).select(col("id").as("id_code", mark));
  }

  @Test
  void aMarkThatIsOnlyInAFooterGoesWithItsCodesIntoATable() {
    String table = plain.name().replace('-', '_');
    ours.write().saveAsTable(table);
    Dataset<Row> bob = loaded("bob");

    unmarked("bob", bob).write().mode("append").saveAsTable(table);
    assertThat(decoded(spark.table(table))).containsExactlyInAnyOrder("ann", "bob");
    unmarked("theirs", theirs).write().insertInto(table);
    assertThatThrownBy(() -> decoded(spark.table(table))).hasMessageContaining(FORKED);
  }

  /** As Spark reads the command's output: with no mark in the schema. */
  private Dataset<Row> unmarked(String name, Dataset<Row> codes) {
    codes.write().parquet(folder.resolve(name).toString());
    return spark.read().schema("id_code long").parquet(folder.resolve(name).toString());
  }

  @Test
  void aCheckpointOfAUnionKeepsTheMarksOfAllItsParts() {
    Dataset<Row> bob = loaded("bob");
    Dataset<Row> plannedBefore = ours.union(theirs);
    plannedBefore.collect();
    List<Dataset<Row>> forked =
        List.of(
            plannedBefore.localCheckpoint(),
            ours.union(theirs).localCheckpoint(false),
            ours.union(theirs).localCheckpoint().where("id_code > 0").localCheckpoint());
    Dataset<Row> sound = ours.union(bob).localCheckpoint();
    Dataset<Row> alone = ours.localCheckpoint();

    assertThat(markOf(copied("copy", sound))).isEqualTo(markOf(bob));
    assertThat(decoded(sound)).containsExactlyInAnyOrder("ann", "bob");
    assertThat(decoded(alone)).containsExactly("ann");
    for (Dataset<Row> codes : forked) {
      assertThatThrownBy(() -> decoded(codes)).hasMessageContaining(FORKED);
      Dataset<Row> twice = codes.as("a").crossJoin(codes.as("b")).select("b.id_code");
      assertThatThrownBy(() -> decoded(twice)).hasMessageContaining(FORKED);
    }
  }

  @Test
  void aCheckpointOfAFolderKeepsTheMarksOfItsFiles() {
    Dataset<Row> bob = loaded("bob");
    Dataset<Row> days = stored("days", List.of(ours, bob, theirs));
    Dataset<Row> all = days.localCheckpoint();
    Dataset<Row> sound = days.where("hour < 2").localCheckpoint();

    assertThatThrownBy(() -> decoded(all)).hasMessageContaining(FORKED);
    assertThat(markOf(copied("copy", sound))).isEqualTo(markOf(bob));
  }

  @Test
  void aCheckpointOfAFolderThatHasBeenRunKeepsTheMarksOfItsFiles() {
    Dataset<Row> bob = loaded("bob");
    Dataset<Row> days = stored("days", List.of(ours, bob, theirs));
    Dataset<Row> early = days.where("hour < 2");
    early.collect();
    Dataset<Row> sound = early.localCheckpoint();
    days.collect();
    Dataset<Row> all = days.localCheckpoint();

    assertThatThrownBy(() -> decoded(all)).hasMessageContaining(FORKED);
    assertThat(markOf(copied("copy", sound))).isEqualTo(markOf(bob));
    assertThat(decoded(early.select("*").localCheckpoint()))
        .containsExactlyInAnyOrder("ann", "bob");
  }

  @Test
  void aCheckpointKeepsAMarkThatItsColumnDoesNotShow() {
    Dataset<Row> events = copied("events", theirs).withColumn("event", lit(1));
    List<Dataset<Row>> frames =
        List.of(
            ours.withColumn("event", lit(2)).union(events).dropDuplicates("event"),
            copied("wide", theirs).selectExpr("int(id_code) AS id_code"),
            events.groupBy("event").agg(max("id_code").as("id_code")),
            unmarked("footers", theirs));

    for (int i = 0; i < frames.size(); i++) {
      Dataset<Row> once = frames.get(i).localCheckpoint();
      for (Dataset<Row> codes : List.of(once, once.where("id_code > 0").localCheckpoint())) {
        assertThatThrownBy(() -> decoded(codes), "frame %d", i).hasMessageContaining(FORKED);
      }
    }
    Dataset<Row> narrow = ours.selectExpr("int(id_code) AS id_code").localCheckpoint();
    assertThat(markOf(copied("copy", narrow))).isEqualTo(markOf(ours));
  }

  @Test
  void aCheckpointKeepsItsMarksOnBothSidesOfAJoinWithItself() {
    Dataset<Row> events = copied("events", theirs).withColumn("event", lit(1));
    for (Dataset<Row> frame :
        List.of(
            events.selectExpr("event", "int(id_code) AS id_code"),
            events.groupBy("event").agg(max("id_code").as("id_code")),
            unmarked("footers", theirs).withColumn("event", lit(1)))) {
      Dataset<Row> kept = frame.localCheckpoint();
      Dataset<Row> joined = kept.groupBy("event").count().join(kept, "event");

      assertThatThrownBy(() -> decoded(joined)).hasMessageContaining(FORKED);
      assertThat(markOf(copied(UUID.randomUUID().toString(), joined))).isEqualTo(markOf(theirs));
    }
  }

  @Test
  void aCheckpointKeepsItsMarksIfTheOtherSideOfItsJoinIsCachedOrPruned() {
    Dataset<Row> events = copied("events", theirs).withColumn("event", lit(1));
    List<Function<Dataset<Row>, Dataset<Row>>> joins =
        List.of(
            kept -> kept.groupBy("event").count().join(kept, "event").cache(),
            kept -> kept.groupBy("event").count().cache().join(kept, "event"),
            kept -> kept.select("event").distinct().join(kept, new String[] {"event"}, "right"),
            kept -> kept.where("false").union(kept),
            kept ->
                kept.select("event").where("false").join(kept, new String[] {"event"}, "right"));
    List<Executable> checks = new ArrayList<>();
    for (int i = 0; i < joins.size(); i++) {
      Dataset<Row> kept = events.selectExpr("event", "int(id_code) AS id_code").localCheckpoint();
      Dataset<Row> joined = joins.get(i).apply(kept);
      String name = "join" + i;
      checks.add(
          () -> assertThatThrownBy(() -> decoded(joined), name).hasMessageContaining(FORKED));
      checks.add(
          () ->
              assertThatThrownBy(() -> decoded(copied(name, joined)), "a copy of %s", name)
                  .hasMessageContaining(FORKED));
      checks.add(
          () ->
              assertThatThrownBy(
                      () -> decoded(joined.select("*").localCheckpoint()),
                      "a checkpoint of %s",
                      name)
                  .hasMessageContaining(FORKED));
    }
    assertAll(checks);
  }

  /** How many jobs it takes to decode a union of so many uses of a checkpoint. */
  private int jobsToDecode(Dataset<Row> kept, int uses) throws Exception {
    SparkContext context = spark.sparkContext();
    String group = UUID.randomUUID().toString();
    context.setJobGroup(group, "", false);
    try {
      decoded(Stream.generate(() -> kept).limit(uses).reduce(Dataset::union).orElseThrow());
    } finally {
      context.clearJobGroup();
    }
    context.listenerBus().waitUntilEmpty(60_000);
    return context.statusTracker().getJobIdsForGroup(group).length;
  }

  @Test
  void aCheckpointThatIsUsedManyTimesTakesJobsInProportion() throws Exception {
    Dataset<Row> table = stored("days", List.of(ours));
    // The footers of a frame that was run before are not read until they are asked for.
    table.collect();
    Dataset<Row> kept = table.localCheckpoint();

    assertThat(jobsToDecode(kept, 8)).isBetween(2, 4 * jobsToDecode(kept, 2));
  }

  @Test
  void aCheckpointThatIsJoinedToItselfTakesNoMarksOfAnotherFrame() {
    Dataset<Row> lookedAt = ours.union(theirs);
    lookedAt.collect();
    Dataset<Row> sound = stored("sound", List.of(ours));
    sound.collect();
    Dataset<Row> kept = sound.localCheckpoint();
    Dataset<Row> counts = kept.groupBy("hour").count();

    assertThat(decoded(kept.join(counts, "hour"))).containsExactly("ann");
    assertThat(decoded(counts.join(kept, "hour"))).containsExactly("ann");
  }

  @Test
  void aCheckpointKeepsTheMarksOfAnArray() {
    Dataset<Row> kept = ours.union(theirs).selectExpr("collect_set(id_code) a").localCheckpoint();

    assertThatThrownBy(() -> decoded(kept.selectExpr("explode(a) AS id_code")))
        .hasMessageContaining(FORKED);
  }

  private void assertRefusalIsAKnownIssue(Dataset<Row> codes) throws Exception {
    KnownIssue.expectFailure(
        "checkpoint-hides-marks",
        () -> assertThatThrownBy(() -> decoded(codes)).hasMessageContaining(FORKED));
  }

  @Test
  void aCheckpointFromBeforeADictionaryWasOpenedKeepsTheMarksOfAllItsParts() {
    stored("days", List.of(ours, theirs));
    SparkSession fresh = begunWith(Thread.currentThread().getContextClassLoader());
    Dataset<Row> days = fresh.read().parquet(folder + "/days");
    Dataset<Row> mixed = days.localCheckpoint();
    Dataset<Row> sound = days.where("hour = 0").localCheckpoint();
    snapshot = SparkDictionary.open(fresh, plain.name()).latest();

    assertThatThrownBy(() -> decoded(mixed)).hasMessageContaining(FORKED);
    assertThatThrownBy(() -> decoded(copied("mixed", mixed))).hasMessageContaining("assumeSame");
    assertThat(decoded(sound)).containsExactly("ann");
    assertThat(decoded(copied("sound", sound))).containsExactly("ann");
  }

  @Test
  void aCheckpointThatTheConnectorDidNotSeeIsTakenOnlyOnTheUsersWord() {
    stored("days", List.of(ours));
    SparkSession fresh = begunWith(SparkSession.class.getClassLoader());
    Dataset<Row> days = fresh.read().parquet(folder + "/days");
    Dataset<Row> early = days.localCheckpoint();
    Dataset<Row> ofRdd = fresh.createDataFrame(days.select("*").javaRDD(), days.schema());
    Dataset<Row> values = fresh.sql("SELECT 'ann' AS id, 7 AS zip_code").localCheckpoint();
    snapshot = SparkDictionary.open(fresh, plain.name()).latest();

    for (Dataset<Row> codes : List.of(early, early.where("hour = 0").localCheckpoint())) {
      assertThatThrownBy(() -> decoded(codes)).hasMessageContainingAll("checkpoint", "assumeSame");
      assertThatThrownBy(() -> copied("refused", codes)).hasMessageContaining("checkpoint");
    }
    assertThat(decoded(days.select("*").localCheckpoint())).containsExactly("ann");
    assertThat(decoded(ofRdd)).containsExactly("ann");
    assertThat(decoded(stored("values", List.of(snapshot.encode(values, "id")))))
        .containsExactly("ann");
    fresh.conf().set("spark.permacode.assumeSame", true);
    snapshot = SparkDictionary.open(fresh, plain.name()).latest();
    assertThat(decoded(early)).containsExactly("ann");
    assertThat(decoded(copied("taken", early))).containsExactly("ann");
  }

  @Test
  void aCheckpointThatTheConnectorDidNotSeeKeepsAMarkThatItsColumnDoesNotShow() throws Exception {
    stored("days", List.of(theirs));
    SparkSession fresh = begunWith(SparkSession.class.getClassLoader());
    Dataset<Row> early =
        fresh
            .read()
            .parquet(folder + "/days")
            .selectExpr("int(id_code) AS id_code")
            .localCheckpoint();
    snapshot = SparkDictionary.open(fresh, plain.name()).latest();

    assertRefusalIsAKnownIssue(early);
  }

  @Test
  void aCheckpointOfAFrameThatHasBeenRunKeepsAMarkThatIsOnlyInFooters() throws Exception {
    Dataset<Row> table = unmarked("declared", theirs);
    table.collect();

    assertThatThrownBy(() -> decoded(table)).hasMessageContaining(FORKED);
    assertRefusalIsAKnownIssue(table.localCheckpoint());
  }

  @Test
  void aCheckpointKeepsAMarkThatIsOnlyInTheFootersOfAColumnOfAnyName() throws Exception {
    unmarked("declared", theirs.withColumnRenamed("id_code", "who"));
    Dataset<Row> table = spark.read().schema("who long").parquet(folder + "/declared");

    assertThatThrownBy(() -> decoded(table.toDF("id_code"))).hasMessageContaining(FORKED);
    assertRefusalIsAKnownIssue(table.localCheckpoint().toDF("id_code"));
  }

  @Test
  void aFrameOfAnRddTakesNoMarksOfAnotherFrame() throws Exception {
    Dataset<Row> lookedAt = ours.union(theirs);
    lookedAt.collect();
    Dataset<Row> sound = stored("sound", List.of(ours));
    Dataset<Row> again = spark.createDataFrame(sound.javaRDD(), sound.schema());

    KnownIssue.expectFailure(
        "checkpoint-hides-marks",
        () -> assertThatCode(() -> decoded(again)).doesNotThrowAnyException());
  }

  /** A stream with one batch for each frame. */
  private Dataset<Row> streamOf(String name, StructType schema, List<Dataset<Row>> batches)
      throws Exception {
    Path landing = Files.createDirectory(folder.resolve(name));
    for (int i = 0; i < batches.size(); i++) {
      Path hour = folder.resolve(name + i);
      batches.get(i).coalesce(1).write().parquet(hour.toString());
      try (Stream<Path> files = Files.list(hour)) {
        Path file = files.filter(it -> it.toString().endsWith(".parquet")).findAny().orElseThrow();
        Files.setLastModifiedTime(
            Files.copy(file, landing.resolve(i + ".parquet")),
            FileTime.fromMillis(1000L * (i + 1)));
      }
    }
    spark.conf().set("spark.sql.streaming.checkpointLocation", folder + "/progress");
    return spark
        .readStream()
        .schema(schema)
        .option("maxFilesPerTrigger", 1)
        .parquet(landing.toString());
  }

  /** What {@code use} gave for each batch, or why it was refused. */
  private List<String> eachBatch(Dataset<Row> stream, Function<Dataset<Row>, Object> use)
      throws Exception {
    return eachBatch(UUID.randomUUID().toString(), "update", stream, use);
  }

  /** A stream goes on from where the last of its name ended. */
  private List<String> eachBatch(
      String name, String mode, Dataset<Row> stream, Function<Dataset<Row>, Object> use)
      throws Exception {
    List<String> outcomes = new CopyOnWriteArrayList<>();
    VoidFunction2<Dataset<Row>, Long> each =
        (batch, number) -> {
          // Spark 4 fails a batch whose state was never read.
          batch.count();
          try {
            outcomes.add(use.apply(batch).toString());
          } catch (PermacodeException refusal) {
            outcomes.add(refusal.getMessage());
          }
        };
    stream
        .writeStream()
        .outputMode(mode)
        .queryName(name)
        .foreachBatch(each)
        .trigger(Trigger.AvailableNow())
        .start()
        .awaitTermination();
    return outcomes;
  }

  @Test
  void eachBatchHasItsOwnMarksWhateverWasDoneWithTheOneBefore() throws Exception {
    for (StructType schema : List.of(ours.schema(), StructType.fromDDL("id_code long"))) {
      String name = "landing" + schema.equals(ours.schema());
      List<String> outcomes =
          eachBatch(
              streamOf(name, schema, List.of(ours, theirs, ours)),
              batch -> {
                batch.collect();
                return decoded(batch);
              });

      assertThat(outcomes).hasSize(3).startsWith("[ann]").endsWith("[ann]");
      assertThat(outcomes.get(1)).contains(FORKED);
    }
  }

  @Test
  void aStreamsStateKeepsTheMarksOfEarlierBatches() throws Exception {
    Dataset<Row> bob = loaded("bob");
    Dataset<Row> late = streamOf("late", ours.schema(), List.of(bob, ours));
    Dataset<Row> mixed = streamOf("mixed", ours.schema(), List.of(theirs, ours));

    assertThat(
            eachBatch(
                late.groupBy("id_code").count(),
                batch -> markOf(copied(UUID.randomUUID().toString(), batch))))
        .containsExactly(markOf(bob), markOf(bob));
    assertThat(eachBatch(mixed.groupBy("id_code").count(), this::decoded))
        .hasSize(2)
        .allMatch(outcome -> outcome.contains(FORKED));
  }

  @Test
  void aStreamsStateKeepsItsMarksWhenItIsStartedAgain() throws Exception {
    Supplier<Dataset<Row>> totals =
        () ->
            spark
                .readStream()
                .schema(ours.schema())
                .parquet(folder + "/landing")
                .groupBy("id_code")
                .count();
    streamOf("landing", ours.schema(), List.of(theirs));
    assertThat(eachBatch("totals", "complete", totals.get(), this::decoded))
        .singleElement()
        .matches(outcome -> outcome.contains(FORKED));
    ours.write().mode("append").parquet(folder + "/landing");
    List<String> outcomes = eachBatch("totals", "complete", totals.get(), this::decoded);

    assertThat(outcomes).hasSize(1);
    KnownIssue.expectFailure(
        "checkpoint-hides-marks", () -> assertThat(outcomes.get(0)).contains(FORKED));
  }

  /** Checkpoints of hours 0 and 1. The first is made while another thread makes the second. */
  private List<Dataset<Row>> checkpointedAtOnce(Dataset<Row> days) throws Exception {
    Path begun = folder.resolve("begun");
    Path mayEnd = folder.resolve("may-end");
    String[] signs = {begun.toString(), mayEnd.toString()};
    FilterFunction<Row> waiting =
        row -> {
          Files.writeString(Path.of(signs[0]), "");
          waitUntil(() -> Files.exists(Path.of(signs[1])));
          return true;
        };
    // Its shuffle runs after it is planned, and before its RDD is made.
    CompletableFuture<Dataset<Row>> slow =
        CompletableFuture.supplyAsync(
            () -> days.where("hour = 1").filter(waiting).distinct().localCheckpoint());
    waitUntil(() -> Files.exists(begun) || slow.isDone());
    Dataset<Row> quick = days.where("hour = 0").localCheckpoint(false);
    Files.createFile(mayEnd);
    return List.of(quick, slow.join());
  }

  @Test
  void aCheckpointIsNotTakenForThatOfAnotherThread() throws Exception {
    Dataset<Row> days = stored("days", List.of(ours, theirs));
    Dataset<Row> forked = checkpointedAtOnce(days).get(1);

    assertThatThrownBy(() -> decoded(forked)).hasMessageContaining(FORKED);
    assertThat(decoded(days.where("hour = 0").localCheckpoint())).containsExactly("ann");
  }

  @Test
  void aCheckpointIsNotRefusedForThatOfAnotherThread() throws Exception {
    Dataset<Row> sound = checkpointedAtOnce(stored("days", List.of(ours, theirs))).get(0);

    KnownIssue.expectFailure(
        "checkpoint-hides-marks",
        () -> assertThatCode(() -> decoded(sound)).doesNotThrowAnyException());
  }

  @Test
  void aCheckpointKeepsItsMarksHoweverManyFollowIt() {
    Dataset<Row> both = ours.union(theirs).localCheckpoint();
    for (int round = 0; round < 130; round++) {
      both.select("*").localCheckpoint(false).queryExecution().optimizedPlan();
    }

    assertThatThrownBy(() -> decoded(both)).hasMessageContaining(FORKED);
  }

  @Test
  void aTornFileThatIsNeverReadStopsNoPlainWrite() throws Exception {
    Dataset<Row> zips = spark.range(1).toDF("id_code");
    stored("sales", List.of(zips, zips));
    Files.writeString(folder.resolve("sales/hour=1/torn.parquet"), "Not a Parquet file at all.");
    Dataset<Row> sales = spark.read().parquet(folder + "/sales");
    sales.createOrReplaceTempView("sales");
    Dataset<Row> first =
        spark.sql("SELECT * FROM sales WHERE hour = (SELECT int(min(id)) FROM range(3))");

    assertThat(copied("copy", first).count()).isOne();
  }

  @Test
  void aFileThatFailsOnlyAsAWriteIsPlannedGetsNoMarkOfOthers() throws Exception {
    stored("days", List.of(ours, theirs));
    Dataset<Row> days = spark.read().schema("id_code long").parquet(folder + "/days");
    days.createOrReplaceTempView("days");
    String file =
        URI.create(days.where("hour = 1").select(input_file_name()).head().getString(0)).getPath();
    byte[] whole = Files.readAllBytes(Path.of(file));
    Files.write(Path.of(file), new byte[whole.length]);
    UDF1<Long, Long> mend =
        any -> {
          Files.write(Path.of(file), whole);
          return any;
        };
    spark.udf().register("mend", mend, DataTypes.LongType);
    // A subquery runs between the plan and the scan.
    Dataset<Row> all =
        spark.sql("SELECT * FROM days WHERE id_code > (SELECT min(mend(id)) FROM range(1))");

    assertThatThrownBy(() -> copied("copy", all)).hasStackTraceContaining("hour=1");
    Files.write(Path.of(file), whole);
    assertThatThrownBy(() -> decoded(copied("again", all))).hasMessageContaining("assumeSame");
  }

  @Test
  void aSchemaThatIsNoJsonStopsNoPlainWrite() throws Exception {
    MessageType type = MessageTypeParser.parseMessageType("message m { required int64 id_code; }");
    try (ParquetWriter<Group> writer =
        ExampleParquetWriter.builder(new org.apache.hadoop.fs.Path(folder + "/old/a.parquet"))
            .withType(type)
            .withExtraMetaData(
                Map.of(
                    "org.apache.spark.sql.parquet.row.metadata",
                    "StructType(List(StructField(id_code,LongType,true)))"))
            .build()) {
      writer.write(new SimpleGroup(type).append("id_code", 7L));
    }
    Dataset<Row> old = spark.read().parquet(folder + "/old");

    assertThat(copied("copy", old).count()).isOne();
    assertThat(old.localCheckpoint().count()).isOne();
  }

  @Test
  void theNotesOfAColumnsQueriesShareTheirSettings() {
    Dataset<Row> days = stored("days", List.of(ours, ours, ours));
    for (int hour = 0; hour < 3; hour++) {
      days.where("hour = " + hour).collect();
    }
    Attribute column = (Attribute) days.queryExecution().analyzed().outputSet().head();

    List<Backing.Unread> noted =
        Checkpoints.behind(
                new Checkpoint(Integer.MAX_VALUE, true, column, List.of(column.exprId())))
            .unread();
    assertThat(noted).hasSize(3);
    assertThat(noted.stream().map(each -> each.files().hadoop()).distinct()).hasSize(1);
  }

  @Test
  void aCheckpointHoldsOnToNoFiles() {
    stored("sales", List.of(spark.range(1).selectExpr("id AS zip_code", "id AS cents")));
    Dataset<Row> kept = spark.read().parquet(folder + "/sales").localCheckpoint();
    LogicalRDD leaf = (LogicalRDD) kept.queryExecution().analyzed();

    assertThat(leaf.outputSet().size()).isEqualTo(3);
    for (var columns = leaf.outputSet().iterator(); columns.hasNext(); ) {
      Attribute next = columns.next();
      Checkpoint column = new Checkpoint(leaf.rdd().id(), true, next, List.of(next.exprId()));
      assertThat(Checkpoints.behind(column).unread()).isEmpty();
    }
  }

  @Test
  void aCopyKeepsTheMarksThatADeclaredSchemaLacks() {
    assertThat(markOf(copied("copy", unmarked("declared", theirs)))).isEqualTo(markOf(theirs));
  }

  @Test
  void aCopyKeepsTheMarkOfAColumnOfAnyName() throws Exception {
    unmarked("declared", theirs.withColumnRenamed("id_code", "who"));
    Dataset<Row> table = spark.read().schema("who long").parquet(folder + "/declared");
    Dataset<Row> copy = stored("copy", List.of(table));

    assertThatThrownBy(() -> snapshot.decode(table, "who").collect()).hasMessageContaining(FORKED);
    KnownIssue.expectFailure(
        "spark-writes-other-marks",
        () ->
            assertThatThrownBy(() -> snapshot.decode(copy, "who").collect())
                .hasMessageContaining(FORKED));
  }

  @Test
  void aStreamGivesNoGoodMarkToCodesThatTheirOwnRefuses() throws Exception {
    Dataset<Row> rows = streamOf("mixed", ours.schema(), List.of(ours.union(theirs)));

    assertThatThrownBy(() -> writeToFiles(rows, "refused")).hasMessageContaining("assumeSame");
    spark.conf().set("spark.permacode.assumeSame", true);
    assertThat(writeToFiles(rows, "taken").count()).isEqualTo(2);
  }

  private Dataset<Row> writeToFiles(Dataset<Row> stream, String name) throws Exception {
    String path = folder.resolve(name).toString();
    stream.writeStream().trigger(Trigger.AvailableNow()).start(path).awaitTermination();
    return spark.read().parquet(path);
  }

  @Test
  void aFrameThatHasBeenRunIsNotTakenForALaterQuery() {
    Dataset<Row> both = ours.union(theirs);
    both.collect();
    ours.select("*").collect();
    Dataset<Row> kept = both.localCheckpoint();

    assertThatThrownBy(() -> decoded(kept)).hasMessageContaining(FORKED);
  }

  @Test
  void aFrameThatHasBeenRunIsNotTakenForALaterCheckpoint() throws Exception {
    Dataset<Row> both = ours.union(theirs);
    both.collect();
    ours.select("*").localCheckpoint();
    Dataset<Row> kept = both.localCheckpoint();

    assertRefusalIsAKnownIssue(kept);
  }

  @Test
  void aPartitionThatAJoinLeavesOutSpoilsNoCopy() throws Exception {
    Dataset<Row> bob = loaded("bob");
    Dataset<Row> days = stored("days", List.of(ours, bob, theirs));
    Dataset<Row> copy = copied("copy", days.join(spark.range(2).toDF("hour"), "hour"));

    assertThat(copy.count()).isEqualTo(2);
    KnownIssue.expectFailure(
        "spark-writes-other-marks", () -> assertThat(markOf(copy)).isEqualTo(markOf(bob)));
  }

  @Test
  void aStreamWritesFilesWithTheMarkOfTheirCodes() throws Exception {
    Dataset<Row> rows = streamOf("days", ours.schema(), List.of(ours, loaded("bob")));
    Dataset<Row> written = writeToFiles(rows, "copy");

    assertThat(written.count()).isEqualTo(2);
    KnownIssue.expectFailure(
        "spark-writes-other-marks",
        () -> assertThatCode(() -> decoded(written)).doesNotThrowAnyException());
  }

  @Test
  void codesKeepTheirMarkWhereTheOptimizerDropsIt() {
    Dataset<Row> events = ours.withColumn("event", lit(1));
    List<Dataset<Row>> frames =
        List.of(
            events.dropDuplicates("event"),
            events.na().fill(1),
            events.join(ours, "id_code", "full"));

    for (int i = 0; i < frames.size(); i++) {
      assertThat(copied("copy" + i, frames.get(i)).schema().apply("id_code").metadata().json())
          .as("%s", frames.get(i).queryExecution().optimizedPlan())
          .contains(markOf(ours));
    }
  }

  @Test
  void abridgedMarksAreJoinedByThatOfAnOpenedDictionary() {
    String eras =
        LongStream.rangeClosed(1, 30)
            .mapToObj(version -> ",%016x@%d".formatted(version, version))
            .collect(Collectors.joining());
    Mark whole = new Mark("00000000000000ab", 30, 30, eras);
    Marks.remember(whole.dictionary(), () -> whole);
    Dataset<Row> june = marked(Mark.KEY, whole.abridged().toString());
    Dataset<Row> january = marked(Mark.KEY, "00000000000000ab:1:1,0000000000000001@1");
    Dataset<Row> lost = marked(Mark.KEY, "00000000000000ab:1:1,00000000000000ff@1");

    assertThat(markOf(copied("sound", january.union(june)))).isEqualTo(markOf(june));
    assertThat(Mark.parse(markOf(copied("forked", lost.union(june)))).vouchesUpTo()).isZero();
  }

  @Test
  void aDamagedMarkStopsNoPlainQuery() {
    assertThat(marked(Mark.KEY, "torn").localCheckpoint().collectAsList()).hasSize(1);
  }

  @Test
  void codesThatShareNoMarkAreWrittenUnderOneThatVouchesForNone() {
    Dataset<Row> mixed = copied("mixed", ours.union(theirs));

    assertThatThrownBy(() -> decoded(mixed)).hasMessageContaining("assumeSame");
    assertThatThrownBy(() -> decoded(copied("again", mixed.union(ours))))
        .hasMessageContaining("assumeSame");
  }

  @Test
  void theMarkOfAnEmptyVersionVouchesForNoCode() {
    Dataset<Row> empty = marked(Mark.KEY, markOf(ours).replace(":1:1", ":1:0"));
    Dataset<Row> first = marked(Mark.KEY, plain.at(0).mark().toString());

    assertThatThrownBy(() -> decoded(copied("empty", empty))).hasMessageContaining("assumeSame");
    assertThatThrownBy(() -> decoded(copied("first", first))).hasMessageContaining("assumeSame");
  }

  @Test
  void aFileWithoutStatisticsIsHeldAgainstItsMarkToo() throws Exception {
    loaded("bob");
    for (long highest = 1; highest <= 2; highest++) {
      MessageType type = MessageTypeParser.parseMessageType("message m {optional int64 id_code;}");
      String file = folder.resolve(highest + ".parquet").toString();
      try (ParquetWriter<Group> writer =
          ExampleParquetWriter.builder(new org.apache.hadoop.fs.Path(file))
              .withType(type)
              .withExtraMetaData(Map.of(MarkKeys.inTable("id_code"), markOf(ours)))
              .build()) {
        writer.write(new SimpleGroup(type));
        writer.write(new SimpleGroup(type).append("id_code", highest));
      }
      dropStatistics(Path.of(file));
    }

    assertThat(decoded(spark.read().parquet(folder.resolve("1.parquet").toString())))
        .containsExactly(null, "ann");
    assertThatThrownBy(() -> decoded(spark.read().parquet(folder.resolve("2.parquet").toString())))
        .hasMessageContaining("up to 1");
  }

  /** The Parquet of Spark 3.5 can't be told to leave them out. */
  private static void dropStatistics(Path file) throws Exception {
    byte[] bytes = Files.readAllBytes(file);
    int length = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getInt(bytes.length - 8);
    int start = bytes.length - 8 - length;
    FileMetaData footer = Util.readFileMetaData(new ByteArrayInputStream(bytes, start, length));
    footer.row_groups.get(0).columns.get(0).meta_data.unsetStatistics();
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    out.write(bytes, 0, start);
    Util.writeFileMetaData(footer, out);
    out.write(BytesUtils.intToBytes(out.size() - start));
    out.write(bytes, bytes.length - 4, 4);
    Files.write(file, out.toByteArray());
    Files.delete(file.resolveSibling("." + file.getFileName() + ".crc"));
  }

  @Test
  void aFilesMarkVouchesForNoLaterCode() {
    plain.load(Strings.of(List.of("bob")));
    snapshot = users().latest();
    Metadata first = ours.schema().apply("id_code").metadata();
    Dataset<Row> merged =
        stored("merged", List.of(spark.range(1, 3).select(col("id").as("id_code", first))));

    assertThatThrownBy(() -> decoded(merged)).hasMessageContainingAll("up to 1", "assumeSame");
    spark.conf().set("spark.permacode.assumeSame", true);
    assertThat(decoded(merged)).containsExactlyInAnyOrder("ann", "bob");
  }

  @Test
  void aFileThatSparkIsSetToSkipIsSkipped() throws Exception {
    stored("days", List.of(ours));
    Files.writeString(folder.resolve("days/hour=0/torn.parquet"), "Not a Parquet file at all.");
    spark.conf().set("spark.sql.files.ignoreCorruptFiles", true);

    assertThat(decoded(spark.read().parquet(folder.resolve("days").toString())))
        .containsExactly("ann");
  }

  @Test
  void theMarksOfTheFirstReleaseStillCount() {
    Dataset<Row> old = marked("permacode.dictionary", plain.identity());
    Dataset<Row> foreign = marked("permacode.dictionary", "0123456789abcdef");

    assertThat(decoded(stored("ours", List.of(old, ours)))).containsExactly("ann", "ann");
    assertThat(decoded(copied("again", copied("copy", old)))).containsExactly("ann");
    for (Dataset<Row> codes : List.of(foreign, stored("mixed", List.of(old, foreign)))) {
      assertThatThrownBy(() -> decoded(codes)).hasMessageContaining("different dictionaries");
    }
  }

  @Test
  void codesAreNotLoadedAsValues() {
    Dataset<Row> unmarked = spark.range(5, 6).toDF("id_code");
    List<Dataset<Row>> codes =
        List.of(
            ours,
            ours.selectExpr("string(id_code) AS id_code"),
            stored("days", List.of(unmarked, theirs)));

    for (Dataset<Row> frame : codes) {
      assertThatThrownBy(() -> users().load(frame, "id_code"))
          .hasMessageContaining("codes already");
      assertThatThrownBy(() -> users().loadValues(frame, "id_code", "backfill"))
          .hasMessageContaining("codes already");
    }
    assertThat(plain.versions()).hasSize(1);
    assertThat(users().exact().load(ours, "id_code").result().added()).isEqualTo(1);
  }
}
