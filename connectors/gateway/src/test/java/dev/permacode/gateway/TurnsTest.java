package dev.permacode.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.permacode.gateway.service.CallBudget;
import dev.permacode.gateway.service.Turns;
import dev.permacode.testkit.KnownIssue;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

final class TurnsTest {
  @Test
  void aFreeTurnGoesToAWaitingLoadBeforeALaterOneInTheSpare() throws Exception {
    Turns turns = new Turns(CallBudget.of(1 << 30, 2), 10, Duration.ofMinutes(1));
    Turns.Turn ending = turns.enterToLoad().beginLoad("first", 0);
    turns.enterToLoad().beginLoad("first", 0);
    Turns.Turn earlier = turns.enter();
    var waiting = new FutureTask<>(() -> earlier.beginLoad("first", 0));
    Thread.startVirtualThread(waiting);
    while (turns.waiting() == 0 && !waiting.isDone()) {
      Thread.sleep(1);
    }
    turns.enterToLoad().beginLoad("second", 0);
    assertThat(turns.waiting()).isOne();

    ending.close();

    assertThat(turns.waiting()).isZero();
    assertThat(waiting.get()).isSameAs(earlier);
  }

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
