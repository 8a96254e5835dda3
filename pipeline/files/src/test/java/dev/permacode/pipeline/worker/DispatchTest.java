package dev.permacode.pipeline.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.client.ClientOptions;
import dev.permacode.client.Permacode;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import dev.permacode.core.protocol.ClusterStatus.WorkerStatus;
import dev.permacode.net.NettyTransport;
import dev.permacode.pipeline.worker.Dispatch.Answer;
import dev.permacode.pipeline.worker.Team.Member;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Who gets which batch, among three workers that all answer their heartbeats. */
final class DispatchTest {
  private final NettyTransport ports = new NettyTransport(1);
  private final Permacode client = Permacode.connect(ports, List.of(), ClientOptions.defaults());
  private final Team team =
      Team.ofAny(Stream.generate(this::newWorker).limit(3).toList(), client.context(), List::of);
  private final Member first = team.members.getFirst();

  DispatchTest() throws IOException {}

  private WorkerStatus newWorker() {
    byte[] joined = Messages.encode(new WorkerReply.Joined(true, 0));
    Address address =
        ports
            .listen(new Address("127.0.0.1", 0), _ -> CompletableFuture.completedFuture(joined))
            .address();
    return new WorkerStatus("", address.toString(), true, List.of(), List.of());
  }

  @BeforeEach
  void awaitAll() throws InterruptedException {
    while (!team.members.stream().allMatch(Member::isReady)) {
      team.awaitNews();
    }
  }

  @AfterEach
  void close() {
    team.close();
    ports.close();
  }

  private Map<Integer, Answer<Integer>> run(
      int batches, @Nullable Member holder, Dispatch.Step<Integer> step) throws Exception {
    List<Dispatch.Item> items =
        IntStream.range(0, batches).mapToObj(i -> new Dispatch.Item(i, 1, holder)).toList();
    Map<Integer, Answer<Integer>> answers = new Dispatch<>(team, items, step, _ -> {}).run();
    assertThat(answers)
        .hasSize(batches)
        .allSatisfy((batch, answer) -> assertThat(answer.value()).isEqualTo(batch));
    return answers;
  }

  @Test
  void aWorkerWhoseDiskHangsLosesItsBatchAndIsStopped() throws Exception {
    CountDownLatch stopped = new CountDownLatch(1);
    var answers =
        run(
            9,
            null,
            (worker, batch) -> {
              if (worker.equals(first)) {
                try {
                  new CountDownLatch(1).await();
                } finally {
                  stopped.countDown();
                }
              }
              return batch;
            });
    assertThat(answers.values()).extracting(Answer::worker).doesNotContain(first);
    assertThat(stopped.await(1, TimeUnit.MINUTES)).isTrue();
  }

  @Test
  void aWorkerThatFailsAtOnceLeavesItsBatchesToTheOthers() throws Exception {
    var answers =
        run(
            9,
            first,
            (worker, batch) -> {
              if (worker.equals(first)) {
                throw PermacodeException.unavailable("No space left.");
              }
              return batch;
            });
    assertThat(answers.values()).extracting(Answer::worker).doesNotContain(first);
  }

  @Test
  @Timeout(120)
  void soDoesOneThatHoldsTheOnlyBatch() throws Exception {
    var answers =
        run(
            1,
            first,
            (worker, batch) -> {
              new CountDownLatch(worker.equals(first) ? 1 : 0).await();
              return batch;
            });
    assertThat(answers.get(0).worker()).isNotEqualTo(first);
  }

  @Test
  @Timeout(120)
  void aJobEndsIfNothingMovesOnAnyWorker() throws Exception {
    Permacode hasty =
        Permacode.connect(
            ports, List.of(), ClientOptions.defaults().withTimeout(Duration.ofSeconds(4)));
    try (Team one = Team.ofAny(List.of(newWorker()), hasty.context(), List::of)) {
      Dispatch.Step<Boolean> hang = (_, _) -> new CountDownLatch(1).await(1, TimeUnit.DAYS);
      assertThatThrownBy(
              new Dispatch<>(one, List.of(new Dispatch.Item(0, 1, null)), hang, _ -> {})::run)
          .hasMessageContaining("stood still");
    }
  }

  @Test
  void aFileThatOneWorkerCannotReadIsLeftToTheOthers() throws Exception {
    var missing =
        new PermacodeException(PermacodeException.Kind.INVALID, "No such file.", new IOException());
    var answers =
        run(
            9,
            first,
            (worker, batch) -> {
              if (worker.equals(first)) {
                throw missing;
              }
              return batch;
            });
    assertThat(answers.values()).extracting(Answer::worker).doesNotContain(first);
    assertThatThrownBy(
            () ->
                run(
                    1,
                    null,
                    (_, _) -> {
                      throw missing;
                    }))
        .hasMessage("No such file.");
  }

  @Test
  @Timeout(120)
  void aWorkerThatComesBackAtAnotherAddressIsFound() throws Exception {
    Address silent =
        ports.listen(new Address("127.0.0.1", 0), _ -> new CompletableFuture<>()).address();
    WorkerStatus before = new WorkerStatus("", silent.toString(), true, List.of(), List.of());
    WorkerStatus back = newWorker();
    try (Team one = Team.ofAny(List.of(before), client.context(), () -> List.of(back))) {
      var answers =
          new Dispatch<>(one, List.of(new Dispatch.Item(0, 1, null)), (_, batch) -> batch, _ -> {})
              .run();
      assertThat(answers.get(0).worker().listed).isEqualTo(back);
    }
  }

  @Test
  @Timeout(120)
  void twoJobsThatNeedEveryWorkerTakeTurns() throws Exception {
    // Each of the two workers has one place, and gives it first to another of the two jobs.
    List<Long> jobs = new ArrayList<>();
    List<WorkerStatus> both = List.of(workerThatPrefers(0, jobs), workerThatPrefers(1, jobs));
    List<Team> waiting =
        new ArrayList<>(
            List.of(Team.ofAll(both, client.context()), Team.ofAll(both, client.context())));
    while (!waiting.isEmpty()) {
      waiting.getFirst().awaitNews();
      List<Team> served = waiting.stream().filter(Team::hasEveryPlace).toList();
      assertThat(served).hasSizeLessThan(2);
      served.forEach(Team::close);
      waiting.removeAll(served);
    }
  }

  private WorkerStatus workerThatPrefers(int rank, List<Long> jobs) {
    Set<Long> holders = new HashSet<>();
    AtomicBoolean wasTaken = new AtomicBoolean();
    Address address =
        ports
            .listen(
                new Address("127.0.0.1", 0),
                bytes -> {
                  Messages.Call call = Messages.decode(Messages.Call.class, bytes);
                  synchronized (jobs) {
                    if (!jobs.contains(call.job())) {
                      jobs.add(call.job());
                    }
                    if (!(call.request() instanceof WorkerRequest.Join join && join.wantsPlace())) {
                      holders.remove(call.job());
                    } else if (holders.isEmpty()
                        && (wasTaken.get() || jobs.indexOf(call.job()) == rank)) {
                      holders.add(call.job());
                      wasTaken.set(true);
                    }
                    return CompletableFuture.completedFuture(
                        Messages.encode(new WorkerReply.Joined(holders.contains(call.job()), 0)));
                  }
                })
            .address();
    return new WorkerStatus("", address.toString(), true, List.of(), List.of());
  }

  @Test
  void batchesWaitForTheWorkerThatHasReadThem() throws Exception {
    assertThat(run(5, first, (_, batch) -> batch).values())
        .extracting(Answer::worker)
        .containsOnly(first);
  }

  @ParameterizedTest
  @CsvSource({"INVALID, 1", "UNAVAILABLE, 5"})
  void aBatchThatAlwaysFailsEndsTheJob(PermacodeException.Kind kind, int expectedTries) {
    AtomicInteger tries = new AtomicInteger();
    assertThatThrownBy(
            () ->
                run(
                    1,
                    null,
                    (_, _) -> {
                      tries.incrementAndGet();
                      throw new PermacodeException(kind, "Bad.");
                    }))
        .hasMessage("Bad.");
    assertThat(tries).hasValue(expectedTries);
  }

  @Test
  void everyFileIsInOneBatchAndALargeOneIsAlone() {
    long[] weights =
        LongStream.concat(LongStream.of(2000), new Random(1).longs(100, 1, 50)).toArray();
    int[] sections = new int[weights.length];
    List<List<Integer>> batches =
        Portion.cut(weights, sections, 4).stream().map(Portion::files).toList();
    assertThat(batches.getFirst()).containsExactly(0);
    assertThat(batches.stream().flatMap(List::stream))
        .isEqualTo(IntStream.range(0, 101).boxed().toList());
  }

  @Test
  void aFileOfSeveralFairSharesIsCutBySections() {
    List<Portion> portions =
        Portion.cut(new long[] {900, 100, 100, 100}, new int[] {10, 2, 2, 2}, 4);
    assertThat(portions)
        .containsExactly(
            new Portion(List.of(0), new Batch.Sections(0, 3), 300),
            new Portion(List.of(0), new Batch.Sections(3, 6), 300),
            new Portion(List.of(0), new Batch.Sections(6, 10), 300),
            new Portion(List.of(1, 2, 3), null, 300));
  }
}
