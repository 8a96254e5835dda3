package dev.permacode.server.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.server.ManualClock;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LullTest {
  private final ManualClock clock = new ManualClock();
  private final Lull lull = new Lull(clock);

  private long secondsUntilItInterrupts(long attempt) {
    long start = clock.seconds;
    while (!lull.hasCome(Set.of(attempt))) {
      clock.seconds++;
    }
    return clock.seconds - start;
  }

  @Test
  void aChangeWaitsForTheLoadsThatWereStagingButNotForLaterOnes() {
    assertThat(lull.hasCome(Set.of())).isTrue();
    assertThat(lull.hasCome(Set.of(1L, 2L))).isFalse();
    assertThat(lull.hasCome(Set.of(2L, 3L))).isFalse();
    assertThat(lull.hasCome(Set.of(3L))).isTrue();
  }

  @Test
  void aLongLoadIsInterruptedEverMoreRarely() {
    assertThat(secondsUntilItInterrupts(1)).isEqualTo(10);
    assertThat(secondsUntilItInterrupts(1)).isEqualTo(20);
    assertThat(secondsUntilItInterrupts(1)).isEqualTo(40);
    assertThat(lull.hasCome(Set.of())).isTrue();
    assertThat(secondsUntilItInterrupts(2)).isEqualTo(10);
  }
}
