package dev.permacode.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class RejoinGateTest {
  private static final LogPosition SHORT = new LogPosition(3, 10);
  private static final LogPosition LONG = new LogPosition(4, 7);

  private final RejoinGate gate = new RejoinGate();

  private static VoterStatus status(long boot, long term, LogPosition last) {
    return new VoterStatus(boot, 1, term, last, VoterStatus.Stage.RESTARTED, false);
  }

  private void hear(long secondBoot) {
    gate.heardFromAll(List.of(status(1, 5, SHORT), status(secondBoot, 4, LONG)));
  }

  @Test
  void opensOnlyAfterTwoRoundsInARowFromTheSameBoots() {
    hear(2);
    hear(3);
    gate.missedSomeone();
    hear(3);
    gate.reached(9, new LogPosition(9, 99));
    assertThat(gate.isPassed()).isFalse();
    assertThat(gate.admitsLeader(9)).isFalse();
    assertThat(gate.admitsCandidate(9, LONG, true)).isFalse();
    hear(3);
    assertThat(gate.admitsLeader(9)).isTrue();
  }

  @Test
  void actsAsThoughItHadVotedInTheHighestTermAndHeldTheLongestLog() {
    hear(2);
    hear(2);
    assertThat(gate.admitsLeader(4)).isFalse();
    assertThat(gate.admitsLeader(5)).isTrue();
    assertThat(gate.admitsCandidate(5, LONG, false)).isFalse();
    assertThat(gate.admitsCandidate(6, LONG, false)).isTrue();
    assertThat(gate.admitsCandidate(6, SHORT, false)).isFalse();
    assertThat(gate.admitsCandidate(1, LONG, true)).isTrue();
    assertThat(gate.admitsCandidate(6, SHORT, true)).isFalse();
  }

  @Test
  void passesOnceItHasCaughtUpAndThenKeepsOnlyTheTerm() {
    hear(2);
    hear(2);
    gate.reached(5, SHORT);
    gate.reached(4, LONG);
    assertThat(gate.isPassed()).isFalse();
    gate.reached(5, LONG);
    assertThat(gate.isCurrent(SHORT)).isFalse();
    assertThat(gate.isCurrent(LONG)).isTrue();
    assertThat(gate.admitsCandidate(6, SHORT, false)).isTrue();
    assertThat(gate.admitsCandidate(5, LONG, false)).isFalse();
  }
}
