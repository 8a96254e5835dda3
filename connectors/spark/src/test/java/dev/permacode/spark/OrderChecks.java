package dev.permacode.spark;

import static org.apache.spark.sql.functions.col;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.strings.Strings;
import dev.permacode.spark.plan.Catalyst;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.functions;
import org.junit.jupiter.api.Test;

/**
 * The first rows of a sorted frame, beside those that {@code withColumn} gives. It takes two
 * executors to show a difference: one alone fetches a shuffle's blocks in their order.
 */
class OrderChecks extends Checks {
  private static final int USERS = 600;

  private static List<String> rows(Dataset<Row> frame) {
    // Not collect, which has a way of its own with a limit.
    return frame.javaRDD().map(row -> row.mkString(",")).collect();
  }

  private Map<String, UnaryOperator<Dataset<Row>>> uses() {
    spark.range(0, USERS, 3).createOrReplaceTempView("thirds");
    Map<String, UnaryOperator<Dataset<Row>>> uses = new LinkedHashMap<>();
    uses.put("limit", frame -> frame.limit(5));
    uses.put("most rows", frame -> frame.select("id_code").limit(USERS - 7));
    uses.put("offset first", frame -> frame.offset(3).limit(5));
    uses.put("limit first", frame -> frame.limit(5).offset(3));
    if (!Catalyst.SPARK_3) {
      // Spark 3 itself skips whichever rows come first.
      uses.put("offset alone", frame -> frame.offset(USERS / 2));
    }
    uses.put("filter", frame -> frame.where("id_code % 2 = 0").selectExpr("id || '!'").limit(5));
    uses.put("subquery", frame -> frame.where("id_code IN (SELECT id FROM thirds)").limit(5));
    uses.put("aggregate", frame -> frame.limit(5).agg(Map.of("n", "sum")));
    return uses;
  }

  @Test
  void aLimitGivesTheFirstRows() throws Exception {
    awaitBothExecutors();
    List<String> ids = IntStream.range(0, USERS).mapToObj(n -> "u" + n).toList();
    long[] codes = plain.load(Strings.of(ids)).codes().array();
    spark.conf().set("spark.sql.adaptive.coalescePartitions.enabled", false);
    spark.conf().set("spark.sql.autoBroadcastJoinThreshold", -1);
    Dataset<Row> sorted =
        spark.range(0, USERS, 1, 4).selectExpr("id AS n", "'u' || id AS id").sort(col("n").desc());
    Dataset<Row> expected =
        sorted.withColumn("id_code", functions.lit(codes).apply(col("n").cast("int")));
    SparkSnapshot snapshot = users().latest();
    Dataset<Row> encoded = snapshot.encode(sorted, "id");
    Dataset<Row> loaded = users().load(sorted, "id").frame();
    Dataset<Row> decoded =
        snapshot.decode(loaded, "id_code").selectExpr("n", "id_code_value AS id", "id_code");

    uses()
        .forEach(
            (name, use) -> {
              List<String> first = rows(use.apply(expected));
              assertThat(rows(use.apply(encoded))).as("%s, encoded", name).isEqualTo(first);
              assertThat(rows(use.apply(loaded))).as("%s, loaded", name).isEqualTo(first);
            });
    assertThat(rows(decoded.limit(5))).isEqualTo(rows(expected.limit(5)));
    assertThat(rows(loaded.where("n < 9").sort("id").limit(2)))
        .isEqualTo(rows(expected.where("n < 9").sort("id").limit(2)));
  }
}
