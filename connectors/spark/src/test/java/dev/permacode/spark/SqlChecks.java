package dev.permacode.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.ValueKind;
import dev.permacode.spark.plan.Catalyst;
import dev.permacode.testkit.Page;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The functions permacode_*, which the session has from spark.sql.extensions. */
class SqlChecks extends Checks {
  /** Few codes in many ranges, so that most cells lack most ranges. One campaign has no user. */
  private static final String SPARSE =
      "(SELECT day, campaign, if(campaign = 6 OR pmod(hash(day, code), 3) = 0, null, code) AS code FROM events WHERE code % 5 = 0 OR campaign = 6)";

  private List<Row> rows(String query) {
    return spark.sql(query.replace("$AT", "'" + plain.name() + "', 1")).collectAsList();
  }

  @BeforeEach
  void makeEvents() {
    rows(
        """
        CREATE TEMP VIEW events AS SELECT id % 3 AS day, id % 7 AS campaign, concat('u', id % 500) AS who,
          if(id % 11 = 0, null, 1 + pmod(hash(id), 1009) * 9999991L) AS code FROM range(0, 20000, 1, 4)
        """);
  }

  @Test
  void aValueThatIsTooLongIsFoundAsNull() {
    plain.load(Strings.of(List.of("x")));
    String values = " FROM (SELECT repeat('x', 1 + int(id) * 65535) AS v FROM range(2))";

    assertThat(rows("SELECT permacode_find(v, $AT)" + values)).hasToString("[[1], [null]]");
    assertThat(rows("SELECT 1 FROM range(2) WHERE id = permacode_find(repeat('x', 65536), $AT)"))
        .isEmpty();
    assertThatThrownBy(() -> rows("SELECT permacode_encode(v, $AT)" + values))
        .hasStackTraceContaining("65536 bytes");
  }

  @Test
  void bitmapsCountAsTheRowsDo() {
    rows(
        "CREATE TEMP VIEW days AS SELECT day, campaign, permacode_bitmap_agg(code) AS b FROM events GROUP BY 1, 2");
    List<Row> ours =
        rows(
            """
            SELECT permacode_count(permacode_union_agg(b)), permacode_count(permacode_intersect_agg(b)),
              permacode_count(permacode_and(max(if(day = 0, b, null)), max(if(day = 1, b, null)))),
              permacode_count(permacode_or(max(if(day = 0, b, null)), max(if(day = 1, b, null)))),
              permacode_codes(permacode_andnot(max(if(day = 0, b, null)), max(if(day = 1, b, null))))
            FROM days GROUP BY campaign ORDER BY campaign
            """);
    List<Row> theirs =
        rows(
            """
            SELECT count(*), count_if(days = 7), count_if(days & 3 = 3), count_if(days & 3 > 0),
              sort_array(collect_list(if(days & 3 = 1, code, null)))
            FROM (SELECT campaign, code, bit_or(shiftleft(1, int(day))) AS days FROM events WHERE code > 0 GROUP BY 1, 2)
            GROUP BY campaign ORDER BY campaign
            """);
    assertThat(ours).hasSize(7).isEqualTo(theirs);
    assertThat(
            rows("SELECT permacode_count(permacode_union_agg(b)) FROM days WHERE day > 5")
                .get(0)
                .<Object>getAs(0))
        .isEqualTo(0L);
    assertThatThrownBy(
            () -> rows("SELECT permacode_count(bitmap_construct_agg(day + 100)) FROM events"))
        .hasStackTraceContaining("not a bitmap");
    assertThatThrownBy(() -> rows("SELECT permacode_bitmap_agg(day) FROM events"))
        .hasStackTraceContaining("0 is not a code");
  }

  @Test
  void aGroupWithNoUsersIsTheEmptySet() {
    rows(
        "CREATE TEMP VIEW days AS SELECT permacode_bitmap_agg(if(day = 1, null, 7L)) AS b FROM events GROUP BY day");
    assertThat(sorted("SELECT permacode_count(permacode_intersect_agg(b)) FROM days"))
        .containsExactly("[0]");
    assertThat(
            sorted(
                """
                SELECT permacode_count(permacode_or(null, b)), permacode_count(permacode_andnot(b, null)),
                  permacode_count(permacode_and(b, null)), permacode_count(null), size(permacode_codes(null))
                FROM (SELECT permacode_union_agg(b) AS b FROM days)
                """))
        .containsExactly("[1,1,0,0,0]");
  }

  @Test
  void soIsOneThatSparkWorksOutWithoutRunningIt() {
    rows(
        "CREATE TEMP VIEW sets AS SELECT day, permacode_bitmap_agg(code) AS b FROM events GROUP BY day");
    for (String set :
        List.of("permacode_bitmap_agg(code) FROM events", "permacode_union_agg(b) FROM sets")) {
      for (String days :
          List.of(
              "SELECT (SELECT %s WHERE day = u.id) AS b FROM range(4) u",
              "SELECT l.b FROM range(4) u, LATERAL (SELECT %s WHERE day = u.id) l(b)")) {
        String query =
            "SELECT count(b), permacode_count(permacode_intersect_agg(b)) FROM (%s)"
                .formatted(days.formatted(set));
        assertThat(sorted(query)).as(query).containsExactly("[4,0]");
      }
    }
    assertThat(
            sorted(
                """
                SELECT permacode_bitmap_agg(code) IS NULL, count(DISTINCT day), count(DISTINCT who)
                FROM events WHERE day > 5
                """))
        .containsExactly("[false,0,0]");
  }

  @Test
  void anAggregateTakesSqlsClausesAndKeepsItsName() {
    assertThat(
            sorted(
                """
                SELECT permacode_count(permacode_bitmap_agg(DISTINCT campaign + 1)),
                  permacode_count(permacode_bitmap_agg(campaign + 1) FILTER (WHERE campaign < 2))
                FROM events
                """))
        .containsExactly("[7,2]");
    assertThat(
            sorted(
                "SELECT permacode_count(permacode_bitmap_agg(id) OVER (ORDER BY id)) FROM range(1, 4)"))
        .containsExactly("[1]", "[2]", "[3]");
    assertThat(spark.sql("SELECT permacode_bitmap_agg(c) FROM VALUES (1) t(c)").columns())
        .containsExactly("permacode_bitmap_agg(c)");
    assertThatThrownBy(() -> rows("SELECT permacode_union_agg(code) FROM events"))
        .hasStackTraceContaining("Bitmaps are binary");
  }

  @Test
  void onlyIntegersAreTakenForCodes() {
    String query =
        "SELECT permacode_count(permacode_bitmap_agg(cast(campaign + 1 AS %s))) FROM events";
    for (String type : List.of("float", "double", "string", "decimal(9, 1)")) {
      assertThatThrownBy(() -> rows(query.formatted(type)))
          .hasStackTraceContaining("must be integers");
    }
    for (String type : List.of("int", "bigint", "decimal(20, 0)")) {
      assertThat(sorted(query.formatted(type))).containsExactly("[7]");
    }
  }

  @Test
  void aCellThatListsACodeTwiceIsRefused() {
    String cell = "X'0100000000000000000000003A30000001000000000002001000000001000A00%s00'";
    assertThat(sorted("SELECT permacode_count(" + cell.formatted("0B") + ")"))
        .containsExactly("[3]");
    assertThatThrownBy(() -> rows("SELECT permacode_count(" + cell.formatted("0A") + ")"))
        .hasStackTraceContaining("not a bitmap");
  }

  @Test
  void codesAreLookedUpAtAVersionAndKeepTheirMarks(@TempDir Path folder) {
    users().loadValues(spark.table("events"), "who", "first");
    rows(
        "CREATE TEMP VIEW coded AS SELECT who AS id, permacode_encode(who, $AT) AS id_code FROM events");
    assertCodes(spark.table("coded"), 20_000);
    spark.table("coded").write().parquet(folder + "/coded");
    String stored = "parquet.`" + folder + "/coded`";
    assertThat(rows("SELECT id, permacode_decode(id_code, $AT) AS back FROM " + stored))
        .hasSize(20_000)
        .allMatch(row -> row.get(0).equals(row.get(1)));

    String listed =
        "(SELECT explode(permacode_codes(b)) AS code FROM (SELECT permacode_bitmap_agg(id_code) AS b FROM coded))";
    assertThatThrownBy(() -> rows("SELECT permacode_decode(code, $AT) AS id FROM " + listed))
        .hasStackTraceContaining("not verified");
    String vouched = "(SELECT permacode_vouch(code, $AT) AS code FROM " + listed + ")";
    assertThat(rows("SELECT permacode_decode(code, $AT) AS id FROM " + vouched))
        .containsExactlyInAnyOrderElementsOf(rows("SELECT DISTINCT who FROM events"));

    String other = client.create("other-" + UUID.randomUUID()).name();
    assertThatThrownBy(
            () -> rows("SELECT permacode_decode(id_code, '" + other + "', 0) AS id FROM " + stored))
        .hasStackTraceContaining("different dictionar");
    assertThatThrownBy(() -> rows("SELECT permacode_encode('new', $AT) AS code"))
        .hasStackTraceContaining("version 1");
    assertThatThrownBy(() -> rows("SELECT permacode_encode(who) FROM events"))
        .hasStackTraceContaining("Give a column");
  }

  @Test
  void aLookupMayStandInAnyExpression(@TempDir Path folder) {
    users().loadValues(spark.table("events"), "who", "first");
    rows("CREATE TEMP VIEW coded AS SELECT day, who, permacode_encode(who, $AT) AS c FROM events");
    spark.table("coded").write().parquet(folder + "/coded");
    spark.read().parquet(folder + "/coded").createOrReplaceTempView("e");
    for (String query :
        List.of(
            "SELECT $WHO, count(*) FROM e GROUP BY c, who",
            "SELECT $WHO, count(*) FROM e GROUP BY 1",
            "SELECT upper($WHO), sum(day) FROM e GROUP BY $WHO",
            "SELECT $WHO AS w, count(*) FROM e GROUP BY w HAVING w > 'u4'",
            "SELECT concat($WHO, count(*)) FROM e GROUP BY c, who",
            "SELECT day, count(DISTINCT $WHO), max($WHO) FROM e GROUP BY ROLLUP(day)",
            "SELECT DISTINCT $WHO FROM e",
            "SELECT day, $WHO FROM e WHERE $WHO LIKE 'u1%' AND day = 1",
            "SELECT c FROM e ORDER BY $WHO DESC LIMIT 50",
            "SELECT $WHO FROM e ORDER BY c LIMIT 50",
            "SELECT c, rank() OVER (PARTITION BY day ORDER BY $WHO) FROM e",
            "SELECT c, w FROM e RIGHT JOIN VALUES ('u7'), ('nobody') AS t(w) ON $WHO = w",
            "SELECT w FROM VALUES ('u7'), ('nobody') AS t(w) WHERE w IN (SELECT $WHO FROM e)",
            "SELECT w FROM VALUES ('u7'), ('nobody') AS t(w) WHERE EXISTS (SELECT 1 FROM e WHERE $WHO = w)",
            "SELECT w FROM VALUES ('u7'), ('nobody') AS t(w) WHERE w = '' OR NOT EXISTS (SELECT 1 FROM e WHERE $WHO = w)",
            "SELECT w FROM VALUES ('u7'), ('nobody') AS t(w) WHERE 1 IN (SELECT day FROM e WHERE $WHO = w)",
            "SELECT w FROM VALUES ('u7'), ('nobody') AS t(w) WHERE 1 NOT IN (SELECT day FROM e WHERE $WHO = w)",
            "SELECT w, (SELECT count(*) FROM e WHERE $WHO = w) FROM VALUES ('u7'), ('nobody') AS t(w)",
            "SELECT c FROM e WHERE EXISTS (SELECT 1 FROM VALUES ('u7') AS t(w) WHERE $WHO = w)",
            "SELECT id FROM range(900) WHERE EXISTS (SELECT 1 FROM e WHERE c = id AND $WHO LIKE 'u1%')",
            "SELECT id FROM e JOIN range(900) ON c = id WHERE $WHO LIKE 'u1%'",
            "SELECT id FROM e LEFT JOIN range(900) ON c = id WHERE $WHO LIKE 'u1%'",
            "SELECT id FROM e JOIN range(900) ON c = id AND $WHO > 'u' || id",
            "SELECT id FROM (SELECT c, $WHO AS w FROM e) JOIN range(900) ON c = id WHERE w = 'u7'",
            "SELECT stack(2, $WHO, 'other') FROM e")) {
      assertThat(sorted(query.replace("$WHO", "permacode_decode(c, $AT)")))
          .as(query)
          .isNotEmpty()
          .isEqualTo(sorted(query.replace("$WHO", "who")));
    }
    assertThat(
            sorted(
                "SELECT permacode_decode(permacode_encode(w, $AT), $AT) FROM VALUES ('u7'), ('nobody') AS t(w)"
                    + " WHERE permacode_encode(w, $AT) > 0 AND w <> 'nobody'"))
        .containsExactly("[u7]");
    assertThat(sorted("SELECT DISTINCT who FROM e WHERE c = permacode_encode('u7', $AT)"))
        .containsExactly("[u7]");
    assertThatThrownBy(() -> rows("SELECT permacode_decode(count(*), $AT) FROM e GROUP BY c"))
        .hasStackTraceContaining("not verified");
  }

  @Test
  void aCorrelatedSubqueryKeepsItsLookupWhereNoRowMatches() {
    users().loadValues(spark.table("events"), "who", "first");
    String lookup = "permacode_encode('u7', $AT)";
    String code = rows("SELECT " + lookup).get(0).mkString();
    for (String cell :
        List.of(
            "(SELECT coalesce(max(campaign), %s) FROM events WHERE day = u.id)",
            "(SELECT coalesce(max(campaign), (SELECT max(%s + id) FROM range(2))) FROM events WHERE day = u.id)",
            "(SELECT count(*) + %s FROM events WHERE day = u.id)",
            "(SELECT count(*) FROM events WHERE day = u.id HAVING count(*) < %s)",
            "(SELECT count_if(campaign < %s) FROM events WHERE day = u.id)",
            "EXISTS (SELECT campaign FROM events WHERE day = u.id GROUP BY 1 HAVING count(*) > %s)")) {
      String query = "SELECT id, " + cell + " FROM range(5) u";
      assertThat(sorted(query.formatted(lookup)))
          .as(query)
          .isEqualTo(sorted(query.formatted(code)));
    }
  }

  @Test
  void aLookupsArgumentKnowsItsPartition() {
    users().loadValues(spark.table("events"), "who", "first");
    rows(
        "CREATE TEMP VIEW coded AS SELECT permacode_encode('u' || spark_partition_id(), $AT) AS c FROM range(0, 4, 1, 4)");
    assertThat(sorted("SELECT permacode_decode(c, $AT) FROM coded"))
        .containsExactly("[u0]", "[u1]", "[u2]", "[u3]");
    assertThat(
            rows("SELECT permacode_encode(CASE WHEN rand(1) < 0.5 THEN who END, $AT) FROM events"))
        .hasSize(20_000);
  }

  @Test
  void aValueThatIsNotTextIsDecodedOnlyAsBytes() {
    Dataset<Row> coded = users().exact().load(spark.sql("SELECT X'FF00C3' AS id"), "id").frame();
    coded.createOrReplaceTempView("coded");
    SparkSnapshot snapshot = users().latest();
    assertThatThrownBy(snapshot.decode(coded, "id_code")::collectAsList)
        .hasStackTraceContaining("not UTF-8");
    assertThat(
            snapshot
                .decodeBinary(coded, "id_code")
                .selectExpr("hex(id_code_value)")
                .head()
                .getString(0))
        .isEqualTo("FF00C3");
    assertThat(sorted("SELECT hex(permacode_decode_binary(id_code, $AT)) FROM coded"))
        .containsExactly("[FF00C3]");
  }

  @Test
  void thePagesQueriesRun() throws Exception {
    users().loadValues(spark.table("events"), "who", "first");
    rows(
        "CREATE TEMP VIEW coded AS SELECT campaign, day, permacode_encode(who, $AT) AS code FROM events");
    rows(
        "CREATE TEMP VIEW tables AS SELECT campaign, day, permacode_bitmap_agg(code) AS bitmap FROM coded GROUP BY 1, 2");
    Page page = Page.read("docs/sql.md").replacing("'user_id'", "'" + plain.name() + "'");
    List<String> byCampaign = sorted("SELECT campaign, count(DISTINCT who) FROM events GROUP BY 1");
    assertThat(page.section("Spark and Trino").examples("sql").stream().map(this::sorted))
        .containsExactly(byCampaign);

    assertThat(
            page
                .section("Codes in Spark SQL")
                .replacing("FROM events", "FROM coded")
                .examples("sql")
                .stream()
                .limit(2)
                .map(this::sorted))
        .containsExactly(
            sorted("SELECT who, count(*) FROM events GROUP BY 1"),
            sorted("SELECT count(*) FROM events WHERE who = 'u7'"));
  }

  @Test
  void largeGroupsAreCountedByRangesAsThePageSays() throws Exception {
    rows(
        "CREATE TEMP VIEW tables AS SELECT campaign, day, permacode_bitmap_agg(code) AS bitmap FROM "
            + SPARSE
            + " GROUP BY 1, 2");
    List<String> queries = Page.read("docs/sql.md").section("Large groups").examples("sql");

    assertThat(sorted(queries.get(0)))
        .contains("[6,0]")
        .isEqualTo(sorted("SELECT campaign, count(DISTINCT code) FROM " + SPARSE + " GROUP BY 1"));
    assertThat(sorted(queries.get(2)))
        .doesNotContain("[0]")
        .isEqualTo(
            sorted(
                "SELECT count(*) FROM (SELECT code FROM %1$s WHERE day = 1 AND code > 0 INTERSECT SELECT code FROM %1$s WHERE day = 2)"
                    .formatted(SPARSE)));
    assertThat(
            sorted(
                """
                SELECT part, permacode_codes(piece)[0], permacode_count(piece)
                FROM (SELECT permacode_bitmap_agg(c) AS b FROM VALUES (1L), (67108863L), (67108864L), (4294967295L), (4294967296L) t(c))
                LATERAL VIEW inline(permacode_split(b)) AS part, piece
                """))
        .containsExactly("[0,1,2]", "[1,67108864,1]", "[63,4294967295,1]", "[64,4294967296,1]");
  }

  @Test
  void aQueryPinsTheLatestVersionOnce() {
    plain.load(Strings.of(List.of("ann")));
    String name = plain.name();
    rows("CREATE TEMP VIEW found AS SELECT permacode_find('bob', '" + name + "') AS code");
    Dataset<Row> before = spark.table("found");
    plain.load(Strings.of(List.of("bob")));
    assertThat(before.head().isNullAt(0)).isTrue();
    assertThat(sorted("SELECT * FROM found")).containsExactly("[2]");
    assertThat(sorted("SELECT permacode_find('bob', '" + name + "', 3 - 2)"))
        .containsExactly("[null]");

    // Its function is built between those of the two lookups.
    Catalyst.register(
        spark,
        "load_cy",
        given -> {
          plain.load(Strings.of(List.of("cy")));
          return given.get(0);
        });
    assertThat(
            sorted(
                "SELECT permacode_find('cy', '%1$s') FROM (SELECT load_cy(permacode_find('cy', '%1$s')))"
                    .formatted(name)))
        .containsExactly("[null]");
    assertThat(plain.latest().size()).isEqualTo(3);
    if (!Catalyst.SPARK_3) {
      rows("DECLARE VARIABLE pinned = 2");
      assertThat(sorted("SELECT permacode_encode('bob', '" + name + "', pinned)"))
          .containsExactly("[2]");
    }
  }

  @Test
  void findGivesNullForAnInvalidIdAndAMiss() {
    plain.alter(rule -> rule.withKind(ValueKind.INTEGER));
    plain.load(Strings.of(List.of("7")));
    String query =
        "SELECT id, permacode_%s(id, $AT) FROM VALUES ('007'), ('8'), ('undefined') t(id)";

    assertThat(sorted(query.formatted("find")))
        .containsExactly("[007,1]", "[8,null]", "[undefined,null]");
    assertThatThrownBy(() -> rows(query.formatted("encode")))
        .hasStackTraceContaining("permacode_find");
    assertThat(
            sorted(
                "SELECT id FROM range(3) WHERE id IN (permacode_find(7, $AT), permacode_find('x', $AT))"))
        .containsExactly("[1]");
  }

  @Test
  void aConstantsCodePrunesPartitions(@TempDir Path folder) {
    plain.load(Strings.of(List.of("c1", "c2", "c3")));
    spark
        .sql("SELECT id, id % 3 + 1 AS code FROM range(0, 30, 1, 1)")
        .write()
        .partitionBy("code")
        .parquet(folder + "/t");
    spark.read().parquet(folder + "/t").createOrReplaceTempView("t");
    spark.conf().set("spark.sql.adaptive.enabled", false);
    for (String condition :
        List.of(
            "= permacode_encode('c1', $AT)",
            "IN (permacode_find('c' || 2, $AT), permacode_find('none', $AT))")) {
      Dataset<Row> some =
          spark.sql(
              ("SELECT id FROM t WHERE code " + condition)
                  .replace("$AT", "'" + plain.name() + "'"));
      assertThat(some.collectAsList()).hasSize(10);
      assertThat(some.queryExecution().executedPlan().toString())
          .as(condition)
          .doesNotContain("PermacodeLookup")
          .containsPattern("PartitionFilters: \\[[^]]*code");
    }
    assertThatThrownBy(() -> rows("SELECT id FROM t WHERE code = permacode_encode('none', $AT)"))
        .hasStackTraceContaining("permacode_find");
  }

  private List<String> sorted(String query) {
    return rows(query).stream().map(Row::toString).sorted().toList();
  }
}
