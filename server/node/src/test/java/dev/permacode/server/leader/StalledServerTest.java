package dev.permacode.server.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.env.Signal;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.CommitTerms;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Routing;
import dev.permacode.core.protocol.Strikes;
import dev.permacode.core.protocol.Work;
import dev.permacode.records.Attempt;
import dev.permacode.records.Command;
import dev.permacode.server.ManualClock;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A server whose disk hangs still answers, and says for ever that it is building. */
class StalledServerTest {
  @TempDir Path folder;
  private final ManualClock clock = new ManualClock();
  private final WriterRoster roster = new WriterRoster(clock, 1, Strikes.NONE);

  private Office office;

  private static Reply building(int serving, long toBuild) {
    return new Reply.Staged(false, new int[0], new int[0], serving, (int) toBuild, 0, false, "", 0);
  }

  private Strikes stageForAMinute(IntFunction<Reply> answers) {
    try (StageRound round = begin(3, answers)) {
      advanceUntil(60, round);
    }
    return roster.strikes();
  }

  private void advanceUntil(int seconds, StageRound round) {
    for (; clock.seconds < seconds; clock.seconds++) {
      round.advance();
    }
  }

  /** Starts staging on three nodes that give these answers. */
  private StageRound begin(int replicas, IntFunction<Reply> answers) {
    office = FakeNodes.office(clock, folder, (_, request) -> answers.apply(request.node()));
    Layout layout = FakeNodes.createOnThree(office, 300, replicas);
    CatalogRequest.Writer writer = new CatalogRequest.Writer(1, "id", 1, 0, 7);
    long routing = new Routing(layout, Strikes.NONE).digest();
    roster.hear(
        new CatalogRequest.Report(
            writer,
            new long[0],
            1,
            CatalogRequest.Phase.DELIVERED,
            Strikes.NONE,
            routing,
            false,
            0,
            0,
            Optional.empty(),
            0,
            List.of(),
            CommitTerms.NONE,
            Optional.empty()),
        layout);
    Attempt attempt = new Attempt(1, 1, "id", 1);
    Balancer balancer =
        new Balancer(office, attempt, roster, _ -> Optional.of(Work.NONE), () -> {});
    return new StageRound(office, new Signal(clock), attempt, roster, balancer, new long[] {7});
  }

  @Test
  void anOnlyReplicaThatHangsStopsKeepingTheWritersWaiting() {
    try (StageRound round = begin(1, node -> building(100, node == 1 ? 1 : 0))) {
      advanceUntil(130, round);
      long signs = round.signsOfWork();
      advanceUntil(140, round);
      assertThat(round.signsOfWork()).isPositive().isEqualTo(signs);
    }
  }

  @Test
  void copyingIsProgressButCopyingAgainIsNot() {
    try (StageRound round =
        begin(
            3,
            _ ->
                new Reply.Staged(
                    false, new int[0], new int[0], 0, 0, 0, false, "", clock.seconds % 20))) {
      advanceUntil(10, round);
      long early = round.signsOfWork();
      advanceUntil(25, round);
      long signs = round.signsOfWork();
      advanceUntil(60, round);
      assertThat(round.signsOfWork()).isGreaterThan(early).isEqualTo(signs);
    }
  }

  @Test
  void aChangeToAnotherDictionaryLeavesItsTimeRunning() {
    try (StageRound round = begin(3, _ -> building(1, 1))) {
      DictionarySpec other = new DictionarySpec(2, "other", 1, 1, 3, 64, 1);
      office.propose(
          new Command.Create(Placer.initial(other, office.catalog.topology().members())));

      assertThat(round.isOutdated()).isFalse();
    }
  }

  @Test
  void fullDisksAreNotToBeBroughtBack() {
    Reply full = new Reply.Staged(false, new int[0], new int[0], 100, 0, 0, true, "It is full.", 0);
    try (StageRound round = begin(3, _ -> full)) {
      advanceUntil(2, round);
      assertThat(round.outOfRoom().orElseThrow())
          .endsWith("It is full. Add nodes if these have no more room.");
    }
  }

  @Test
  void aServerThatStopsWhenNearlyDoneGetsAStrike() {
    assertThat(stageForAMinute(node -> building(100, node == 1 ? 1 : 0)).nodes())
        .containsExactly(1);
  }

  @Test
  void soDoesOneWithNoOtherServerToBeComparedWith() {
    assertThat(stageForAMinute(node -> node == 1 ? building(1, 1) : building(0, 0)).nodes())
        .containsExactly(1);
  }

  @Test
  void serversThatAreSlowButGettingOnGetNone() {
    assertThat(stageForAMinute(_ -> building(100, 100 - clock.seconds / 10)).nodes()).isEmpty();
  }
}
