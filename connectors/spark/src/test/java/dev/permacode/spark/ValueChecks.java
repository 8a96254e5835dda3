package dev.permacode.spark;

import static org.apache.spark.sql.functions.col;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.client.Dictionary;
import dev.permacode.client.LoadResult;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.ValueKind;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.junit.jupiter.api.Test;

/** What the calls give when nothing fails. */
class ValueChecks extends Checks {
  /**
   * More partitions than task slots. Every seventh id is null, and ids repeat across partitions.
   */
  private Dataset<Row> events(int rows, int distinct) {
    return spark
        .range(0, rows, 1, 11)
        .selectExpr(
            "id AS n",
            "if(id % 7 = 0, null, concat('user-', id % " + distinct + ")) AS id",
            "array(id, 1) AS more");
  }

  private Dataset<Row> ids(String expressions) {
    return spark.sql("SELECT explode(array(" + expressions + ")) AS id");
  }

  private static List<Object> column(Dataset<Row> frame, String name) {
    return frame.select(name).collectAsList().stream().map(row -> row.get(0)).toList();
  }

  @Test
  void aLoadIsOneVersionAndItsFrameHasEveryRowWithItsCode() {
    plain.load(Strings.of(List.of("user-1", "user-2", "other")));

    LoadedFrame loaded = users().load(events(70_000, 30_000), "id", "hour-1");

    LoadResult result = loaded.result();
    assertThat(List.of(result.version(), result.rows(), result.nulls(), result.added()))
        .containsExactly(2L, 70_000L, 10_000L, 29_998L);
    assertThat(loaded.frame().columns()).containsExactly("n", "id", "more", "id_code");
    List<Row> rows = assertCodes(loaded.frame(), 70_000);
    assertThat(rows.get(69_999).getList(2)).containsExactly(69_999L, 1L);
    long lookedUpAtFirst = loaded.rowsLookedUp();
    assertThat(lookedUpAtFirst).as("executors kept codes").isLessThan(70_000);
    assertThat(assertCodes(loaded.frame(), 70_000)).isEqualTo(rows);
    assertThat(loaded.rowsLookedUp()).isGreaterThan(lookedUpAtFirst);
  }

  @Test
  void severalColumnsAreReadOnceAndCommitOnlyIfAllMay() {
    Dictionary cities = client.create(plain.name() + "-cities");
    SparkDictionary places = SparkDictionary.open(spark, cities.name());
    // A second read would give other cities.
    Dataset<Row> events =
        events(900, 300)
            .selectExpr(
                "id",
                "concat('user-', n) AS friend",
                "named_struct('n', n, 'city', reflect('java.util.UUID', 'randomUUID')) AS at");
    SparkDictionary both = users().also(users(), "friend");

    assertThatThrownBy(() -> users().also(users().maxNew(5), "friend").load(events, "id"))
        .hasMessageContaining("different options");
    assertThatThrownBy(() -> both.also(places.maxNew(899), "at.city").load(events, "id"))
        .hasMessageContaining("--max-new is 899");
    assertThat(plain.latest().version()).isZero();

    LoadedFrame loaded = both.also(places, "at.city").load(events, "id", "hour");
    assertThat(loaded.results()).extracting(LoadResult::version).containsExactly(1L, 1L, 1L);
    assertThat(loaded.results()).extracting(LoadResult::size).containsOnly(900L);
    List<Row> rows = assertCodes(loaded.frame(), 900);
    Strings names = Strings.of(rows.stream().map(row -> row.getStruct(2).getString(1)).toList());
    assertThat(rows.stream().mapToLong(row -> row.<Long>getAs("at.city_code")).toArray())
        .isEqualTo(cities.latest().encode(names).array());
    assertThat(
            users()
                .latest()
                .decode(loaded.frame(), "friend_code")
                .where("friend = friend_code_value")
                .count())
        .isEqualTo(900);

    assertThat(both.loadValues(events, "id", "hour").version()).isEqualTo(1);
    assertThatThrownBy(() -> both.also(places, "at.city").load(events, "id", "hour"))
        .hasMessageContaining("not in it");
  }

  @Test
  void longValuesAreDecodedInLittleMemory() {
    List<String> urls = List.of("a".repeat(65_000), "b".repeat(64_000));
    long[] codes = plain.load(Strings.of(urls)).codes().array();
    // A window's values come to half a gigabyte.
    Dataset<Row> rows =
        spark
            .range(0, 9000, 1, 1)
            .selectExpr(
                "id", "array(%d, %d, null)[int(id %% 3)] AS code".formatted(codes[0], codes[1]));

    SparkSnapshot snapshot = users().latest();
    Dataset<Row> decoded = snapshot.decode(snapshot.vouch(rows, "code"), "code");

    String right = "octet_length(code_value) <=> array(65000, 64000, null)[int(id % 3)]";
    assertThat(decoded.where(right).count()).isEqualTo(9000);
  }

  @Test
  void aShuffledFrameIsLoadedInLittleMemory() {
    spark.conf().set("spark.permacode.memory", "1m");

    LoadedFrame loaded = users().load(events(150_000, 100_003).repartition(9), "ID");

    assertThat(loaded.result().size())
        .isEqualTo(events(150_000, 100_003).select("id").distinct().count() - 1);
    assertCodes(loaded.frame(), 150_000);
  }

  @Test
  void theSameIdGivesTheSameVersionAndRefusesOtherStrings() {
    users().load(events(7000, 1000), "id", "hour-1");

    LoadedFrame again = users().load(events(7000, 1000).repartition(3), "id", "hour-1");

    assertThat(List.of(again.result().version(), again.result().rows(), again.result().nulls()))
        .containsExactly(1L, 7000L, 1000L);
    assertCodes(again.frame(), 7000);
    assertThatThrownBy(() -> users().load(ids("'user-1', 'new'"), "id", "hour-1"))
        .hasMessageContaining("1 of these rows have values that are not in it");
    assertThat(plain.versions()).hasSize(1);
  }

  @Test
  void aBackfillCommitsTheSameValues() {
    LoadResult result = users().loadValues(events(7000, 1000), "id", "backfill");

    assertThat(List.of(result.rows(), result.nulls(), result.size()))
        .containsExactly(7000L, 1000L, 1000L);
    assertCodes(users().at(1).encode(events(7000, 1000), "id"), 7000);
  }

  @Test
  void rowsWiderThanABatchPassThrough() {
    Dataset<Row> wide = events(60, 9).selectExpr("id", "repeat('x', int(n * 10000)) AS padding");

    List<Row> rows = assertCodes(users().load(wide, "id").frame(), 60);

    assertThat(rows.get(59).getString(1)).isEqualTo("x".repeat(590_000));
  }

  @Test
  void anEmptyFrameCommitsAVersion() {
    LoadedFrame loaded = users().load(events(10, 5).where("false"), "id");

    assertThat(loaded.result().version()).isEqualTo(1);
    assertCodes(loaded.frame(), 0);
  }

  @Test
  void readsSeeOnlyTheirVersion() {
    long ann = plain.load(Strings.of(List.of("ann"))).codes().get(0);
    SparkSnapshot first = users().latest();
    long bob = plain.load(Strings.of(List.of("bob"))).codes().get(0);
    Dataset<Row> both = ids("'ann', null, 'bob'");

    assertThat(column(first.find(both, "id"), "id_code")).containsExactly(ann, null, null);
    assertThatThrownBy(() -> first.encode(both, "id").collectAsList())
        .hasMessageContaining("not in version 1");
    Dataset<Row> encoded = users().at(2).encode(both, "id");
    assertThat(column(encoded, "id_code")).containsExactly(ann, null, bob);
    assertThat(column(users().at(2).decode(encoded, "id_code"), "id_code_value"))
        .containsExactly("ann", null, "bob");
    assertThatThrownBy(() -> first.decode(encoded, "id_code").collectAsList())
        .hasMessageContaining("Code 2, at a row of partition 0, is not in version 1");
    spark.conf().set("spark.permacode.assumeSame", true);
    assertThatThrownBy(() -> first.decode(ids("1, 0"), "id").collectAsList())
        .hasMessageContaining("0 is not a code");
    SparkDictionary devices = SparkDictionary.open(spark, client.create("d" + plain.name()).name());
    assertThatThrownBy(() -> devices.latest().decode(encoded, "id_code"))
        .hasMessageContaining("different dictionaries");
  }

  @Test
  void bytesAreKeptExactly() {
    List<String> hex =
        List.of("", "FF", "FE", "EFBFBD", "3F", "6100", "61", "41", "00".repeat(65_535));
    Dataset<Row> bytes = ids("'" + String.join("','", hex) + "'").selectExpr("unhex(id) AS id");
    Strings same = new Strings();
    hex.stream().map(HexFormat.of()::parseHex).forEach(value -> same.add(value, 0, value.length));

    plain.alter(ValueKind.BYTES);
    Dataset<Row> asText = users().load(bytes.selectExpr("string(id) AS id"), "id").frame();

    List<Long> codes = Arrays.stream(plain.at(1).encode(same).array()).boxed().toList();
    assertThat(plain.latest().size()).isEqualTo(hex.size());
    assertThat(column(asText, "id_code")).isEqualTo(codes);
    assertThat(column(users().load(bytes, "id").frame(), "id_code")).isEqualTo(codes);
    Dataset<Row> decoded = users().at(1).decodeBinary(asText, "id_code");
    assertThat(column(decoded.selectExpr("hex(id_code_value) AS h"), "h")).isEqualTo(hex);
  }

  @Test
  void anIntegerIsItsDecimalText() {
    plain.alter(ValueKind.BYTES);
    long[] codes =
        plain.load(Strings.of(List.of("-42", "7", "007", "18446744073709551615"))).codes().array();

    for (String type : List.of("byte", "int", "long", "decimal(20,0)")) {
      Dataset<Row> numbers = ids("-42, null, 7").select(col("id").cast(type).as("a.`b"));
      Dataset<Row> frame = users().load(numbers, "a.`b").frame();
      assertThat(frame.columns()).containsExactly("a.`b", "a.`b_code");
      assertThat(frame.collectAsList().stream().map(row -> row.get(1)))
          .containsExactly(codes[0], null, codes[1]);
    }
    assertThat(column(users().at(1).encode(ids("18446744073709551615"), "id"), "id_code"))
        .containsExactly(codes[3]);
    assertThat(plain.latest().size()).isEqualTo(4);
  }

  @Test
  void badInputIsRefusedAndCommitsNothing() {
    SparkDictionary users = users();
    for (String value : List.of("1.0D", "1.0F", "1.5", "true", "date'2027-01-01'", "array('a')")) {
      assertThatThrownBy(() -> users.load(ids(value), "id")).hasMessageContaining("cast it");
    }
    assertThatThrownBy(() -> users.load(ids("'a'"), "user"))
        .hasMessage("The frame has no column 'user'. Its columns are: id.");
    assertThatThrownBy(() -> users.load(ids("'a'").withColumn("id_code", col("id")), "id"))
        .hasMessageContaining("'id_code' already");
    assertThatThrownBy(() -> users.load(ids("'a', repeat('x', 65536)"), "id"))
        .isInstanceOfSatisfying(
            PermacodeException.class,
            e -> assertThat(e.kind()).isEqualTo(PermacodeException.Kind.INVALID))
        .hasMessageContaining("65536 bytes");
    assertThatThrownBy(() -> SparkDictionary.open(spark, "typo")).hasMessageContaining("typo");
    spark.conf().set("spark.permacode.memory", "4096");
    assertThatThrownBy(this::users).hasMessageContaining("Give it a unit");
    assertThat(plain.versions()).isEmpty();
  }
}
