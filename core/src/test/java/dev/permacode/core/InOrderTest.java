package dev.permacode.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.env.InOrder;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.SystemScheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class InOrderTest {
  private static final List<Integer> NUMBERS = IntStream.range(0, 500).boxed().toList();

  private final Scheduler scheduler = new SystemScheduler();

  @Test
  void resultsComeInOrderWithNoMoreUnderWayThanPermits() {
    for (int count : List.of(0, 1, 7)) {
      Semaphore permits = new Semaphore(count);
      AtomicInteger started = new AtomicInteger();
      List<Integer> results = new ArrayList<>();
      InOrder.Tasks<Integer> tasks =
          InOrder.each(
              NUMBERS,
              number -> {
                started.incrementAndGet();
                return number;
              });
      try (InOrder<Integer> inOrder = new InOrder<>(scheduler, permits, tasks)) {
        inOrder.forEach(
            number -> {
              assertThat(started.get() - results.size()).isLessThanOrEqualTo(Math.max(1, count));
              results.add(number);
            });
      }
      assertThat(results).isEqualTo(NUMBERS);
      assertThat(permits.availablePermits()).isEqualTo(count);
    }
  }

  @Test
  void aFailureComesInItsTurnAndCostsNoPermit() {
    Semaphore permits = new Semaphore(4);
    List<Integer> results = new ArrayList<>();
    try (InOrder<Integer> inOrder =
        new InOrder<>(scheduler, permits, InOrder.each(NUMBERS, number -> 6 / (3 - number)))) {
      assertThatThrownBy(() -> inOrder.forEach(results::add))
          .isInstanceOf(ArithmeticException.class);
    }
    assertThat(results).containsExactly(2, 3, 6);
    assertThat(permits.availablePermits()).isEqualTo(4);
  }
}
