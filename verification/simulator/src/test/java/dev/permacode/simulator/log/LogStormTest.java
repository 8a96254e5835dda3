package dev.permacode.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class LogStormTest {
  @Test
  void nothingThatWasConfirmedIsLost() {
    AtomicLong commands = new AtomicLong();
    Map<String, Long> endings =
        Storms.play(
            300,
            world -> {
              LogCluster cluster = LogStorm.play(world);
              commands.addAndGet(cluster.history().size());
              return cluster.witness.fences() == 0 ? "without a fence" : "with a fence";
            });
    assertThat(commands).hasValueGreaterThan(50 * endings.values().stream().reduce(0L, Long::sum));
  }

  @Test
  void aVoterThatRunsTwiceLosesNothingAndNeedsNoOperator() {
    assertThat(Storms.play(200, TwiceStorm::play)).containsKey("both sides committed");
  }

  @Test
  void anOldDiskAfterYearsOfUpkeepLosesNothing() {
    assertThat(Storms.play(400, LifetimeStorm::play))
        .containsKey("3 voters, unaided")
        .containsKey("5 voters, unaided");
  }

  @Test
  void hastyUpkeepAndOldDisksLoseNothing() {
    assertThat(Storms.play(100, world -> UpkeepStorm.play(world, false))).containsKey("commits");
  }

  @Test
  void noWordDoesHarmWhileNoDiskIsOld() {
    assertThat(Storms.play(100, world -> UpkeepStorm.play(world, true))).containsKey("commits");
  }

  @Test
  void aMoveInAFullStopLosesNothingAndNeedsNoOperator() {
    assertThat(Storms.play(150, MoveStorm::play))
        .containsKey("moved: commits")
        .doesNotContainKey("moved: waits");
  }
}
