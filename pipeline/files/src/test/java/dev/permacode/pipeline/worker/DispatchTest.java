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
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Who gets which batch, among three workers that all answer their heartbeats. */
final class DispatchTest {
  private final NettyTransport ports = new NettyTransport(1);
  private final Permacode client = Permacode.connect(ports, List.of(), ClientOptions.defaults());
  private final Team team =
      new Team(Stream.generate(this::newWorker).limit(3).toList(), client.context());
  private final Member first = team.members.getFirst();

  private WorkerStatus newWorker() {
    byte[] joined = Messages.encode(new WorkerReply.Joined(true));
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
