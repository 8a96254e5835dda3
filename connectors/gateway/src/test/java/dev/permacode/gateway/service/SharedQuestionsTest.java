package dev.permacode.gateway.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.SystemScheduler;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

final class SharedQuestionsTest {
  private final Scheduler scheduler = new SystemScheduler();
  private final SharedQuestions<String, Long> questions = new SharedQuestions<>(scheduler);

  @Test
  void callersShareQuestionsButNeverOneThatWasAskedBeforeTheyCame() {
    AtomicLong asked = new AtomicLong();
    scheduler.parallel(
        800,
        16,
        _ -> {
          long before = asked.get();
          long answer =
              questions.ask(
                  "latest",
                  () -> {
                    long number = asked.incrementAndGet();
                    scheduler.sleep(Duration.ofMillis(2));
                    return number;
                  });
          assertThat(answer).isGreaterThan(before);
        });
    assertThat(asked.get()).isLessThan(800);
  }

  @Test
  void aFailureIsNotKept() {
    assertThatThrownBy(() -> questions.ask("latest", () -> Long.valueOf("x")))
        .isInstanceOf(NumberFormatException.class);
    assertThat(questions.ask("latest", () -> 7L)).isEqualTo(7);
  }
}
