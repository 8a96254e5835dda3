package dev.permacode.spark;

import static org.apache.spark.sql.functions.col;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.client.Contribution;
import dev.permacode.client.Load;
import dev.permacode.client.LoadOptions;
import dev.permacode.client.LoadResult;
import dev.permacode.client.RowStream;
import dev.permacode.client.Ticket;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.Strings;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.spark.TaskContext;
import org.apache.spark.TaskContext$;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.function.MapPartitionsFunction;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.util.TaskCompletionListener;
import org.junit.jupiter.api.Test;

/** Pools are spoilt, or in each other's way. For local mode, where tasks share these fields. */
class PoolChecks extends Checks {
  private static final int ROWS = 1200;
  private static final AtomicInteger FIRST_STAGE = new AtomicInteger();
  private static final AtomicInteger MOST_POOLS = new AtomicInteger();
  private static CountDownLatch othersEnded;
  private static CountDownLatch released;
  private static SparkSession session;

  /** What a task does before its rows. Returns how far to turn the ids round. */
  private interface Step extends Serializable {
    int take(boolean isFirstJob) throws Exception;
  }

  /** The first attempt at the last partition waits for the others, and then does {@code last}. */
  private Dataset<Row> source(Dataset<Long> numbers, int partitions, Step each, Step last) {
    FIRST_STAGE.set(-1);
    othersEnded = new CountDownLatch(partitions - 1);
    MapPartitionsFunction<Long, String> ids =
        some -> {
          TaskContext task = TaskContext.get();
          FIRST_STAGE.compareAndSet(-1, task.stageId());
          boolean isFirstJob = FIRST_STAGE.get() == task.stageId();
          int turn = each.take(isFirstJob);
          List<String> users = new ArrayList<>();
          some.forEachRemaining(number -> users.add("user-" + (number + turn) % ROWS));
          if (task.partitionId() < partitions - 1) {
            task.addTaskCompletionListener(
                (TaskCompletionListener) ended -> othersEnded.countDown());
          } else if (isFirstJob && task.attemptNumber() == 0) {
            othersEnded.await();
            // Only when its row is asked for, by which time a streaming task is in its pool.
            return users.stream()
                .peek(user -> takeOnce(last, user.equals(users.get(0))))
                .iterator();
          }
          return users.iterator();
        };
    return numbers.mapPartitions(ids, Encoders.STRING()).toDF("id");
  }

  private static void takeOnce(Step step, boolean isTime) {
    try {
      if (isTime) {
        step.take(true);
      }
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }

  private static int fail(boolean isFirstJob) {
    throw new IllegalStateException("Planned.");
  }

  @Test
  void manyPartitionsThatAreReadAgainShareAPool() {
    int before = Pools.ofCrew("").size();
    MOST_POOLS.set(0);
    Step countPools =
        isFirstJob -> {
          MOST_POOLS.accumulateAndGet(Pools.ofCrew("").size(), Math::max);
          return 0;
        };
    Dataset<Row> ids = source(spark.range(0, ROWS, 1, 40), 40, countPools, PoolChecks::fail);

    assertThat(users().loadValues(ids, "id", "backfill").size()).isEqualTo(ROWS);

    // Nodes keep a record of every pool for every shard.
    assertThat(MOST_POOLS.get() - before).isLessThan(4);
  }

  @Test
  void aQueryThatIsRunAnewMayHaveFewerPartitions() {
    session = spark;
    spark.conf().set("spark.sql.adaptive.enabled", false);
    Step shrink =
        isFirstJob -> {
          session.conf().set("spark.sql.shuffle.partitions", 2);
          return fail(isFirstJob);
        };
    Dataset<Long> dealt = spark.range(ROWS).repartition(col("id"));

    LoadResult result =
        users().loadValues(source(dealt, 5, first -> first ? 0 : 1, shrink), "id", "backfill");

    assertThat(List.of(result.rows(), result.size())).containsOnly((long) ROWS);
  }

  @Test
  void aLoadKeepsItsPoolWhileOthersBegin() throws Exception {
    released = new CountDownLatch(1);
    Step await =
        isFirstJob -> {
          released.await();
          return 0;
        };
    Dataset<Row> ids = source(spark.range(0, ROWS, 1, 2), 2, first -> 0, await);
    SparkDictionary users = users();
    SparkDictionary others = SparkDictionary.open(spark, client.create("o" + plain.name()).name());
    CompletableFuture<LoadedFrame> slow =
        CompletableFuture.supplyAsync(() -> users.load(ids, "id"));
    othersEnded.await();
    for (int load = 0; load < 4; load++) {
      others.load(spark.range(10).toDF(), "id");
    }
    released.countDown();

    assertCodes(slow.get().frame(), ROWS);
    assertThat(slow.get().rowsLookedUp()).isZero();
  }

  @Test
  void aPoolWhoseDeliveryWasKilledIsLostToTheNextAttempt() {
    TaskContext$.MODULE$.setTaskContext(TaskContext$.MODULE$.empty());
    try (Load load = plain.begin(LoadOptions.defaults());
        Contribution strings = plain.contribute(load.ticket(), false)) {
      RowStream rows = strings.newStream();
      rows.add(Strings.of(List.of("ann", "bob")));
      rows.end();
      Pool pool = new Pool("killed", strings, true, false);
      Ticket ticket = load.ticket();

      Thread.currentThread().interrupt();
      assertThatThrownBy(() -> pool.deliver(Set.of(), ticket))
          .isInstanceOf(PermacodeException.class);
      Thread.interrupted();

      assertThat(pool.deliver(Set.of(), ticket)).isEmpty();
    } finally {
      TaskContext$.MODULE$.unset();
    }
  }

  @Test
  void aTaskThatIsKilledAmongTheKeptCodesFailsNoOther() {
    spark.conf().set("spark.permacode.memory", "256k");
    Dataset<Row> frame =
        users().load(spark.range(0, 200_000, 1, 2).selectExpr("'u' || id AS id"), "id").frame();
    JavaRDD<Long> counts =
        frame
            .javaRDD()
            .mapPartitionsWithIndex(
                (partition, rows) -> {
                  boolean isRetry = TaskContext.get().attemptNumber() > 0;
                  long count = 0;
                  for (; !isRetry && rows.hasNext(); rows.next()) {
                    if (count++ == 1 && partition == 0) {
                      Thread.currentThread().interrupt();
                    }
                  }
                  return List.of(count).iterator();
                },
                false);

    counts.collectPartitions(new int[] {0});

    assertThat(counts.collectPartitions(new int[] {1})[0]).containsExactly(100_000L);
  }
}
