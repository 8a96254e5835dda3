package dev.permacode.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.permacode.core.strings.Strings;
import java.io.Serializable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.function.MapPartitionsFunction;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.Row;
import org.apache.spark.util.TaskCompletionListener;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** Tasks, executors and nodes fail, and sources change. The last test leaves a node dead. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class FaultChecks extends Checks {
  private static final int PARTITIONS = 12;
  private static final int ROWS = 20_000;

  /** Neighbouring partitions share half of their ids. */
  private static final int DISTINCT = (PARTITIONS + 1) * ROWS / 2;

  private static final int LAST = PARTITIONS - 1;

  /** What a task has for one of its rows. */
  private interface Ids extends Serializable {
    String at(int partition, int row) throws Exception;
  }

  /** Becomes a file when a test's mishap has happened. */
  private String marker;

  @BeforeEach
  void useLittleMemory(@TempDir Path folder) {
    marker = folder.resolve("happened").toString();
    // So that strings reach the nodes before their task ends.
    spark.conf().set("spark.permacode.memory", "512k");
  }

  private static String user(int partition, int row) {
    return "user-" + (partition * ROWS / 2 + row);
  }

  private static boolean isFirstTime(String marker) throws Exception {
    return Path.of(marker).toFile().createNewFile();
  }

  private static boolean hasHappened(String marker) {
    return Files.exists(Path.of(marker));
  }

  private Dataset<Row> source(Ids ids) {
    MapPartitionsFunction<Long, String> rows = unused -> rowsOf(ids);
    return spark
        .range(0, PARTITIONS, 1, PARTITIONS)
        .mapPartitions(rows, Encoders.STRING())
        .toDF("id");
  }

  private static Iterator<String> rowsOf(Ids ids) {
    return new Iterator<>() {
      private final int partition = TaskContext.getPartitionId();
      private int row;

      @Override
      public boolean hasNext() {
        return row < ROWS;
      }

      @Override
      public String next() {
        try {
          return ids.at(partition, row++);
        } catch (Exception e) {
          throw new IllegalStateException(e);
        }
      }
    };
  }

  private void assertLoadsExactlyTheUsers(Ids ids) {
    LoadedFrame loaded = users().load(source(ids), "id");

    assertThat(Path.of(marker)).exists();
    assertThat(List.of(loaded.result().version(), loaded.result().rows(), loaded.result().size()))
        .containsExactly(1L, (long) PARTITIONS * ROWS, (long) DISTINCT);
    assertCodes(loaded.frame(), (long) PARTITIONS * ROWS);
  }

  /** An attempt at the last partition that reads other ids, and then meets its fate. */
  private interface Fate extends Serializable {
    void meet() throws Exception;
  }

  private Ids withGhostAttempt(Fate fate) {
    String happened = marker;
    boolean[] isGhost = {false};
    return (partition, row) -> {
      if (partition == LAST && row == 0) {
        isGhost[0] = isFirstTime(happened);
      }
      if (isGhost[0] && row == ROWS - 1) {
        fate.meet();
      }
      return isGhost[0] ? "ghost-" + row : user(partition, row);
    };
  }

  private void assumeExecutorsAreProcesses() {
    assumeFalse(spark.sparkContext().isLocal());
  }

  @Test
  void aFailedAttemptAddsNothing() {
    assertLoadsExactlyTheUsers(
        withGhostAttempt(
            () -> {
              throw new IllegalStateException("Planned.");
            }));
  }

  @Test
  void anAttemptThatFailsAfterItsLastRowAddsNothing() {
    TaskCompletionListener failing =
        (TaskCompletionListener & Serializable)
            task -> {
              // Or the retry would take this attempt's rows from the cache, and make them the
              // input.
              IntStream.range(0, 10_000).forEach(SparkEnv.get().blockManager()::removeRdd);
              throw new IllegalStateException("Planned.");
            };
    assertLoadsExactlyTheUsers(
        withGhostAttempt(() -> TaskContext.get().addTaskCompletionListener(failing)));
  }

  @Test
  void anAttemptThatLosesToASpeculativeOneAddsNothing() {
    assumeExecutorsAreProcesses();
    // It never ends by itself, so only a speculative attempt lets the load finish.
    assertLoadsExactlyTheUsers(withGhostAttempt(() -> Thread.sleep(Long.MAX_VALUE)));
  }

  @Test
  void anExecutorDiesWithTheStringsOfFinishedTasks() {
    assumeExecutorsAreProcesses();
    assertLoadsExactlyTheUsers(withGhostAttempt(() -> Runtime.getRuntime().halt(1)));
  }

  @Test
  void aJobThatFailsCommitsNothingAndItsIdCanBeUsedAgain() {
    Dataset<Row> doomed =
        source((partition, row) -> partition == LAST ? "" + row / (row - 9000) : "ghost-" + row);

    assertThatThrownBy(() -> users().load(doomed, "id", "hour-1"))
        .hasMessageContaining("A Spark job failed");

    assertThat(plain.versions()).isEmpty();
    assertThat(users().load(source(FaultChecks::user), "id", "hour-1").result().size())
        .isEqualTo(DISTINCT);
  }

  @Test
  void rowsThatAreReadAgainInAnotherOrderGetTheirOwnCodes() throws Exception {
    String loadedAlready = marker;
    Ids swapping =
        (partition, row) ->
            user(partition, row / 2 == 5000 && hasHappened(loadedAlready) ? row ^ 1 : row);
    LoadedFrame loaded = users().load(source(swapping), "id");
    assertThat(isFirstTime(marker)).isTrue();
    loaded.unpersist();

    List<Row> rows = assertCodes(loaded.frame(), (long) PARTITIONS * ROWS);

    assertThat(rows.get(10_000).getString(0)).isEqualTo(user(0, 10_001));
  }

  @Test
  void aChangingSourceIsReadOnceAndAValueThatWasNeverLoadedIsAnError() {
    Ids changing = (partition, row) -> row == 7000 ? "" + UUID.randomUUID() : user(partition, row);

    LoadedFrame loaded = users().load(source(changing), "id");

    assertCodes(loaded.frame(), (long) PARTITIONS * ROWS);
    loaded.unpersist();
    assertThatThrownBy(loaded.frame()::collectAsList).hasMessageContaining("input has changed");
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void aNodeDiesWithThePiecesOfFinishedTasks() {
    long victim = Long.parseLong(spark.conf().get("spark.checks.victim"));
    String happened = marker;

    assertLoadsExactlyTheUsers(
        (partition, row) -> {
          // The retry has a pool of its own, which it delivers in full before the node dies.
          if (partition == 0 && TaskContext.get().attemptNumber() == 0 && !hasHappened(happened)) {
            throw new IllegalStateException("Planned.");
          }
          if (partition == LAST && row == ROWS - 1 && isFirstTime(happened)) {
            ProcessHandle.of(victim).orElseThrow().destroyForcibly();
          }
          return user(partition, row);
        });

    Strings all = Strings.of(IntStream.range(0, DISTINCT).mapToObj(id -> user(0, id)).toList());
    assertThat(plain.latest().find(all).gaps()).isZero();
  }
}
