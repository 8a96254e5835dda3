package dev.permacode.server.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.server.ManualClock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChaseTest {
  @ParameterizedTest
  @CsvSource({"2, 6", "3600, 15"})
  void theRestFollowsTheTimeSpentInVainButNotAPauseOfTheLeader(long spent, long rest) {
    ManualClock clock = new ManualClock();
    Chase chase = new Chase(clock);
    chase.run(
        () -> {
          clock.seconds += spent;
          return false;
        });

    clock.seconds = spent + rest - 1;
    assertThat(chase.isResting()).isTrue();
    clock.seconds = spent + rest + 1;
    assertThat(chase.isResting()).isFalse();
  }
}
