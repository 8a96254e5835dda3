package dev.permacode.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.simulator.world.Violation;
import dev.permacode.simulator.world.World;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** {@code -Dstorm.seeds=N} runs more seeds, and {@code -Dstorm.trace=SEED} prints that one's. */
class LogStormTest {
  private static final int SEEDS = Integer.getInteger("storm.seeds", 300);
  private static final int TRACED = Integer.getInteger("storm.trace", 0);

  @Test
  void nothingThatWasConfirmedIsLost() {
    assertThat(IntStream.rangeClosed(1, SEEDS).parallel().map(LogStormTest::play).sum())
        .as("commands")
        .isGreaterThan(50 * SEEDS);
  }

  private static int play(int seed) {
    try {
      return LogStorm.play(new World(seed, seed == TRACED ? System.out::println : null));
    } catch (Violation found) {
      throw new AssertionError("Seed " + seed + ": " + found.getMessage(), found);
    }
  }
}
