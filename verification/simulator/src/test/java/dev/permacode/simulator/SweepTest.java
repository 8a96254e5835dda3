package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.simulator.cluster.Case;
import org.junit.jupiter.api.Test;

class SweepTest {
  @Test
  void everyDiskOperationCanFail() {
    OperationSweep sweep = new OperationSweep(1);
    assertThat(sweep.mishaps())
        .extracting(failure -> failure.operation() + " " + ByteSweep.kindOf(failure.file()))
        .contains(
            "write identity.tmp",
            "sync *-*.pack.tmp",
            "sync directory",
            "rename *-*.pack.tmp *-*.pack",
            "open *-*.pack",
            "delete *-*.pack");
    assertPasses(sweep, "operations");
  }

  @Test
  void everyRangeOfEveryFileCanBeDamaged() {
    ByteSweep sweep = new ByteSweep(1);
    assertThat(sweep.mishaps())
        .extracting(ByteSweep.Harm::kind)
        .contains("identity", "witness", "checks", "*-*.pack");
    assertPasses(sweep, "bytes");
  }

  private static void assertPasses(Sweep<?> sweep, String command) {
    Campaign campaign = sweep.runAll();
    System.out.println(campaign.summary());
    assertThat(campaign.failures()).as("see it with: bin/simulate %s 1 POINT", command).isEmpty();
    assertThat(campaign.seedsThatReached(Case.COLD_START_WITH_A_DISK_WIPED))
        .isEqualTo(campaign.outcomes().size());
  }
}
