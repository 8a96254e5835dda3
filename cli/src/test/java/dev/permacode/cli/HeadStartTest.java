package dev.permacode.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.env.SystemScheduler;
import java.util.List;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

class HeadStartTest {
  /** Only a large load on many cores runs it, which few tests are. */
  @Test
  void everyStageTakesAllOfItsRowsEachTime() {
    List<List<LongSupplier>> stages = HeadStart.stages(new SystemScheduler());
    assertThat(stages).hasSize(4);
    for (LongSupplier step : stages.stream().flatMap(List::stream).toList()) {
      assertThat(step.getAsLong())
          .isGreaterThanOrEqualTo(HeadStart.ROWS)
          .isEqualTo(step.getAsLong());
    }
  }
}
