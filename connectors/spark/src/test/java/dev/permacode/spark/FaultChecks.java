package dev.permacode.spark;

import static org.apache.spark.sql.functions.col;
import static org.apache.spark.sql.functions.udf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.permacode.client.LoadResult;
import dev.permacode.core.strings.Strings;
import java.io.File;
import java.io.Serializable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.MapOutputTrackerMaster;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.api.java.function.MapPartitionsFunction;
import org.apache.spark.sql.Column;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.api.java.UDF0;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.storage.BlockManagerMaster;
import org.apache.spark.storage.RDDBlockId;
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
  private static final String LOST = "Spark lost the rows that were loaded in partition 0";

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
    String ghostHasRead = marker + "-read";
    boolean[] isGhost = {false};
    return (partition, row) -> {
      if (partition == LAST && row == 0) {
        isGhost[0] = isFirstTime(happened);
        // A twin that won sooner would have the ghost killed before its strings were in a pool.
        waitUntil(() -> isGhost[0] || hasHappened(ghostHasRead));
      }
      if (isGhost[0] && row == ROWS - 1) {
        Files.createFile(Path.of(ghostHasRead));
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
  void anAttemptThatLosesToASpeculativeOneAddsNothing() throws Exception {
    assumeExecutorsAreProcesses();
    awaitBothExecutors();
    SparkEnv.get().conf().set(SPECULATE_AFTER, "0.9");
    try {
      // It never ends by itself, so only a speculative attempt lets the load finish.
      assertLoadsExactlyTheUsers(withGhostAttempt(() -> Thread.sleep(Long.MAX_VALUE)));
    } finally {
      SparkEnv.get().conf().set(SPECULATE_AFTER, "1");
    }
  }

  @Test
  void anExecutorDiesWithTheStringsOfFinishedTasks() {
    assumeExecutorsAreProcesses();
    assertLoadsExactlyTheUsers(withGhostAttempt(() -> Runtime.getRuntime().halt(1)));
  }

  /** Each time that a task of it runs, this shuffle deals that task's ids out in another way. */
  private Dataset<Row> dealtAtRandom(Dataset<Row> ids) {
    UDF0<Integer> deal = () -> ThreadLocalRandom.current().nextInt();
    Column hand = udf(deal, DataTypes.IntegerType).asNondeterministic().apply();
    return ids.withColumn("hand", hand).repartition(PARTITIONS, col("hand")).select("id");
  }

  /**
   * The same rows. When the other tasks have ended, the last kills its own executor or the other,
   * with the strings and the share of the shuffle that it had.
   */
  private Dataset<Row> losingAnExecutor(Dataset<Row> shuffled, boolean own) throws Exception {
    awaitBothExecutors();
    String happened = marker;
    String ended = Files.createDirectory(Path.of(marker + "-ended")).toString();
    MapPartitionsFunction<Row, String> rows =
        partition -> {
          List<String> ids = new ArrayList<>();
          partition.forEachRemaining(row -> ids.add(row.getString(0)));
          long self = ProcessHandle.current().pid();
          if (TaskContext.getPartitionId() != LAST) {
            File note = new File(ended, TaskContext.getPartitionId() + "-" + self);
            TaskContext.get()
                .addTaskCompletionListener((TaskCompletionListener) task -> note.mkdir());
          } else if (!hasHappened(happened)) {
            waitUntil(() -> new File(ended).list().length >= LAST);
            Stream.of(new File(ended).list())
                .map(name -> Long.parseLong(name.substring(name.indexOf('-') + 1)))
                .filter(pid -> (pid == self) == own)
                .findAny()
                .filter(pid -> new File(happened).mkdir())
                .ifPresent(FaultChecks::kill);
          }
          return ids.iterator();
        };
    return shuffled.mapPartitions(rows, Encoders.STRING()).toDF("id");
  }

  private Dataset<Row> usersDealtAtRandom() {
    return dealtAtRandom(spark.range(0, DISTINCT, 1, PARTITIONS).selectExpr("'user-' || id AS id"));
  }

  private static void kill(long pid) {
    if (pid == ProcessHandle.current().pid()) {
      Runtime.getRuntime().halt(1);
    }
    ProcessHandle.of(pid).orElseThrow().destroyForcibly();
  }

  @Test
  void anIdleExecutorDiesBehindAShuffleThatIsNotDeterministic() throws Exception {
    assumeExecutorsAreProcesses();

    spark.conf().set("spark.sql.adaptive.coalescePartitions.enabled", false);
    // What survives of a second shuffle is from the first one's first dealing.
    Dataset<Row> twice = usersDealtAtRandom().distinct().repartition(PARTITIONS, col("id"));

    LoadedFrame loaded = users().load(losingAnExecutor(twice, false), "id");

    assertThat(Path.of(marker)).exists();
    assertThat(List.of(loaded.result().rows(), loaded.result().size()))
        .containsOnly((long) DISTINCT);
    assertThat(new HashSet<>(assertCodes(loaded.frame(), DISTINCT))).hasSize(DISTINCT);
  }

  @Test
  void aBusyExecutorDiesBehindAShuffleThatIsNotDeterministic() throws Exception {
    assumeExecutorsAreProcesses();

    Dataset<Row> ids = losingAnExecutor(usersDealtAtRandom(), true);
    LoadResult result = users().loadValues(ids, "id", "backfill");

    assertThat(Path.of(marker)).exists();
    assertThat(List.of(result.rows(), result.size())).containsOnly((long) DISTINCT);
  }

  @Test
  void aFrameThatGivesOtherValuesWhenItIsReadAgainCommitsNothing() throws Exception {
    awaitBothExecutors();
    Ids failingOnce =
        withGhostAttempt(
            () -> {
              throw new IllegalStateException("Planned.");
            });
    Ids changing =
        (partition, row) -> row == 7000 ? "" + UUID.randomUUID() : failingOnce.at(partition, row);

    assertThatThrownBy(() -> users().loadValues(source(changing), "id", "backfill"))
        .hasMessageContaining("gave other values");

    assertThat(plain.versions()).isEmpty();
  }

  /** Makes the next job run the shuffles again, as it would once their executors had died. */
  private static void forgetShuffles() {
    MapOutputTrackerMaster outputs = (MapOutputTrackerMaster) SparkEnv.get().mapOutputTracker();
    IntStream.range(0, 10_000)
        .filter(outputs::containsShuffle)
        .forEach(outputs::unregisterAllMapAndMergeOutput);
  }

  @Test
  void cachedRowsAreLostBehindAShuffleThatIsNotDeterministic() throws Exception {
    LoadedFrame loaded = users().load(dealtAtRandom(source(FaultChecks::user)), "id");

    loseTheFirstCachedPartition();

    assertThatThrownBy(loaded.frame()::count).hasMessageContaining(LOST);
    loaded.unpersist();
    assertCodes(loaded.frame(), (long) PARTITIONS * ROWS);
  }

  @Test
  void cachedRowsAreLostAndComeBackWithTheSameIdsInOtherRows() throws Exception {
    Dataset<Row> events =
        spark
            .range(0, 2L * Encoding.WINDOW_ROWS, 1, 1)
            .selectExpr("id AS event", "'ann' AS id", "reflect('java.lang.Math', 'random')");
    LoadedFrame loaded = users().load(events, "id");

    loseTheFirstCachedPartition();

    assertThatThrownBy(loaded.frame()::count).hasStackTraceContaining(LOST);
    assertThatThrownBy(loaded.frame()::head).hasStackTraceContaining(LOST);
  }

  @Test
  void anotherColumnIsNotLoadedFromCachedRowsThatCameBackChanged() {
    String happened = marker;
    TaskCompletionListener losingTheCache =
        (TaskCompletionListener & Serializable)
            task -> IntStream.range(0, 10_000).forEach(SparkEnv.get().blockManager()::removeRdd);
    Ids ids =
        (partition, row) -> {
          if (partition == LAST && row == 0 && isFirstTime(happened)) {
            TaskContext.get().addTaskCompletionListener(losingTheCache);
          }
          return user(partition, row);
        };
    Dataset<Row> events =
        source(ids)
            .selectExpr("id", "'d' || left(reflect('java.lang.Math', 'random'), 4) AS device");
    String devices = client.create("devices-" + UUID.randomUUID()).name();
    SparkDictionary both = users().also(SparkDictionary.open(spark, devices), "device");

    assertThatThrownBy(() -> both.load(events, "id"))
        .hasMessageContaining("Spark lost the rows that were loaded");

    assertThat(plain.versions()).isEmpty();
    assertThat(client.dictionary(devices).versions()).isEmpty();
  }

  private void loseTheFirstCachedPartition() throws InterruptedException {
    int cache =
        Collections.max(
            JavaSparkContext.fromSparkContext(spark.sparkContext()).getPersistentRDDs().keySet());

    forgetShuffles();
    BlockManagerMaster blocks = SparkEnv.get().blockManager().master();
    blocks.removeBlock(new RDDBlockId(cache, 0));
    waitUntil(() -> !blocks.contains(new RDDBlockId(cache, 0)));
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
