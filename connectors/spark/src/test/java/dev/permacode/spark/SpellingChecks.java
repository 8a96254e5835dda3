package dev.permacode.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.values.Fraction;
import dev.permacode.core.values.ValueKind;
import java.nio.file.Path;
import java.util.List;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The dictionary's rule for values holds for every row of a frame. */
class SpellingChecks extends Checks {
  private static final String UUID =
      "regexp_replace(md5(string(id)), '(.{8})(.{4})(.{4})(.{4})', '$1-$2-$3-$4-')";

  private Dataset<Row> ids(String spelling, int from, int to, int partitions) {
    return spark.range(from, to, 1, partitions).selectExpr(spelling + " AS id");
  }

  private Dataset<Row> ids(String spelling) {
    return ids(spelling, 0, 400, 2);
  }

  private static List<Row> codes(Dataset<Row> frame) {
    return frame.select("id_code").collectAsList();
  }

  private void assertRefused(SparkDictionary users, Dataset<Row> frame, String... words) {
    int versions = plain.versions().size();
    assertThatThrownBy(() -> users.load(frame, "id"))
        .isInstanceOfSatisfying(
            PermacodeException.class,
            e -> assertThat(e.kind()).isEqualTo(PermacodeException.Kind.INVALID))
        .hasMessageContainingAll(words);
    assertThat(plain.versions()).hasSize(versions);
  }

  @Test
  void anotherSpellingOfAUuidIsRefusedOrReadAsOne() {
    List<Row> expected = codes(users().load(ids(UUID), "id").frame());

    for (String spelling : List.of("upper(" + UUID + ")", "unhex(md5(string(id)))")) {
      assertRefused(users(), ids(spelling), "of partition", "--as uuid");
      LoadedFrame loaded = users().as("uuid").load(ids(spelling), "id", spelling.substring(0, 5));
      assertThat(loaded.result().added()).isZero();
      assertThat(codes(loaded.frame())).isEqualTo(expected);
      loaded.unpersist();
      assertThat(codes(loaded.frame())).isEqualTo(expected);
      assertThat(codes(users().latest().as("uuid").encode(ids(spelling), "id")))
          .isEqualTo(expected);
    }
    assertThat(users().as("uuid").loadValues(ids("upper(" + UUID + ")"), "id", "upper").version())
        .isEqualTo(2);
    assertRefused(users().as("uuid"), ids("if(id = 9, 'guest', " + UUID + ")"), "row 10", "guest");
  }

  @Test
  void integersThatAToolHasRewrittenAreRefusedOrReadAsIntegers() {
    String integer = "id * 44790728";
    List<Row> expected = codes(users().load(ids(integer), "id").frame());

    for (String spelling :
        List.of(
            integer + " || '.0'",
            "double(" + integer + ")",
            "cast(" + integer + " AS decimal(38,10))")) {
      assertRefused(users(), ids(spelling), "integer");
      assertThat(codes(users().as("integer").load(ids(spelling), "id").frame()))
          .isEqualTo(expected);
    }
    assertRefused(users().as("integer"), ids("double(id + 1234567890123456789)"), "lost digits");
    assertRefused(users().as("integer"), ids("float(id)"), "cast it");
  }

  @Test
  void aLargeDecimalIsExactAtAnyScale() {
    String integer = "if(id < 200, id * 10, 1234567890123456789 + id)";
    List<Row> expected = codes(users().load(ids(integer), "id").frame());

    for (int scale : List.of(1, 6)) {
      Dataset<Row> decimals = ids("cast(%s AS decimal(28,%d))".formatted(integer, scale));
      assertThat(codes(users().latest().as("integer").find(decimals, "id"))).isEqualTo(expected);
      assertThat(codes(users().as("integer").load(decimals, "id").frame())).isEqualTo(expected);
    }
    assertRefused(users().as("integer"), ids("cast(id + 0.5 AS decimal(9,2))"), "0.5");
  }

  @Test
  void aDictionarysOwnKindNeedsNoOption() {
    SparkDictionary users = users();
    List<Row> expected = codes(users.load(ids(UUID), "id").frame());
    Dataset<Row> upper = ids("upper(" + UUID + ")");

    plain.alter(ValueKind.UUID);

    assertThat(codes(users.latest().find(upper, "id"))).isEqualTo(expected);
    assertThat(codes(users.load(upper, "id").frame())).isEqualTo(expected);
    assertRefused(users.exact(), ids("'guest'"), "not a UUID");
    assertRefused(users.as("integer"), upper, "holds its values as uuid");
  }

  @Test
  void oneOddFileInAPartitionIsNamed(@TempDir Path folder) {
    users().load(ids(UUID), "id");
    ids(UUID, 1000, 21_000, 1).write().parquet(folder.resolve("good").toString());
    ids("upper(" + UUID + ")", 0, 1, 1).write().parquet(folder.resolve("odd").toString());
    spark.conf().set("spark.sql.files.minPartitionNum", 1);

    assertRefused(users(), spark.read().parquet(folder + "/*"), "/odd/part-", "two codes");
  }

  @Test
  void twoSpellingsAreFoundThoughNoPartitionHasBoth() {
    assertRefused(users(), ids("if(id = 7, 'USER_', 'user_') || id", 0, 12, 12), "two codes");
  }

  @Test
  void invalidValuesGetNullsUpToTheShareOfTheWholeFrame() {
    plain.alter(rule -> rule.withKind(ValueKind.UUID).withNulls(List.of("none")));
    String cell = "CASE WHEN id < 4 THEN 'guest' WHEN id = 399 THEN 'none' ELSE " + UUID + " END";
    Dataset<Row> dirty = ids(cell, 0, 400, 4);
    assertRefused(users(), dirty, "4 of 400 rows", "\"guest\" (4)", "--max-invalid 1%");

    plain.alter(rule -> rule.withMaxInvalid(Fraction.parse("1%")));
    LoadedFrame loaded = users().load(dirty, "id", "hour");
    List<Row> expected = codes(loaded.frame());
    assertThat(expected).hasSize(400).filteredOn(row -> row.isNullAt(0)).hasSize(5);
    assertThat(codes(users().latest().find(dirty, "id"))).isEqualTo(expected);
    assertThatThrownBy(() -> codes(users().latest().encode(dirty, "id")))
        .hasMessageContaining("not a UUID")
        // Spark logs it.
        .hasMessageNotContaining("guest");

    // Rows that are read again, and a rerun, go by the version's own rule.
    plain.alterExactly(rule -> rule.withKind(ValueKind.BYTES).withNulls(List.of()));
    loaded.unpersist();
    for (LoadedFrame run : List.of(loaded, users().load(dirty, "id", "hour"))) {
      assertThat(List.of(run.result().nulls(), run.result().invalid())).containsExactly(1L, 4L);
      assertThat(codes(run.frame())).isEqualTo(expected);
    }
  }

  @Test
  void aRerunOfOtherRowsIsHeldToTheShareToo() {
    users().as("uuid").loadValues(ids(UUID), "id", "hour");

    assertThatThrownBy(() -> users().as("uuid").loadValues(ids("string(id)"), "id", "hour"))
        .hasMessageContainingAll("is committed", "400 of 400 rows");
  }

  @Test
  void exactAndARerunRaiseNoSuspicion() {
    Dataset<Row> withMarkers = ids("if(id % 9 = 0, 'NULL', " + UUID + ")");
    assertRefused(users(), withMarkers, "--null 'NULL'");

    assertCodes(users().exact().load(withMarkers, "id", "hour-1").frame(), 400);

    assertThat(users().load(withMarkers, "id", "hour-1").result().version()).isEqualTo(1);
    spark.conf().set("spark.permacode.exact", true);
    assertCodes(users().load(ids("upper(" + UUID + ")"), "id").frame(), 400);
  }
}
