package dev.permacode.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.env.LocalDisk;
import dev.permacode.core.env.WorkQueue;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.strings.Packer;
import dev.permacode.core.strings.Strings;
import dev.permacode.storage.cache.Cache;
import dev.permacode.testkit.InlineScheduler;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Threads start only when the test lets them. */
@SuppressWarnings("FutureReturnValueIgnored") // Most tests look at the searches.
class OffersTest extends InlineScheduler {
  private final Queue<Runnable> threads = new ArrayDeque<>();
  private final Queue<Runnable> whileWaiting = new ArrayDeque<>();
  private final List<List<Long>> runsOfEachSearch = new ArrayList<>();
  private final Offers offers;

  OffersTest(@TempDir Path folder) {
    WorkCount count = new WorkCount(this, new Cache(this, new LocalDisk(folder), 0));
    offers = new Offers(this, new WorkQueue(this, 4), 2, count, () -> this::search);
  }

  @Override
  public void execute(Runnable task) {
    threads.add(task);
  }

  @Override
  public void sleep(Duration time) {
    Optional.ofNullable(whileWaiting.poll()).ifPresent(Runnable::run);
  }

  private void search(List<Offers.Waiting> group) {
    runsOfEachSearch.add(group.stream().map(Offers.Waiting::run).toList());
    group.forEach(piece -> piece.codes().complete(new byte[0]));
  }

  private CompletableFuture<byte[]> offer(long run, int shard, long version, int strings) {
    byte[] block =
        Packer.pack(Strings.of(IntStream.range(0, strings).mapToObj(Integer::toString).toList()));
    NodeRequest.Piece piece = new NodeRequest.Piece(shard, 0, true, block, 0);
    return offers
        .add(new NodeRequest.Offer(1, 1, run, new Head(version, 9, 9), List.of(piece)))
        .getFirst();
  }

  private void runThreads() {
    while (!threads.isEmpty()) {
      threads.remove().run();
    }
    assertThat(offers.work().isIdle()).isTrue();
  }

  @Test
  void piecesOfOneShardAndBaseShareASearch() {
    offer(1, 0, 1, 5);
    offer(2, 1, 1, 5);
    offer(3, 0, 1, 5);
    offer(4, 0, 2, 5);
    assertThat(threads).hasSize(2);
    runThreads();
    assertThat(runsOfEachSearch).containsExactly(List.of(1L, 3L), List.of(2L), List.of(4L));
  }

  @Test
  void aCrowdsSmallPiecesWaitForEachOther() {
    IntStream.rangeClosed(1, 8).forEach(run -> offer(run, 0, 1, 5));
    runThreads();
    offer(9, 0, 1, 5);
    whileWaiting.add(() -> offer(10, 0, 1, 5));
    whileWaiting.add(() -> offer(11, 0, 1, 5));
    runThreads();
    assertThat(runsOfEachSearch.getLast()).containsExactly(9L, 10L, 11L);
  }

  @Test
  void anHoursPiecesShareOneSearchWhileTheyKeepComing() {
    IntStream.rangeClosed(1, 8).forEach(run -> offer(run, 0, 1, 5));
    runThreads();
    offer(9, 0, 1, 700);
    IntStream.range(10, 34).forEach(run -> whileWaiting.add(() -> offer(run, 0, 1, 700)));
    runThreads();
    assertThat(runsOfEachSearch.getLast()).hasSize(25);
  }

  @Test
  void aGroupIsNoLargerThanABlock() {
    IntStream.of(1, 2, 3).forEach(run -> offer(run, 0, 1, 30_000));
    runThreads();
    assertThat(runsOfEachSearch).containsExactly(List.of(1L, 2L), List.of(3L));
  }

  @Test
  void aRepeatJoinsTheFirstUnlessItHasOtherStrings() {
    assertThat(offer(1, 0, 1, 5)).isSameAs(offer(1, 0, 1, 5)).isNotSameAs(offer(1, 0, 1, 3));
  }

  @Test
  void aRunIsTurnedAwayOnlyOnce() {
    CompletableFuture<byte[]> first = offer(1, 0, 1, 5);
    offers.turnAway();
    CompletableFuture<byte[]> second = offer(1, 0, 1, 5);
    offers.turnAway();
    runThreads();
    assertThat(first).isCompletedExceptionally();
    assertThat(second).isCompleted();
    assertThat(runsOfEachSearch).containsExactly(List.of(1L));
  }
}
