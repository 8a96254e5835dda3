package dev.permacode.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.server.replica.Copying.Catch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class CopyingTest {
  private final Scheduler scheduler = new SystemScheduler();
  private final Copying copying = new Copying(scheduler, 1000, 2);

  @Test
  void lanesShareTheMemory() {
    List<Integer> limits = new ArrayList<>();
    IntStream.range(0, 5).forEach(_ -> copying.openLane());
    for (int lanes = 5; lanes > 0; lanes--) {
      copying.fetch(most -> limits.add(most) ? Catch.SOME : Catch.NOTHING);
      copying.closeLane();
    }
    assertThat(limits).containsExactly(200, 250, 333, 500, 1000);
  }

  @Test
  void extentsBeyondALanesShareTakeTurnsAndSmallerOnesPassThem() {
    AtomicInteger unlimited = new AtomicInteger();
    CompletableFuture<Catch> stored = new CompletableFuture<>();
    List<CompletableFuture<Catch>> lanes = new ArrayList<>();
    for (int lane = 0; lane < 10; lane++) {
      copying.openLane();
      lanes.add(
          scheduler.fork(
              () ->
                  copying.fetch(
                      most -> {
                        if (most <= 1000) {
                          return Catch.TOO_LARGE;
                        }
                        unlimited.incrementAndGet();
                        return stored.join();
                      })));
    }
    do {
      scheduler.sleep(Duration.ofMillis(200));
    } while (unlimited.get() < 2);

    assertThat(copying.fetch(_ -> Catch.SOME)).isEqualTo(Catch.SOME);
    assertThat(unlimited).hasValue(2);
    stored.complete(Catch.SOME);
    assertThat(lanes.stream().map(CompletableFuture::join)).containsOnly(Catch.SOME);
  }
}
