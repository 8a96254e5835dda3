package dev.permacode.spark;

import dev.permacode.core.PermacodeException;
import dev.permacode.spark.plan.Provenance;
import dev.permacode.spark.plan.Query;
import dev.permacode.spark.plan.Rows;
import dev.permacode.spark.plan.Window;
import java.io.Serializable;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.storage.StorageLevel;
import org.jspecify.annotations.Nullable;

/**
 * The driver's passes over a load's rows. It sees to it that the partitions add up to the whole
 * frame.
 *
 * <p>A shuffle that Spark runs again may deal its rows out differently, and Spark can't always
 * tell. So partitions go together only if they are of one <i>pass</i>: one job over all of them,
 * whose stage ran once. One that is read again alone counts only if it has the rows that it had.
 */
final class Passes {
  private static final int MAX_JOBS = 8;

  /**
   * What a task is to read.
   *
   * @param repeat 0, or which of this pass's jobs reads the partition again, counting from 1
   * @param partitions how many that job reads
   */
  record Turn(int pass, int partition, int repeat, int partitions) {}

  interface Task<R extends Result> extends Serializable {
    R run(Turn turn, Window rows);
  }

  interface Result extends Serializable {
    Tally tally();
  }

  /** Spark retries a stage when it has lost a shuffle's output, and made that again. */
  private record Outcome<R>(R result, long origin, boolean stageWasRetried)
      implements Serializable {}

  private final JavaSparkContext context;

  private final @Nullable String cacheName;
  private Query query;
  private @Nullable Rows rows;
  private List<Tally> tallies = List.of();
  private List<Long> origins = List.of();
  private int pass = -1;
  private int repeats;
  private int jobs;

  private Passes(Source source, @Nullable String cacheName) {
    this.context = JavaSparkContext.fromSparkContext(source.frame().sparkSession().sparkContext());
    this.query = source.query();
    this.cacheName = cacheName;
  }

  /** Keeps the rows of its last pass in Spark's cache, under this name. */
  static Passes cached(Source source, String name) {
    return new Passes(source, name);
  }

  static Passes streamed(Source source) {
    return new Passes(source, null);
  }

  JavaSparkContext context() {
    return context;
  }

  /** The number of the last pass. */
  int pass() {
    return pass;
  }

  /** The rows of the last pass. */
  Rows rows() {
    return Objects.requireNonNull(rows);
  }

  /** The query of the last pass. */
  Query query() {
    return query;
  }

  /** What each partition had in the last pass. */
  List<Tally> tallies() {
    return tallies;
  }

  /** The {@linkplain Window#origin read} that each partition was of in the last pass. */
  List<Long> origins() {
    return origins;
  }

  Tally total() {
    return tallies.stream().reduce(Tally.ZERO, Tally::plus);
  }

  /** Makes a new pass, and gives each partition's result. */
  <R extends Result> Map<Integer, R> readAll(Task<R> task) {
    return readAll(task, column -> {});
  }

  /** The inspection comes first, and may refuse the column for where it comes from. */
  <R extends Result> Map<Integer, R> readAll(
      Task<R> task, Consumer<Supplier<Provenance>> inspection) {
    while (true) {
      free();
      repeats = 0;
      query = ++pass == 0 ? query : query.anew();
      List<Outcome<R>> outcomes =
          unlessRedealt(() -> read(openAnew(inspection), task, 0)).orElse(null);
      if (outcomes == null) {
        continue;
      }
      List<Tally> before = tallies;
      tallies = outcomes.stream().map(outcome -> outcome.result().tally()).toList();
      origins = outcomes.stream().map(Outcome::origin).toList();
      // Passes agree only if the shuffle deals alike each time, and then a retry did no harm.
      if (outcomes.stream().noneMatch(Outcome::stageWasRetried) || tallies.equals(before)) {
        return byPartition(IntStream.range(0, outcomes.size()).toArray(), outcomes);
      }
    }
  }

  /** Gives new results for these partitions, or for all if these are not what they were. */
  <R extends Result> Map<Integer, R> readAgain(int[] partitions, Task<R> task) {
    Optional<Map<Integer, R>> same =
        unlessRedealt(() -> byPartition(partitions, read(partitions, task, ++repeats)))
            .filter(
                results ->
                    results.entrySet().stream()
                        .allMatch(
                            each -> tallies.get(each.getKey()).equals(each.getValue().tally())));
    if (same.isPresent()) {
      return same.get();
    }
    Tally before = total().ofCellsAlone();
    Map<Integer, R> all = readAll(task);
    if (!total().ofCellsAlone().equals(before)) {
      // A new pass can't renew what is beneath the plan: a cached frame, or an RDD's shuffles.
      throw PermacodeException.unavailable(
          "The frame had to be read again, and gave other values. Its source is changing, or Spark has lost part of a result that is not deterministic. Make the frame anew, and load it again.");
    }
    return all;
  }

  /** Returns all of the partitions. */
  private int[] openAnew(Consumer<Supplier<Provenance>> inspection) {
    inspection.accept(query::suspects);
    rows = query.rows();
    if (cacheName != null) {
      rows.batches().setName(cacheName).persist(StorageLevel.MEMORY_AND_DISK());
    }
    return IntStream.range(0, rows.batches().getNumPartitions()).toArray();
  }

  private <R extends Result> List<Outcome<R>> read(int[] partitions, Task<R> task, int repeat) {
    if (++jobs > MAX_JOBS) {
      throw PermacodeException.unavailable(
          "Executors lost their rows %d times. See whether they keep dying, or are short of memory."
              .formatted(MAX_JOBS));
    }
    int number = pass;
    int count = partitions.length;
    JavaRDD<Outcome<R>> tasks =
        rows()
            .map(
                (partition, window) ->
                    new Outcome<>(
                        task.run(new Turn(number, partition, repeat, count), window),
                        window.origin(),
                        TaskContext.get().stageAttemptNumber() > 0));
    return Jobs.collect(tasks, partitions);
  }

  private static <R> Map<Integer, R> byPartition(int[] partitions, List<Outcome<R>> outcomes) {
    Map<Integer, R> results = new TreeMap<>();
    for (int i = 0; i < partitions.length; i++) {
      results.put(partitions[i], outcomes.get(i).result());
    }
    return results;
  }

  /** Empty if Spark saw for itself that a shuffle was dealt anew. Only its message says so. */
  private <R> Optional<R> unlessRedealt(Supplier<R> job) {
    try {
      return Optional.of(run(job));
    } catch (PermacodeException failure) {
      if (failure.getMessage().contains("stage with indeterminate output")) {
        return Optional.empty();
      }
      throw failure;
    }
  }

  /** Runs one of the load's jobs. */
  <R> R run(Supplier<R> job) {
    try {
      return query.run(job);
    } catch (Exception failure) {
      // Scala throws checked exceptions without declaring them.
      throw Jobs.explain(failure);
    }
  }

  /** Takes the rows out of Spark's cache. */
  void free() {
    if (rows != null && cacheName != null && !context.sc().isStopped()) {
      rows.batches().unpersist(false);
    }
  }
}
