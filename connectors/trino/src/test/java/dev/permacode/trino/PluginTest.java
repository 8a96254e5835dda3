package dev.permacode.trino;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.testkit.Page;
import io.trino.testing.MaterializedRow;
import io.trino.testing.QueryRunner;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Holds the functions against Trino's own and DuckDB's, in a whole server in this process. */
final class PluginTest {
  private static final String DAYS =
      """
      WITH events AS (
        SELECT day, n % 7 AS campaign, 1 + (n * n * day + n) % 1009 * 9999991 AS code
        FROM unnest(sequence(1, 9000)) a(n), unnest(sequence(1, 3)) b(day)),
      days AS (
        SELECT day, campaign, permacode_bitmap_agg(code) AS bitmap, array_sort(array_agg(DISTINCT code)) AS codes
        FROM events GROUP BY 1, 2),
      campaigns AS (
        SELECT permacode_union_agg(bitmap) AS some, permacode_intersect_agg(bitmap) AS each,
          array_agg(bitmap ORDER BY day) AS b, array_agg(codes ORDER BY day) AS c
        FROM days GROUP BY campaign)
      """;

  /** Of the same events, with a string in place of each code. */
  private static List<List<Object>> usersByCampaignInDuckDb() throws SQLException {
    String query =
        """
        SELECT n % 7, count(DISTINCT 'user-' || ((n * n * d + n) % 1009))
        FROM generate_series(1, 9000) a(n), generate_series(1, 3) b(d) GROUP BY 1
        """;
    List<List<Object>> counts = new ArrayList<>();
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      for (ResultSet rows = statement.executeQuery(query); rows.next(); ) {
        counts.add(List.of(rows.getLong(1), rows.getLong(2)));
      }
    }
    return counts;
  }

  @Test
  void everyFunctionAgreesWithArrays() throws Exception {
    try (QueryRunner trino = InstalledPlugin.startTrino()) {
      String agreeing =
          """
          SELECT count(*) FROM campaigns
          WHERE permacode_count(some) = cardinality(array_distinct(flatten(c)))
            AND permacode_count(each) > 0
            AND permacode_codes(each) = array_sort(array_intersect(array_intersect(c[1], c[2]), c[3]))
            AND permacode_codes(permacode_and(b[1], b[2])) = array_sort(array_intersect(c[1], c[2]))
            AND permacode_codes(permacode_or(b[1], b[2])) = array_sort(array_union(c[1], c[2]))
            AND permacode_codes(permacode_andnot(b[1], b[2])) = array_sort(array_except(c[1], c[2]))
          """;
      assertThat(trino.execute(DAYS + agreeing).getOnlyValue()).isEqualTo(7L);

      Page page = Page.read("docs/sql.md").replacing("FROM tables", "FROM days");
      assertThat(trino.execute(DAYS + page.examples("sql").getFirst()).getMaterializedRows())
          .map(MaterializedRow::getFields)
          .containsExactlyInAnyOrderElementsOf(usersByCampaignInDuckDb());

      String byRanges = page.section("Large groups").examples("sql").get(1);
      assertThat(trino.execute(DAYS + byRanges).getMaterializedRows())
          .map(MaterializedRow::getFields)
          .containsExactlyInAnyOrderElementsOf(usersByCampaignInDuckDb());

      // With no ordered aggregate beside them, their states travel between stages.
      String inStages =
          """
          SELECT permacode_count(permacode_intersect_agg(bitmap))
          FROM (SELECT permacode_bitmap_agg(code) AS bitmap FROM events GROUP BY day)
          """;
      String onEveryDay =
          "SELECT count(*) FROM (SELECT 1 FROM events GROUP BY code HAVING count(DISTINCT day) = 3)";
      assertThat(trino.execute(DAYS + inStages).getOnlyValue())
          .isEqualTo(trino.execute(DAYS + onEveryDay).getOnlyValue());

      String withAnEmptyDay =
          """
          SELECT permacode_count(each), permacode_count(none), permacode_count(permacode_or(null, some)),
            permacode_count(permacode_andnot(some, null)), permacode_count(permacode_and(some, null)),
            permacode_count(null), cardinality(permacode_codes(null))
          FROM (SELECT permacode_intersect_agg(b) AS each, permacode_union_agg(b) AS some,
              permacode_union_agg(if(day > 2, b)) AS none
            FROM (SELECT day, permacode_bitmap_agg(code) AS b FROM (VALUES (1, 7), (2, null)) t(day, code) GROUP BY day))
          """;
      assertThat(trino.execute(withAnEmptyDay).getMaterializedRows().getFirst().getFields())
          .containsExactly(0L, 0L, 1L, 1L, 0L, 0L, 0L);
      assertThatThrownBy(() -> trino.execute("SELECT permacode_count(X'0102')"))
          .hasMessageContaining("not a bitmap");
      checkTags(trino);
      checkNullsInAnIntersection(trino);
    }
  }

  /** Beside a distinct count, Trino makes the bitmap of the day with no rows a null. */
  private static void checkNullsInAnIntersection(QueryRunner trino) {
    String days =
        """
        WITH events AS (SELECT 1 AS day, n % 7 AS site, n AS code FROM unnest(sequence(1, 1000)) t(n)),
        days AS (
          SELECT permacode_bitmap_agg(code) AS users, count(DISTINCT site) AS sites FROM events WHERE day = 1
          UNION ALL SELECT permacode_bitmap_agg(code), count(DISTINCT site) FROM events WHERE day = 2)
        """;
    Function<String, Object> count =
        query -> trino.execute(days + query).getMaterializedRows().getFirst().getField(0);
    String ofBoth = "SELECT permacode_count(permacode_intersect_agg%s), max(sites) FROM days";

    assertThatThrownBy(() -> count.apply(ofBoth.formatted("(users)")))
        .hasMessageContaining("permacode_or(bitmap, NULL)")
        .hasMessageContaining("FILTER (WHERE bitmap IS NOT NULL)");
    assertThatThrownBy(
            () -> count.apply("SELECT permacode_intersect_agg(users) OVER (), sites FROM days"))
        .hasMessageContaining("add WHERE bitmap IS NOT NULL");
    assertThat(
            count.apply(
                "SELECT permacode_count(permacode_intersect_agg(users) OVER ()), sites FROM days WHERE users IS NOT NULL"))
        .isEqualTo(1000L);
    assertThat(count.apply(ofBoth.formatted("(permacode_or(users, NULL))"))).isEqualTo(0L);
    assertThat(count.apply(ofBoth.formatted("(users) FILTER (WHERE users IS NOT NULL)")))
        .isEqualTo(1000L);
    assertThat(
            count.apply(
                "SELECT permacode_intersect_agg(users), max(sites) FROM days WHERE sites = 0"))
        .isNull();
    // For this distinct count Trino itself feeds the aggregate nulls, in groups that it then drops.
    assertThat(
            count.apply(
                "SELECT permacode_count(permacode_intersect_agg(users)), count(DISTINCT sites) FROM days WHERE sites > 0"))
        .isEqualTo(1000L);
  }

  private static void checkTags(QueryRunner trino) {
    String cells =
        """
        WITH cells AS (
          SELECT bare, bare || X'00000000000000aa' || to_utf8('permdict') AS ours,
            bare || X'00000000000000bb' || to_utf8('permdict') AS theirs
          FROM (SELECT permacode_bitmap_agg(7) AS bare))
        """;
    String sound = "SELECT permacode_or(bare, permacode_and(ours, ours)) = ours FROM cells";
    assertThat(trino.execute(cells + sound).getOnlyValue()).isEqualTo(true);
    for (String mixed :
        List.of(
            "permacode_or(ours, theirs)",
            "permacode_and(ours, theirs)",
            "permacode_andnot(permacode_or(bare, ours), theirs)",
            "permacode_union_agg(each)",
            "permacode_intersect_agg(each)")) {
      String query = "SELECT " + mixed + " FROM cells, unnest(ARRAY[ours, bare, theirs]) t(each)";
      assertThatThrownBy(() -> trino.execute(cells + query), mixed)
          .hasMessageContaining("different dictionaries");
    }
  }
}
