package dev.permacode.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.gateway.service.CallBudget;
import dev.permacode.gateway.service.Turns;
import dev.permacode.testkit.Cli;
import dev.permacode.testkit.KnownIssue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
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
  void partsOfTwoLoadsThatComeInTurnDoNotShareTheTurnsOut() throws Exception {
    Turns turns = new Turns(CallBudget.of(1 << 30, 2), 10, Duration.ofMinutes(10));
    Turns.Turn first = turns.enter().beginPart(inParts("first", 2));
    var later = waitingPart(turns, inParts("later", 2));
    assertThat(later).isNotDone();

    Turns.Turn second = turns.enter().beginPart(inParts("first", 2));
    assertThat(turns.waiting()).isOne();
    first.close();
    second.close();
    later.get();
    turns.enter().beginPart(inParts("later", 2));
    assertThat(turns.running()).isEqualTo(2);
  }

  @Test
  void loadsWhosePartsAllFitGatherThemTogether() {
    Turns turns = new Turns(CallBudget.of(1 << 30, 4), 10, Duration.ofMinutes(10));
    turns.enter().beginPart(inParts("first", 2));
    assertThat(waitingPart(turns, inParts("second", 2))).succeedsWithin(Duration.ofMinutes(1));
    assertThat(turns.waiting()).isZero();
  }

  @Test
  void partsThatAreAtAnotherGatewayAreNotWaitedForLong() {
    Turns turns = new Turns(CallBudget.of(1 << 30, 2), 10, Duration.ofSeconds(4));
    turns.enter().beginPart(inParts("first", 2));
    turns.enter().beginPart(inParts("second", 2));
    assertThat(turns.running()).isEqualTo(2);
  }

  @Test
  void twoGatewaysGiveTheirOnlyTurnsToOneLoad() throws Exception {
    List<FutureTask<Turns.Turn>> ofFirst = new ArrayList<>();
    for (List<String> arrivals : List.of(List.of("first", "second"), List.of("second", "first"))) {
      Turns turns = new Turns(CallBudget.of(1 << 30, 1), 10, Duration.ofSeconds(1));
      var parts = arrivals.stream().map(id -> waitingPart(turns, inParts(id, 2))).toList();
      ofFirst.add(parts.get(arrivals.indexOf("first")));
    }
    Cli.waitUntil(() -> ofFirst.stream().allMatch(FutureTask::isDone));

    KnownIssue.expectFailure(
        "two-loads-in-parts-block-a-gateway",
        () -> assertThat(ofFirst.getFirst().state()).isEqualTo(ofFirst.getLast().state()));
  }

  private static Turns.Parts inParts(String id, int count) {
    return new Turns.Parts("users", id, count);
  }

  /** Returns once the part has a turn, or waits for one. */
  private static FutureTask<Turns.Turn> waitingPart(Turns turns, Turns.Parts load) {
    Turns.Turn turn = turns.enter();
    var part = new FutureTask<>(() -> turn.beginPart(load));
    Thread.startVirtualThread(part);
    while (turns.waiting() == 0 && !part.isDone()) {
      LockSupport.parkNanos(1_000_000);
    }
    return part;
  }

  @Test
  void floodsOfSmallLoadsToStuckDictionariesLeaveOthersTheTurnsAndSomeRoom() {
    Turns turns = new Turns(CallBudget.of(1 << 30, 2), 10, Duration.ZERO);
    for (String stuck : List.of("first", "second", "third", "fourth")) {
      assertThatThrownBy(
              () -> {
                for (int load = 0; load < 10_000; load++) {
                  turns.enterToLoad().beginLoad(stuck, 100).awaitCluster(10, 100);
                }
              })
          .hasMessageContaining("busy");
    }

    turns.enterToLoad().beginLoad("free", 100).awaitCluster(10, 100);
    assertThat(turns.running()).isZero();
  }

  @Test
  void aLoadThatWaitsForItsDictionarysShareGetsItWhenAnotherEnds() throws Exception {
    Turns turns = new Turns(CallBudget.of(1 << 30, 2), 10, Duration.ofMinutes(10));
    Turns.Turn ending = turns.enterToLoad().beginLoad("users", 0);
    ending.awaitCluster(0, 7 << 20);
    turns.enterToLoad().beginLoad("users", 0).awaitCluster(0, 4 << 20);
    Turns.Turn third = turns.enterToLoad();
    var waiting = new FutureTask<>(() -> third.beginLoad("users", 0));
    Thread.startVirtualThread(waiting);
    Cli.waitUntil(() -> turns.waiting() == 1);

    ending.close();

    assertThat(waiting.get()).isSameAs(third);
  }

  @Test
  void aLargeLoadKeepsItsTurn() {
    Turns turns = new Turns(CallBudget.of(1 << 30, 2), 10, Duration.ZERO);
    turns.enterToLoad().beginLoad("users", 0).awaitCluster(80_000_000, 3L << 30);
    assertThat(turns.running()).isOne();
  }

  @Test
  void encodesThatWaitForTheClusterHoldNoTurnUntilTheyHaveAQuarterOfTheRoom() {
    Turns turns = new Turns(CallBudget.of(1 << 30, 1), 10, Duration.ZERO);
    int waiting = 0;
    for (; turns.running() == 0; waiting++) {
      turns.enter().awaitLookup(1, 100);
    }

    assertThat(waiting).isBetween(240, 256);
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
