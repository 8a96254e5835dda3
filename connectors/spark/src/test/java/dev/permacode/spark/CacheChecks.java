package dev.permacode.spark;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import java.nio.file.Path;
import java.util.List;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cached table gives no value that has been erased, even where its version stays the same. */
class CacheChecks extends Checks {
  @AfterEach
  void uncache() {
    spark.catalog().clearCache();
  }

  private void cache(String arguments) {
    spark.sql(
        "CACHE TABLE names AS SELECT permacode_decode(permacode_vouch(id, %1$s), %1$s) FROM range(1, 2) GROUP BY 1"
            .formatted(arguments));
  }

  private Dataset<Row> names() {
    return spark.sql("SELECT * FROM names");
  }

  @Test
  void ofANamedVersion() {
    plain.load(Strings.of(List.of("ann")));
    cache("'" + plain.name() + "', 1");
    plain.load(Strings.of(List.of("bob")));
    assertThat(names().head().getString(0)).isEqualTo("ann");
    assertThat(names().queryExecution().optimizedPlan().toString()).contains("InMemoryRelation");

    Dataset<Row> earlier = names();

    plain.latest().erase(new Codes(new long[] {1})).awaitHidden();

    assertThat(names().head().getString(0)).isNull();
    spark.sql("CLEAR CACHE");
    assertThat(earlier.head().getString(0)).isNull();
  }

  @Test
  void ofAnEarlierFrameOfTheSameSnapshot() {
    plain.load(Strings.of(List.of("ann")));
    SparkSnapshot snapshot = users().latest();
    Dataset<Row> codes = snapshot.vouch(spark.range(1, 2).toDF(), "id");
    assertThat(snapshot.decode(codes, "id").cache().head().getString(1)).isEqualTo("ann");

    plain.latest().erase(new Codes(new long[] {1})).awaitHidden();

    assertThat(snapshot.decode(codes, "id").head().getString(1)).isNull();
  }

  @Test
  void ofAStandby(@TempDir Path folder) throws Exception {
    String standby = "standby-" + plain.name();
    plain.load(Strings.of(List.of("ann")));
    command(0, "backup", plain.name(), "--to", folder);
    command(0, "restore", standby, "--from", folder, "--shards", 2 * plain.shards());
    cache("'" + standby + "'");
    assertThat(names().head().getString(0)).isEqualTo("ann");

    Codes ann = new Codes(new long[] {1});
    plain.latest().erase(ann).awaitHidden();
    waitUntil(() -> client.dictionary(standby).latest().decode(ann).isNull(0));

    assertThat(names().head().getString(0)).isNull();
  }
}
