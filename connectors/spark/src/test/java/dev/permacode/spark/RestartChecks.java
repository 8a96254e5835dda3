package dev.permacode.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.client.Mark;
import java.nio.file.Path;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.functions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Stops the driver's context and starts another, as a notebook may. So it must run last. */
class RestartChecks extends Checks {
  @TempDir Path folder;

  @Test
  void aStoppedContextsNotesDoNotVouchForACheckpoint() {
    users().load(spark.sql("SELECT 'ann' AS id"), "id").frame().write().parquet(folder + "/ours");
    Dataset<Row> lookedAt = spark.read().parquet(folder + "/ours").select("id_code");
    lookedAt.collect();
    int lastRdd = spark.sparkContext().newRddId();
    spark.stop();

    SparkSession next = SparkSession.builder().getOrCreate();
    while (next.sparkContext().newRddId() < lastRdd) {
      // Ids start again, and a note counts only for RDDs of higher ones.
    }
    SparkSession late = begunWith(SparkSession.class.getClassLoader());
    Mark forked = new Mark(plain.identity(), 1, 1, ",0000000000000007@1");
    Dataset<Row> theirs =
        late.range(1, 2).select(functions.col("id").as("id_code", Marks.asMetadata(forked)));
    Dataset<Row> mixed =
        late.read().parquet(folder + "/ours").select("id_code").union(theirs).localCheckpoint();
    SparkSnapshot users = SparkDictionary.open(late, plain.name()).latest();

    assertThatThrownBy(() -> users.decode(mixed, "id_code").collect())
        .hasMessageContainingAll("checkpoint", "assumeSame");
    // Notes last only as long as their frame.
    assertThat(lookedAt.columns()).containsExactly("id_code");
  }
}
