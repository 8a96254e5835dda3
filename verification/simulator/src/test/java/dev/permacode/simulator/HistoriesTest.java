package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.simulator.cluster.Settings;
import dev.permacode.simulator.workload.HistoriesDrill;
import dev.permacode.simulator.world.Violation;
import dev.permacode.testkit.KnownIssue;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The drill alone and on one node, where a seed is cheap. */
class HistoriesTest {
  private static final Duration NEVER = Duration.ofDays(1);

  /** It meets an open bug, which {@link AbsentFromAResumeTest} scripts and expects. */
  private static final int SEED_OF_THE_UNCONFIRMED_RESUME = 6;

  private static final String NEEDLESS_STOP =
      "Histories: 'a' has stopped, though nothing more was lost";

  @Test
  void noCommandsAndRestoresGiveACodeAgain() {
    Settings oneNode =
        new Settings(1, 1, 1, 1, 1, 64, 1, 1 << 30, NEVER, Duration.ofSeconds(5), NEVER, true);
    for (long seed = 1; seed <= 80; seed++) {
      assertThat(Simulation.run(seed, null, _ -> oneNode, HistoriesTest::drill).violation())
          .as("seed %d", seed)
          .isNull();
    }
  }

  @Test
  void norDoThoseOnTwoSidesOfAVoterThatRunsTwice() {
    IntStream.rangeClosed(1, Integer.getInteger("storm.seeds", 9))
        .filter(seed -> seed != SEED_OF_THE_UNCONFIRMED_RESUME)
        .parallel()
        .forEach(seed -> assertThat(onTwoSides(seed)).as("seed %d", seed).isNull());
  }

  @Test
  void norOnTheSeedOfAnOpenBug() throws Exception {
    Violation found = onTwoSides(SEED_OF_THE_UNCONFIRMED_RESUME);
    if (found != null) {
      assertThat(found).hasMessage(NEEDLESS_STOP);
    }
    KnownIssue.expectFailure(
        "unconfirmed-resume-stops-loads-again", () -> assertThat(found).isNull());
  }

  private static Violation onTwoSides(int seed) {
    return Simulation.run(seed, null, _ -> withVoters(seed % 4 == 0 ? 5 : 3), HistoriesTest::drill)
        .violation();
  }

  private static Settings withVoters(int voters) {
    return new Settings(
        voters, voters, 2, 3, 1, 64, 1, 1 << 30, NEVER, Duration.ofSeconds(5), NEVER, true);
  }

  private static void drill(Simulation run) {
    // The drill takes its seed from what has happened so far.
    run.world.runFor(Duration.ofSeconds(1));
    HistoriesDrill.run(run.workload);
  }
}
