package dev.permacode.spark;

import static org.apache.spark.sql.functions.col;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.client.Mark;
import dev.permacode.core.strings.Strings;
import dev.permacode.testkit.KnownIssue;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.apache.spark.SparkContext;
import org.apache.spark.api.java.function.VoidFunction2;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.streaming.Trigger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A driver in which no dictionary has been opened. That is so only once, so this must run first.
 */
class UnopenedChecks extends Checks {
  private static final String FORKED = "different histories";

  @TempDir Path folder;

  /** Two hours of different histories, of which the first is the dictionary's. */
  private Dataset<Row> mixed(String name) {
    List<Mark> marks =
        List.of(plain.latest().mark(), new Mark(plain.identity(), 1, 1, ",0000000000000007@1"));
    for (int hour = 0; hour < marks.size(); hour++) {
      spark
          .range(1, 2, 1, 1)
          .select(col("id").as("id_code", Marks.asMetadata(marks.get(hour))))
          .write()
          .parquet(folder + "/" + name + "/hour=" + hour);
    }
    return spark.read().parquet(folder + "/" + name);
  }

  /** Its codes are the dictionary's, and those that are now in its file are not. */
  private Dataset<Row> checkpointOfAReplacedFile() throws Exception {
    mixed("hours");
    Path file = Files.copy(onlyFileOf("hours/hour=0"), folder.resolve("hour.parquet"));
    Files.setLastModifiedTime(onlyFileOf("hours/hour=1"), FileTime.fromMillis(1_000));
    Dataset<Row> codes = spark.read().parquet(file.toString()).localCheckpoint();
    Files.move(onlyFileOf("hours/hour=1"), file, StandardCopyOption.REPLACE_EXISTING);
    return codes;
  }

  private Path onlyFileOf(String hour) throws Exception {
    try (Stream<Path> files = Files.list(folder.resolve(hour))) {
      return files.filter(file -> file.toString().endsWith(".parquet")).findFirst().orElseThrow();
    }
  }

  private int jobsToCheckpoint(Dataset<Row> frame, String group) throws Exception {
    SparkContext context = spark.sparkContext();
    context.setJobGroup(group, "", false);
    frame.localCheckpoint();
    context.clearJobGroup();
    context.listenerBus().waitUntilEmpty(60_000);
    return context.statusTracker().getJobIdsForGroup(group).length;
  }

  private List<String> outcomesOfABatch(Dataset<Row> table, String name) throws Exception {
    List<String> outcomes = new CopyOnWriteArrayList<>();
    VoidFunction2<Dataset<Row>, Long> each =
        (batch, number) -> {
          try {
            outcomes.add(users().latest().decode(batch, "id_code").collectAsList().toString());
          } catch (RuntimeException refusal) {
            outcomes.add(refusal.toString());
          }
        };
    spark
        .readStream()
        .schema(table.schema())
        .parquet(folder + "/" + name)
        .writeStream()
        .foreachBatch(each)
        .trigger(Trigger.AvailableNow())
        .start()
        .awaitTermination();
    return outcomes;
  }

  private void assertRefused(Dataset<Row> codes) {
    assertThatThrownBy(() -> users().latest().decode(codes, "id_code").collect())
        .hasMessageContaining(FORKED);
  }

  @Test
  void aCheckpointRunsNoJobOfTheConnectorsAndItsFootersAreReadLater() throws Exception {
    assertThat(Marks.isAnyOpened()).isFalse();
    plain.load(Strings.of(List.of("ann")));
    spark.sql("SELECT 1 AS shop, 10115 AS zip_code").write().parquet(folder + "/shops");
    Dataset<Row> shops = spark.read().parquet(folder + "/shops");
    int plainJobs = jobsToCheckpoint(shops.select("shop"), "plain");

    assertThat(jobsToCheckpoint(shops, "zip")).isEqualTo(plainJobs);
    assertThat(jobsToCheckpoint(mixed("marked"), "marked")).isEqualTo(plainJobs);

    Dataset<Row> kept = mixed("kept").localCheckpoint();
    Dataset<Row> moved = mixed("moved").localCheckpoint();
    Files.move(folder.resolve("moved"), folder.resolve("elsewhere"));
    Dataset<Row> replaced = checkpointOfAReplacedFile();
    List<String> outcomes = outcomesOfABatch(mixed("landing"), "landing");

    assertRefused(kept);
    assertThat(users().latest().decode(replaced, "id_code").collectAsList().toString())
        .contains("ann");
    assertThat(outcomes).hasSize(1);
    KnownIssue.expectFailure("checkpoint-hides-marks", () -> assertRefused(moved));
    KnownIssue.expectFailure(
        "checkpoint-hides-marks", () -> assertThat(outcomes.get(0)).contains(FORKED));
  }
}
