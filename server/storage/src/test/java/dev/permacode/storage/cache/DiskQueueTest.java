package dev.permacode.storage.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.records.ReadPrice;
import dev.permacode.storage.cache.DiskQueue.Operation;
import dev.permacode.testkit.InlineScheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DiskQueueTest {
  /** Runs tasks in order of arrival, whenever someone waits. */
  private static final class Deferring extends InlineScheduler {
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private int cores = 1;

    @Override
    public int parallelism() {
      return cores;
    }

    @Override
    public void execute(Runnable task) {
      tasks.add(task);
    }

    @Override
    public boolean await(CompletableFuture<?> future, Duration timeout) {
      while (!future.isDone() && !tasks.isEmpty()) {
        tasks.remove().run();
      }
      return super.await(future, timeout);
    }
  }

  private final Deferring scheduler = new Deferring();
  private final DiskQueue queue = new DiskQueue(scheduler, 1, () -> 16);
  private final StringBuilder order = new StringBuilder();

  private void run(char name, int count, Priority priority) {
    queue.run(Collections.nCopies(count, new Operation(1, () -> order.append(name))), priority);
  }

  @Test
  void loadsTakeTurnsAheadOfRepairAndRepairGoesAheadOfUpkeep() {
    scheduler.execute(() -> run('r', 2, Priority.REPAIR));
    scheduler.execute(() -> run('A', 4, Priority.LOAD));
    scheduler.execute(() -> run('B', 1, Priority.LOAD));
    run('u', 3, Priority.UPKEEP);
    assertThat(order).hasToString("uABAAArruu");
  }

  @ParameterizedTest
  @CsvSource({
    "UPKEEP, LOAD, 70",
    "REPAIR, LOAD, 70",
    "UPKEEP, REPAIR, 70",
    "REPAIR, UPKEEP, 0",
    "LOAD, LOAD, 0"
  })
  void aWriteRestsOnlyBesideHigherWork(Priority writer, Priority other, long millis) {
    DiskQueue deep = new DiskQueue(scheduler, 8, () -> 16);
    AtomicLong ended = new AtomicLong();
    deep.turnsToWrite(writer)
        .take(
            () -> {
              deep.turnsToWrite(other).take(() -> scheduler.sleep(Duration.ofMillis(10)));
              ended.set(scheduler.nanoTime());
            });
    assertThat(scheduler.since(ended.get())).hasMillis(millis);
    assertThat(deep.reads()).isZero();
  }

  @Test
  void readsThatAreHeldBackTeachNothingOfTheDisk() {
    DiskQueue deep = new DiskQueue(scheduler, 8, () -> 16);
    int before = deep.price().bytesPerRead();
    Runnable upkeepMeanwhile =
        () -> {
          for (int bytes : new int[] {4 << 10, 256 << 10}) {
            Operation read = new Operation(bytes, () -> scheduler.sleep(Duration.ofMillis(2)));
            deep.run(Collections.nCopies(1000, read), Priority.UPKEEP);
          }
        };
    deep.run(List.of(new Operation(0, upkeepMeanwhile)), Priority.LOAD);
    assertThat(deep.price().bytesPerRead()).isEqualTo(before);
  }

  @ParameterizedTest
  @CsvSource({"3000, 12, 32", "16000, 12, 32", "80000, 12, 80", "500000, 12, 128", "500000, 2, 32"})
  void onlyAQuickDiskWithEnoughCoresGetsADeepQueue(long operations, int cores, int depth) {
    scheduler.cores = cores;
    DiskQueue deep = new DiskQueue(scheduler, 128, () -> 16);
    assertThat(depthAfterReading(deep, operations)).isBetween(depth - 1, depth);
  }

  @Test
  void theQueueIsShallowAgainSoonAfterABurst() {
    scheduler.cores = 12;
    DiskQueue deep = new DiskQueue(scheduler, 128, () -> 16);
    assertThat(depthAfterReading(deep, 500_000)).isEqualTo(128);
    assertThat(depthAfterReading(deep, 3000)).isEqualTo(32);
  }

  @ParameterizedTest
  @CsvSource({"50, 1", "3000, 3", "16000, 8", "500000, 16"})
  void aGroupIsNoMoreThanTheDiskEndsInAMoment(long operations, int reads) {
    DiskQueue deep = new DiskQueue(scheduler, 128, () -> 16);
    depthAfterReading(deep, operations);
    assertThat(deep.mostReadsInAGroup()).isEqualTo(reads);
  }

  @Test
  void aGroupTakesAPlaceForEachOfItsReads() {
    DiskQueue deep = new DiskQueue(scheduler, 32, () -> 16);
    List<Integer> others = new ArrayList<>();
    Operation group = new Operation(8, 8 << 12, () -> others.add(scheduler.tasks.size()));
    deep.run(Collections.nCopies(10, group), Priority.LOAD);
    assertThat(1 + others.getFirst()).isEqualTo(4);
    assertThat(deep.reads()).isEqualTo(80);
  }

  /** How many reads a batch starts at once, after 500 others at this rate. */
  private int depthAfterReading(DiskQueue deep, long operationsASecond) {
    Duration each = Duration.ofSeconds(1).dividedBy(operationsASecond);
    deep.run(
        Collections.nCopies(500, new Operation(4096, () -> scheduler.sleep(each))), Priority.LOAD);
    List<Integer> others = new ArrayList<>();
    Operation count = new Operation(0, () -> others.add(scheduler.tasks.size()));
    deep.run(Collections.nCopies(200, count), Priority.LOAD);
    return 1 + others.getFirst();
  }

  @Test
  void aWaitAdvancesWithTheOperationsAheadOfItButNotWithThoseBehind() {
    DiskQueue deep = new DiskQueue(scheduler, 8, () -> 16);
    AtomicLong heard = new AtomicLong();
    List<Operation> others = Collections.nCopies(3, new Operation(1, () -> {}));
    Runnable lone =
        () ->
            deep.observing(
                heard::incrementAndGet,
                () -> {
                  // Three others end before it, and three that start after it end meanwhile.
                  Runnable slow = () -> deep.observing(() -> {}, () -> ran(deep, others));
                  return ran(deep, List.of(new Operation(1, slow)));
                });
    scheduler.execute(lone);
    ran(deep, others);
    assertThat(heard).hasValue(3 + 1);
  }

  private static boolean ran(DiskQueue queue, List<Operation> batch) {
    queue.run(batch, Priority.LOAD);
    return true;
  }

  @ParameterizedTest
  @CsvSource({"20, 4", "3, 20"})
  void longReadsWaitForTheNextStepOfASearchThatFillsTheQueue(int reads, int checksAtOnce) {
    DiskQueue deep = new DiskQueue(scheduler, 8, () -> 16);
    List<Long> times = new ArrayList<>();
    Operation check = new Operation(256 << 10, () -> times.add(scheduler.nanoTime()));
    List<Operation> step = Collections.nCopies(reads, new Operation(4096, () -> {}));
    scheduler.execute(() -> deep.run(step, Priority.LOAD));
    deep.run(Collections.nCopies(20, check), Priority.UPKEEP);
    assertThat(times).filteredOn(time -> time == 0).hasSize(checksAtOnce);
    assertThat(times).as("a common volume's time for one check").allMatch(time -> time < 2_100_000);
  }

  @Test
  void aLoadLeavesBackgroundWorkItsShareOfTheBytes() {
    queue.triedPrice = Optional.of(ReadPrice.ofSeparateLimits(12_800));
    List<Integer> prices = new ArrayList<>();
    Runnable ask = () -> prices.add(queue.priceForALoad().bytesPerRead());
    queue.run(List.of(new Operation(1, ask)), Priority.LOAD);
    queue.run(List.of(new Operation(1, ask)), Priority.UPKEEP);
    assertThat(prices).containsExactly(12_800, 12_200);
  }

  @Test
  void nothingStarves() {
    scheduler.execute(() -> run('u', 100, Priority.UPKEEP));
    run('A', 1000, Priority.LOAD);
    assertThat(order.substring(0, 1000).replace("A", "")).hasSizeBetween(5, 10);
  }

  @ParameterizedTest
  @ValueSource(ints = {256, 1024, 4096})
  void longerReadsWinUpkeepNoMoreOfTheDisk(int kib) {
    Operation check = new Operation(kib << 10, () -> order.append('u'));
    scheduler.execute(() -> queue.run(Collections.nCopies(200, check), Priority.UPKEEP));
    run('A', 128 * 128, Priority.LOAD);
    int checks = order.substring(0, order.lastIndexOf("A")).replace("A", "").length();
    assertThat(checks * kib).isBetween(31 << 10, 32 << 10);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 10, 43})
  void upkeepTakesAboutATwentiethOfAnyDisksTime(int kibPerRead) {
    queue.triedPrice = Optional.of(ReadPrice.ofSeparateLimits(kibPerRead << 10));
    Operation check = new Operation(1 << 20, () -> order.append('u'));
    scheduler.execute(() -> queue.run(Collections.nCopies(200, check), Priority.UPKEEP));
    int reads = 1 << 16;
    run('A', reads, Priority.LOAD);
    int checks = order.substring(0, order.lastIndexOf("A")).replace("A", "").length();
    assertThat(checks * 1024.0 / kibPerRead / reads).isBetween(0.04, 0.05);
  }

  @ParameterizedTest
  @CsvSource({
    "3000, 125, 42",
    "16000, 125, 8",
    "1000, 125, 128",
    "100, 100, 256",
    "500000, 2000, 32"
  })
  void itLearnsWhatAnOperationIsWorth(long operations, long mibPerSecond, int kib) {
    for (int bytes : new int[] {4 << 10, 256 << 10}) {
      long nanos =
          Math.max(1_000_000_000 / operations, 1_000_000_000L * bytes / (mibPerSecond << 20));
      Operation read = new Operation(bytes, () -> scheduler.sleep(Duration.ofNanos(nanos)));
      queue.run(Collections.nCopies(1000, read), Priority.LOAD);
    }
    assertThat(queue.price().bytesPerRead() >> 10).isBetween(kib - 1, kib);
  }
}
