package dev.permacode.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.env.SystemScheduler;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class BatcherTest {
  private final AtomicLong pausedNanos = new AtomicLong();
  private final CompletableFuture<List<String>> next = new CompletableFuture<>();
  private final Batcher<String> batcher =
      new Batcher<>(
          new SystemScheduler() {
            @Override
            public long nanoTime() {
              return super.nanoTime() + pausedNanos.get();
            }
          },
          Duration.ofMillis(250),
          this::work);

  private void work(List<String> batch) {
    if (batch.contains("first")) {
      batcher.add(List.of("second"));
      pausedNanos.set(Duration.ofDays(1).toNanos());
    } else {
      next.complete(batch);
    }
  }

  @Test
  void aBatchThatWasPausedForADayDoesNotHoldUpTheNext() {
    batcher.add(List.of("first"));
    assertThat(next).succeedsWithin(Duration.ofMinutes(1)).isEqualTo(List.of("second"));
  }
}
