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
  void silentCallersWhoComeLaterDoNotProlongAWait() throws Exception {
    Duration patience = Duration.ofMillis(500);
    Turns turns = new Turns(CallBudget.of(1 << 30, 1), 10, patience);
    turns.enterToLoad().beginLoad("stuck", 0);
    Turns.Turn load = turns.enter();
    var waiting = new FutureTask<>(() -> load.beginLoad("stuck", 0));
    Thread.startVirtualThread(waiting);
    while (turns.waiting() == 0 && !waiting.isDone()) {
      Thread.sleep(1);
    }
    for (int caller = 0; caller < 2_000 && !waiting.isDone(); caller++) {
      try (Turns.Turn silent = turns.enter()) {
        silent.isForfeitAfter(patience);
      }
      Thread.sleep(10);
    }
    assertThat(waiting.isDone()).isTrue();
    assertThat(waiting.exceptionNow()).hasMessageContaining("busy");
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
