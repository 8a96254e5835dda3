package dev.permacode.gateway;

import static org.assertj.core.api.Assertions.assertThatCode;

import dev.permacode.gateway.service.CallBudget;
import dev.permacode.gateway.service.Turns;
import dev.permacode.testkit.KnownIssue;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

final class TurnsTest {
  @Test
  void aLoadGetsATurnBesideTwoStuckDictionaries() throws Exception {
    Turns turns = new Turns(CallBudget.of(1 << 30, 2), 10, Duration.ZERO);
    for (String stuck : List.of("first", "first", "second")) {
      turns.enterToLoad().beginLoad(stuck, 0);
    }

    KnownIssue.expectFailure(
        "waiting-loads-stop-the-gateways-pinned-reads",
        () ->
            assertThatCode(() -> turns.enterToLoad().beginLoad("free", 0))
                .doesNotThrowAnyException());
  }
}
