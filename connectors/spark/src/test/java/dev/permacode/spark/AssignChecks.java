package dev.permacode.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.permacode.client.Dictionary;
import dev.permacode.core.values.ValueKind;
import dev.permacode.spark.plan.Catalyst;
import dev.permacode.testkit.Page;
import java.nio.file.Path;
import java.util.List;
import org.apache.spark.sql.Row;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** permacode_assign, which makes a write one load. */
class AssignChecks extends Checks {
  @TempDir Path folder;

  private List<Row> run(String statement) {
    return spark
        .sql(
            statement
                .replace("$ID", "permacode_assign(id, $D)")
                .replace("$D", "'" + plain.name() + "'"))
        .collectAsList();
  }

  @BeforeEach
  void makeTables() {
    run(
        "CREATE TEMP VIEW events AS SELECT int(id % 3) AS day, if(id % 50 = 0, null, 'u' || id % 700) AS id FROM range(0, 3000, 1, 4)");
    run(
        "CREATE TABLE coded (day int, id string, id_code bigint) USING parquet LOCATION '"
            + folder
            + "/coded'");
  }

  @AfterEach
  void dropTables() {
    List.of("coded", "made").forEach(table -> run("DROP TABLE IF EXISTS " + table));
  }

  @Test
  void anInsertIsOneLoadWhoseCodesAreMarked() throws Exception {
    run("CREATE TEMP VIEW arrivals AS SELECT day, id AS who FROM events");
    Page page = Page.read("docs/sql.md").section("Assigning").replacing("'user_id'", "$D");

    run(page.examples("sql").get(0));

    assertThat(plain.latest().version()).isOne();
    assertThat(plain.latest().size()).isEqualTo(686);
    assertCodes(spark.table("coded"), 3000);
    assertThat(run("SELECT * FROM coded WHERE NOT id <=> permacode_decode(id_code, $D)")).isEmpty();
    assertThat(spark.sparkContext().getPersistentRDDs().isEmpty()).isTrue();
  }

  @Test
  void everyFormOfAWriteGivesOneVersion() {
    long version = 0;
    for (String write :
        List.of(
            "INSERT OVERWRITE coded SELECT day, id, $ID FROM events ORDER BY day + 1",
            "INSERT OVERWRITE coded (id_code, id, day) SELECT /*+ REPARTITION(2) */ $ID, id, day FROM events",
            "WITH e AS (SELECT * FROM events) INSERT OVERWRITE coded SELECT (SELECT max(day) FROM e), id, $ID FROM e",
            "INSERT OVERWRITE coded WITH e AS (SELECT * FROM events) SELECT *, $ID FROM e",
            "INSERT OVERWRITE coded SELECT day, id, code FROM (SELECT $ID AS code, * FROM events)",
            "INSERT OVERWRITE coded SELECT DISTINCT day, id, $ID FROM (SELECT int(monotonically_increasing_id() % 1000 + 1000 * spark_partition_id()) AS day, id FROM events)")) {
      run(write);
      assertThat(plain.latest().version()).as(write).isEqualTo(++version);
      assertCodes(spark.table("coded"), 3000);
    }
    run(
        "CREATE TABLE made USING parquet PARTITIONED BY (day) LOCATION '"
            + folder
            + "/made' AS SELECT *, $ID AS id_code FROM events");
    assertCodes(spark.table("made"), 3000);
    assertThat(run("SELECT permacode_decode(id_code, $D) FROM made")).hasSize(3000);
    assertThat(plain.latest().version()).isEqualTo(version + 1);
  }

  @Test
  void severalColumnsGoToTheirDictionariesAndOnlyWrittenRowsGetCodes() {
    Dictionary days = client.create("days-" + plain.name());
    run(
        """
        CREATE TABLE made USING parquet LOCATION '%s/made' AS
        SELECT id, $ID AS id_code, permacode_assign(day, '%s') AS day_code, permacode_assign(upper(id), $D) AS other, $ID AS again
        FROM events WHERE id IN ('u1', 'u2') AND day < 2
        """
            .formatted(folder, days.name()));

    assertThat(List.of(plain.latest().version(), plain.latest().size())).containsExactly(1L, 4L);
    assertThat(List.of(days.latest().version(), days.latest().size())).containsExactly(1L, 2L);
    assertThat(run("SELECT again = id_code AND permacode_decode(other, $D) = upper(id) FROM made"))
        .isNotEmpty()
        .allMatch(row -> row.getBoolean(0));
  }

  @Test
  void aPipeMustKeepTheCodes() {
    assumeFalse(Catalyst.SPARK_3, "Pipes came with Spark 4");
    String pipe = "INSERT INTO coded FROM events |> EXTEND $ID AS code |> ";
    for (String step :
        List.of(
            "SELECT day, id, day",
            "SELECT day, id, if(day = 1, code, null)",
            "SET code = 1",
            "SELECT day, id, int(boolean(code))",
            "DROP code |> EXTEND 1 AS one")) {
      assertThatThrownBy(() -> run(pipe + step), step).hasStackTraceContaining("whole column");
    }
    assertThat(plain.latest().size()).isZero();

    run(pipe + "SELECT day, id, code AS renamed");
    assertCodes(spark.table("coded"), 3000);
  }

  @Test
  void codesAreFittedToTheTablesTypesButNotOnlySortedBy() {
    assertThatThrownBy(() -> run("INSERT INTO coded SELECT *, 1 FROM events ORDER BY $ID"))
        .hasStackTraceContaining("whole column");
    assertThat(plain.latest().size()).isZero();

    run(
        "CREATE TABLE made (narrow int, text varchar(9), exact decimal(9)) USING parquet LOCATION '"
            + folder
            + "/made'");
    run("INSERT INTO made SELECT $ID, $ID, $ID FROM events WHERE id = 'u1'");
    assertThat(run("SELECT DISTINCT * FROM made")).hasToString("[[1,1,1]]");
  }

  @Test
  void whatIsExplainedRefusedOrFailsWhileItReadsAssignsNothing() {
    assertThat(run("EXPLAIN EXTENDED INSERT INTO coded SELECT *, $ID FROM events").toString())
        .contains("PermacodeLoadThenWrite");
    run("EXPLAIN COST INSERT INTO coded SELECT *, $ID FROM events");
    for (String misplaced :
        List.of(
            "SELECT $ID FROM events",
            "INSERT INTO coded SELECT *, if(day = 1, $ID, null) FROM events",
            "INSERT INTO coded SELECT *, $ID FROM events LIMIT 5",
            "INSERT INTO coded SELECT * FROM (SELECT *, $ID FROM events) WHERE day = 1",
            "INSERT INTO coded SELECT day, id, if(day = 1, code, null) FROM (SELECT *, $ID AS code FROM events)",
            "INSERT INTO coded SELECT day, id, day FROM (SELECT *, $ID AS code FROM events)",
            "INSERT INTO coded SELECT day, id, day FROM (SELECT day, id, code AS c FROM (SELECT *, $ID AS code FROM events))",
            "INSERT INTO coded SELECT day div 0, id, code FROM (SELECT *, $ID AS code FROM events)",
            "INSERT INTO coded SELECT *, $ID FROM events WHERE $ID > 5",
            "INSERT INTO coded SELECT max(day), id, $ID FROM events GROUP BY id",
            "INSERT INTO coded SELECT *, (SELECT max($ID) FROM events) FROM events",
            "INSERT INTO coded SELECT *, $ID FROM events UNION ALL SELECT *, 1 FROM events")) {
      assertThatThrownBy(() -> run(misplaced), misplaced).hasStackTraceContaining("whole column");
    }
    assertThatThrownBy(
            () ->
                run(
                    "CREATE TABLE IF NOT EXISTS coded USING parquet AS SELECT *, $ID AS id_code FROM events"))
        .hasStackTraceContaining("Leave that out");
    assertThatThrownBy(() -> run("INSERT INTO coded SELECT id, $ID FROM events"))
        .hasMessageContaining("columns");
    assertThatThrownBy(
            () -> run("INSERT INTO coded SELECT *, permacode_assign(day * 0.5, $D) FROM events"))
        .hasStackTraceContaining("no one exact text");
    assertThatThrownBy(
            () ->
                run(
                    "INSERT INTO coded SELECT if(id = 'u5', raise_error('boom'), day), id, $ID FROM events"))
        .hasStackTraceContaining("boom");
    plain.alter(rule -> rule.withKind(ValueKind.UUID));
    assertThatThrownBy(() -> run("INSERT INTO coded SELECT *, $ID FROM events"))
        .hasStackTraceContaining("invalid");

    assertThat(plain.latest().size()).isZero();
    assertThat(spark.table("coded").count()).isZero();
  }
}
