package dev.permacode.server.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.server.ManualClock;
import java.util.Set;
import org.junit.jupiter.api.Test;

class GapBetweenLoadsTest {
  private final ManualClock clock = new ManualClock();
  private final GapBetweenLoads gap = new GapBetweenLoads(clock);

  private long secondsUntilItInterrupts(long attempt) {
    long start = clock.seconds;
    while (!gap.hasCome(Set.of(attempt))) {
      clock.seconds++;
    }
    return clock.seconds - start;
  }

  @Test
  void aChangeWaitsForTheLoadsThatWereStagingButNotForLaterOnes() {
    assertThat(gap.hasCome(Set.of())).isTrue();
    assertThat(gap.hasCome(Set.of(1L, 2L))).isFalse();
    assertThat(gap.hasCome(Set.of(2L, 3L))).isFalse();
    assertThat(gap.hasCome(Set.of(3L))).isTrue();
  }

  @Test
  void aLongLoadIsInterruptedEverMoreRarely() {
    assertThat(secondsUntilItInterrupts(1)).isEqualTo(10);
    assertThat(secondsUntilItInterrupts(1)).isEqualTo(20);
    assertThat(secondsUntilItInterrupts(1)).isEqualTo(40);
    assertThat(gap.hasCome(Set.of())).isTrue();
    assertThat(secondsUntilItInterrupts(2)).isEqualTo(10);
  }
}
