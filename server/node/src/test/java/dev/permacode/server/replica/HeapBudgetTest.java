package dev.permacode.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.env.Budget;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.SystemScheduler;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class HeapBudgetTest {
  private static final long MIB = 1 << 20;

  private final Scheduler scheduler = new SystemScheduler();

  /** Loads may have 1,000 MiB. */
  private final HeapBudget heap = new HeapBudget(scheduler, 1600 * MIB, 0);

  private int mostMergesAtOnce() {
    AtomicInteger now = new AtomicInteger();
    AtomicInteger most = new AtomicInteger();
    Runnable merge =
        () -> {
          most.accumulateAndGet(now.incrementAndGet(), Math::max);
          scheduler.sleep(Duration.ofMillis(10));
          now.decrementAndGet();
        };
    scheduler.parallel(20, 10, _ -> heap.merges.run(300 * MIB, merge));
    return most.get();
  }

  @Test
  void mergesGetWhatPiecesLeaveAndOneAlwaysRuns() {
    assertThat(mostMergesAtOnce()).isBetween(1, 3);
    assertThat(heap.pieces.lease().grow(800 * MIB)).isTrue();
    assertThat(mostMergesAtOnce()).isOne();
  }

  @Test
  void whileWorkHasTheHeapCandidatesSpillButNoLoadIsRefused() {
    Budget.Lease candidates = heap.candidates.lease();
    heap.searches.run(
        900 * MIB,
        () -> {
          heap.searches.run(50 * MIB, () -> assertThat(candidates.grow(51 * MIB)).isFalse());
          try (Budget.Lease pieces = heap.pieces.lease()) {
            assertThat(pieces.grow(800 * MIB)).isTrue();
            assertThat(pieces.grow(1)).isFalse();
          }
        });
    assertThat(candidates.grow(320 * MIB)).isTrue();
    assertThat(candidates.grow(1)).isFalse();
  }
}
