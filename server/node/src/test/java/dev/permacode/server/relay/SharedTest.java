package dev.permacode.server.relay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.env.Scheduler;
import dev.permacode.testkit.InlineScheduler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SharedTest {
  private final Scheduler clock =
      new InlineScheduler() {
        @Override
        public <T> T join(CompletableFuture<T> future) {
          assertThat(future).as("nobody waits for the old work").isDone();
          return future.join();
        }
      };

  @Test
  void aRelayThatWasPausedGivesNewCallersNoAnswerFromBeforeThat() {
    Shared<String, String> answers = new Shared<>(clock, Duration.ofMillis(500));
    answers.get(
        "placement",
        () -> {
          clock.sleep(Duration.ofSeconds(5));
          assertThat(answers.get("placement", () -> "restored")).isEqualTo("restored");
          return "lost";
        });
    assertThat(answers.get("placement", () -> "later")).isEqualTo("restored");
  }
}
