package dev.permacode.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class GateTest {
  private static final Position BEST = new Position(2, 10);

  private final Gate gate = new Gate(true);

  @Test
  void opensOnlyAfterTwoRoundsInARowFromTheSameBoots() {
    assertThat(gate.heardFromAll(Map.of(1L, 10L), BEST)).isFalse();
    assertThat(gate.heardFromAll(Map.of(1L, 11L), BEST)).isFalse();
    gate.missedSomeone();
    assertThat(gate.heardFromAll(Map.of(1L, 11L), BEST)).isFalse();
    assertThat(gate.admitsCandidate(BEST)).isFalse();
    assertThat(gate.heardFromAll(Map.of(1L, 11L), BEST)).isTrue();
  }

  @Test
  void actsAsThoughItHeldTheBestLogUntilItDoes() {
    gate.heardFromAll(Map.of(), BEST);
    gate.heardFromAll(Map.of(), BEST);
    Position longButOld = new Position(1, 99);
    assertThat(gate.admitsCandidate(longButOld)).isFalse();
    assertThat(gate.admitsCandidate(BEST)).isTrue();
    gate.reached(longButOld);
    assertThat(gate.isCurrent(BEST)).isFalse();
    gate.reached(BEST);
    assertThat(gate.isCurrent(longButOld)).isFalse();
    assertThat(gate.isCurrent(BEST)).isTrue();
  }
}
