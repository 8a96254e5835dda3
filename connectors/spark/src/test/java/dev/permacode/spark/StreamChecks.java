package dev.permacode.spark;

import static org.apache.spark.sql.functions.lit;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.apache.spark.api.java.function.VoidFunction2;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.streaming.DataStreamWriter;
import org.apache.spark.sql.streaming.Trigger;
import org.junit.jupiter.api.Test;

/** A batch's files are checked as any are. State, foreachBatch and a sink's files need a vouch. */
class StreamChecks extends MarkChecks {
  /** A stream with one batch for each frame. */
  private Dataset<Row> streamOf(String name, List<Dataset<Row>> batches) throws Exception {
    Path landing = Files.createDirectory(folder.resolve(name));
    for (int i = 0; i < batches.size(); i++) {
      Path hour = folder.resolve(name + i);
      batches.get(i).coalesce(1).write().parquet(hour.toString());
      try (Stream<Path> files = Files.list(hour)) {
        Path file = files.filter(it -> it.toString().endsWith(".parquet")).findAny().orElseThrow();
        Files.setLastModifiedTime(
            Files.copy(file, landing.resolve(i + ".parquet")),
            FileTime.fromMillis(1000L * (i + 1)));
      }
    }
    spark.conf().set("spark.sql.streaming.checkpointLocation", folder + "/progress");
    return spark
        .readStream()
        .schema(ours.schema())
        .option("maxFilesPerTrigger", 1)
        .parquet(landing.toString());
  }

  private static void run(DataStreamWriter<Row> stream) throws Exception {
    stream.trigger(Trigger.AvailableNow()).start().awaitTermination();
  }

  private Dataset<Row> writeToFiles(Dataset<Row> stream, String name) throws Exception {
    String path = folder.resolve(name).toString();
    stream.writeStream().trigger(Trigger.AvailableNow()).start(path).awaitTermination();
    return spark.read().parquet(path);
  }

  /** The values of all batches. A stream goes on from where the last of its name ended. */
  private List<String> decodedAsStream(String name, String mode, Dataset<Row> stream)
      throws Exception {
    List<String> values = new CopyOnWriteArrayList<>();
    VoidFunction2<Dataset<Row>, Long> each =
        (batch, number) ->
            batch.collectAsList().forEach(row -> values.add(row.getAs("id_code_value")));
    run(
        snapshot
            .decode(stream, "id_code")
            .writeStream()
            .outputMode(mode)
            .queryName(name)
            .foreachBatch(each));
    return values;
  }

  @Test
  void eachBatchsFilesAreChecked() throws Exception {
    Dataset<Row> sound = streamOf("sound", List.of(ours, loaded("bob")));
    Dataset<Row> mixed = streamOf("mixed", List.of(ours, theirs));

    assertThat(decodedAsStream("sound", "append", sound)).containsExactly("ann", "bob");
    assertThatThrownBy(() -> decodedAsStream("mixed", "append", mixed))
        .hasMessageContaining(FORKED);
  }

  @Test
  void stateNeedsAVouchSinceItMayBeAnEarlierRuns() throws Exception {
    Dataset<Row> totals = streamOf("days", List.of(ours)).groupBy("id_code").count();

    assertThatThrownBy(() -> decodedAsStream("refused", "complete", totals))
        .hasMessageContainingAll("the state of a stream's Aggregate", TO_VOUCH);
    assertThat(decodedAsStream("taken", "complete", vouched(totals))).containsExactly("ann");
  }

  @Test
  void foreachBatchNeedsAVouchButForWhatItLoads() throws Exception {
    List<Long> batches = new CopyOnWriteArrayList<>();
    VoidFunction2<Dataset<Row>, Long> each =
        (batch, number) -> {
          assertUnverified(batch, "a stream's batch");
          assertUnverified(copied(batch), "vouches for no code");
          assertThat(decoded(copied(vouched(batch)))).containsExactly("ann");
          Dataset<Row> ids = batch.select(lit("ann").as("id"));
          assertThat(decoded(copied(users().load(ids, "id").frame()))).containsExactly("ann");
          batches.add(number);
        };

    run(streamOf("days", List.of(ours)).writeStream().foreachBatch(each));

    assertThat(batches).containsExactly(0L);
  }

  @Test
  void aSinksFilesVouchForNothing() throws Exception {
    Dataset<Row> forged = writeToFiles(streamOf("mixed", List.of(ours, theirs)), "forged");
    Dataset<Row> sound = writeToFiles(streamOf("sound", List.of(ours, loaded("bob"))), "copy");

    assertUnverified(forged, "_spark_metadata");
    assertUnverified(spark.read().parquet(folder + "/forged/*.parquet"), "_spark_metadata");
    assertThat(decoded(vouched(sound))).containsExactlyInAnyOrder("ann", "bob");
  }
}
