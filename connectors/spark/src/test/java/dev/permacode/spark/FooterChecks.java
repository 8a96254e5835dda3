package dev.permacode.spark;

import static org.apache.spark.sql.functions.input_file_name;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.client.Mark;
import dev.permacode.core.MarkKeys;
import java.io.ByteArrayOutputStream;
import java.net.URI;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.apache.arrow.vector.ipc.WriteChannel;
import org.apache.arrow.vector.ipc.message.MessageSerializer;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.FieldType;
import org.apache.arrow.vector.types.pojo.Schema;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.types.DataTypes;
import org.junit.jupiter.api.Test;

/** What a Parquet file's footer vouches for, whoever wrote it. */
class FooterChecks extends MarkChecks {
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
  void aColumnDoesNotTakeTheMarkOfOneThatDiffersOnlyInCase() {
    spark.conf().set("spark.sql.caseSensitive", true);
    Dataset<Row> both =
        stored("both", List.of(theirs.crossJoin(ours.withColumnRenamed("id_code", "ID_code"))));

    assertThatThrownBy(() -> decoded(both.select("id_code"))).hasMessageContaining(FORKED);
    assertThat(decoded(both.selectExpr("ID_code AS id_code"))).containsExactly("ann");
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
    String file =
        fileOf(
            Map.of(
                MarkKeys.inTable("id_code"),
                markOf(ours),
                "ARROW:schema",
                Base64.getEncoder().encodeToString(arrow.toByteArray())),
            1);

    assertThatThrownBy(() -> decoded(spark.read().parquet(file))).hasMessageContaining(FORKED);
  }

  @Test
  void aCopiedMarkPassesOnlyCodesThatHaveTheirValuesBesideThem() throws Exception {
    Map<String, String> notes =
        Map.of(MarkKeys.inTable("id_code"), markOf(ours), "permacode.seal.id_code", "00:");
    Dataset<Row> copy = spark.read().parquet(unsealedFileOf(notes, 1));

    assertUnverified(copy, "has copied the mark");
    assertUnverified(copied(copy), "vouches for no code");
    assertUnverified(copy.selectExpr("*", "'phone' AS id"), "value beside it");
    assertUnverified(copy.selectExpr("*", "string(null) AS id"), "value beside it");
    assertThat(decoded(copy.selectExpr("*", "'ann' AS id"))).containsExactly("ann");
    assertThat(decoded(vouched(copy.selectExpr("*", "'phone' AS id")))).containsExactly("ann");
    assertThat(decoded(copied(ours).selectExpr("*", "string(null) AS id"))).containsExactly("ann");
  }

  @Test
  void oneFileWithNoMarkIsARefusalUnlessItHasNoCodes() {
    Dataset<Row> bare = spark.range(1, 2).toDF("id_code");
    Dataset<Row> nulls = bare.selectExpr("nullif(id_code, 1) AS id_code");
    Dataset<Row> days = stored("days", List.of(ours, nulls, bare.limit(0), bare));

    assertThat(decoded(days.where("hour < 3"))).containsExactlyInAnyOrder("ann", null);
    assertUnverified(days, "has no mark");
    assertUnverified(copied(days), "vouches for no code");
    assertThat(decoded(vouched(days))).containsExactlyInAnyOrder("ann", null, "ann");
  }

  @Test
  void aMarkVouchesForNoLaterCode() throws Exception {
    Dataset<Row> bob = loaded("bob");
    Dataset<Row> merged = marked(markOf(ours), 2);

    assertUnverified(merged, "up to 1, and it has 2");
    assertUnverified(copied(merged.union(bob)), "vouches for no code");
    assertUnverified(marked(markOf(ours).replace(":1:1", ":1:0"), 1), "vouches for no code");
    assertThat(decoded(vouched(merged))).containsExactly("bob");
  }

  @Test
  void aFileWithoutStatisticsIsHeldAgainstItsMarkToo() throws Exception {
    loaded("bob");
    String within = fileOf(Map.of(MarkKeys.inTable("id_code"), markOf(ours)), 1);
    String beyond = fileOf(Map.of(MarkKeys.inTable("id_code"), markOf(ours)), 2);
    dropStatistics(Path.of(within));
    dropStatistics(Path.of(beyond));

    assertThat(decoded(spark.read().parquet(within))).containsExactly("ann");
    assertUnverified(spark.read().parquet(beyond), "up to 1");
  }

  /** The Parquet of Spark 3.5 can't be told to leave them out. */
  private static void dropStatistics(Path file) throws Exception {
    editFooter(file, footer -> footer.row_groups.get(0).columns.get(0).meta_data.unsetStatistics());
  }

  @Test
  void aCopyVouchesForNoCodeThatItsSourcesDidNot() throws Exception {
    Dataset<Row> bob = loaded("bob");
    Dataset<Row> mixed = copied(bob.union(goneOn(8, 2)));

    assertUnverified(mixed, "vouches for no code");
    assertUnverified(copied(mixed.union(bob)), "vouches for no code");
  }

  @Test
  void aMarkThatIsOnlyInFootersGoesWithItsCodes() throws Exception {
    String table = plain.name().replace('-', '_');
    ours.write().saveAsTable(table);
    String later = markOf(loaded("bob"));
    Dataset<Row> bob = spark.read().parquet(fileOf(Map.of(MarkKeys.inTable("id_code"), later), 2));
    Dataset<Row> forked = spark.read().schema("ID_CODE long").parquet(theirs.inputFiles());

    assertThat(markOf(copied(bob))).isEqualTo(later);
    bob.write().mode("append").saveAsTable(table);
    assertThat(decoded(spark.table(table))).containsExactlyInAnyOrder("ann", "bob");
    forked.write().insertInto(table);
    assertThatThrownBy(() -> decoded(spark.table(table))).hasMessageContaining(FORKED);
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

    assertThat(copied(first).count()).isOne();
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

    Dataset<Row> copy = copied(all);

    assertThat(copy.count()).isEqualTo(2);
    assertUnverified(copy, "vouches for no code");
  }

  @Test
  void aFileThatSparkIsSetToSkipNeedsAVouch() throws Exception {
    stored("days", List.of(ours));
    Files.writeString(folder.resolve("days/hour=0/torn.parquet"), "Not a Parquet file at all.");
    spark.conf().set("spark.sql.files.ignoreCorruptFiles", true);
    Dataset<Row> days = spark.read().parquet(folder + "/days");

    assertUnverified(days, "torn.parquet can't be read");
    assertThat(decoded(vouched(days))).containsExactly("ann");
  }

  @Test
  void aSchemaThatIsNoJsonStopsNoPlainWrite() throws Exception {
    String file =
        fileOf(Map.of(SPARK_SCHEMA, "StructType(List(StructField(id_code,LongType,true)))"), 7);

    assertThat(copied(spark.read().parquet(file)).count()).isOne();
  }

  @Test
  void aDamagedMarkStopsOnlyWhatUsesIt() throws Exception {
    Dataset<Row> torn = marked("torn", 1);

    assertThat(torn.localCheckpoint().collectAsList()).hasSize(1);
    assertThatThrownBy(() -> decoded(torn)).hasMessageContaining("damaged");
  }

  @Test
  void abridgedMarksAreJoinedByThatOfAnOpenedDictionary() throws Exception {
    String eras =
        LongStream.rangeClosed(1, 30)
            .mapToObj(version -> ",%016x@%d".formatted(version, version))
            .collect(Collectors.joining());
    Mark whole = new Mark("00000000000000ab", 30, 30, eras);
    WrittenMarks.remember(whole.dictionary(), () -> whole);
    Dataset<Row> june = marked(whole.abridged().toString(), 1);
    Dataset<Row> january = marked("00000000000000ab:1:1,0000000000000001@1", 1);
    Dataset<Row> lost = marked("00000000000000ab:1:1,00000000000000ff@1", 1);

    assertThat(markOf(copied(january.union(june)))).isEqualTo(markOf(june));
    assertThat(Mark.parse(markOf(copied(lost.union(june)))).vouchesUpTo()).isZero();
  }

  @Test
  void theMarksOfTheFirstReleaseStillCount() throws Exception {
    Dataset<Row> old = marked(MarkKeys.OF_FIRST_RELEASE, plain.identity(), 1);
    Dataset<Row> foreign = marked(MarkKeys.OF_FIRST_RELEASE, "0123456789abcdef", 1);

    assertThat(decoded(old.union(ours))).containsExactly("ann", "ann");
    assertThat(decoded(copied(copied(old)))).containsExactly("ann");
    assertThatThrownBy(() -> decoded(old.union(foreign)))
        .hasMessageContaining("different dictionaries");
  }
}
