package dev.permacode.trino;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.trino.spi.Plugin;
import io.trino.testing.QueryRunner;
import io.trino.testing.StandaloneQueryRunner;
import io.trino.testing.TestingSession;
import java.util.ServiceLoader;
import org.junit.jupiter.api.Test;

/** Holds the functions against Trino's own, in a whole server in this process. */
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

  @Test
  void everyFunctionAgreesWithArrays() {
    try (QueryRunner trino =
        new StandaloneQueryRunner(TestingSession.testSessionBuilder().build())) {
      ServiceLoader.load(Plugin.class).stream()
          .filter(found -> found.type() == PermacodePlugin.class)
          .forEach(found -> trino.installPlugin(found.get()));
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

      assertThat(trino.execute("SELECT permacode_bitmap_agg(null)").getOnlyValue()).isNull();
      assertThatThrownBy(() -> trino.execute("SELECT permacode_count(X'0102')"))
          .hasMessageContaining("not a bitmap");
    }
  }
}
