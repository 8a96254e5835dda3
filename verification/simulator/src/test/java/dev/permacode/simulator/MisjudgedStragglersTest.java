package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.testkit.KnownIssue;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** {@link SlowDisksTest}'s small load beside a hung disk, on many more seeds. */
class MisjudgedStragglersTest {
  /**
   * About one seed in a hundred shows it. Which ones changes with the product: 47 was the first.
   */
  @Test
  void aSmallLoadStrikesNoSoundNodeOnAnySeed() throws Exception {
    OptionalInt first =
        IntStream.rangeClosed(21, 546).filter(seed -> strikes(seed) > 1).findFirst();

    KnownIssue.expectFailure(
        "stragglers-are-misjudged",
        () -> assertThat(first).as("the first seed with a second strike").isEmpty());
  }

  private static int strikes(int seed) {
    SlowHours hours = new SlowHours(seed) {};
    hours.scene.host(SlowHours.NODES - 1).drive().slowBy(100_000);
    int strikes = hours.load(hours.known.subList(0, 120)).strikes();
    assertThat(strikes).as("the hung disk is struck on seed %d", seed).isPositive();
    return strikes;
  }
}
