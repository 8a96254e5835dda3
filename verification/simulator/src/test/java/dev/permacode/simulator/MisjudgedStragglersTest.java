package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * {@link SlowDisksTest}'s small load beside a hung disk, on many more seeds, since about one in a
 * hundred showed the last fault.
 */
class MisjudgedStragglersTest {
  static IntStream seeds() {
    return IntStream.rangeClosed(21, 546);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aSmallLoadStrikesOnlyTheHungNode(int seed) {
    SlowHours hours = new SlowHours(seed) {};
    hours.scene.host(SlowHours.NODES - 1).drive().slowBy(100_000);

    assertThat(hours.load(hours.known.subList(0, 120)).strikes()).isOne();
  }
}
