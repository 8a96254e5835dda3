package dev.permacode.server.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.testkit.InlineScheduler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;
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

  @Test
  void aCallerWhoJoinsIsNotGivenARefusalFromBeforeItsCall() throws Exception {
    Shared<String, String> begins = new Shared<>(new SystemScheduler(), Duration.ZERO);
    FutureTask<String> later = new FutureTask<>(() -> begins.get("load", () -> "open"));
    Supplier<String> held =
        () -> {
          Thread joining = Thread.ofPlatform().start(later);
          while (joining.isAlive() && !joining.getState().name().endsWith("WAITING")) {
            Thread.onSpinWait();
          }
          throw new PermacodeException(PermacodeException.Kind.HALTED, "Held.");
        };

    assertThatThrownBy(() -> begins.get("load", held)).hasMessage("Held.");
    assertThat(later.get()).isEqualTo("open");
  }
}
