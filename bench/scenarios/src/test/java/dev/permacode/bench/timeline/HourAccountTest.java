package dev.permacode.bench.timeline;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.permacode.bench.lab.Figures;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * A made-up hour of 250 hosts with two cores. Each computes on both while it reads, and is idle
 * otherwise. Reading takes 1 s, but machine 7 needs 3 s for twice the rows.
 */
class HourAccountTest {
  private static final double START = 1000;

  private final HourRecord hour =
      new HourRecord(
          new HourRecord.CommandRun(START, START + 5, 250, 0),
          IntStream.range(0, 250).mapToObj(HourAccountTest::machine).toList());
  private final HourAccount account = new HourAccount(hour);

  private static MachineRecord machine(int number) {
    double reading = number == 7 ? 3 : 1;
    long rows = number == 7 ? 2_000_000 : 1_000_000;
    Map<String, MachineRecord.End> ends = new HashMap<>();
    for (LoadPhase phase : LoadPhase.values()) {
      double end =
          switch (phase) {
            case BEGIN -> 0;
            case READ, OFFER -> reading;
            case SEARCH -> 3;
            default -> 4;
          };
      ends.put(phase.toString(), new MachineRecord.End(START + end, rows));
    }
    Map<Counter, double[]> samples = new EnumMap<>(Counter.class);
    for (Counter counter : Counter.values()) {
      samples.put(counter, new double[3]);
    }
    samples.put(Counter.WORK, new double[] {0, 2 * reading, 2 * reading});
    samples.put(Counter.WORK_USER_TICKS, new double[] {0, 3, 3});
    samples.put(Counter.WORK_KERNEL_TICKS, new double[] {0, 1, 1});
    samples.put(Counter.IDLE, new double[] {0, 0, 2 * (5 - reading)});
    samples.put(Counter.WRITTEN_BYTES, new double[] {0, 0, 25.0 * (double) rows});
    return new MachineRecord(
        Integer.toString(number),
        new MachineRecord.Host("host-" + number, 100e6, 1e9),
        2,
        ends,
        List.of(),
        new double[] {START, START + reading, START + 5},
        samples);
  }

  @Test
  void theTailIsOneMachinesMoreWorkAndSlowerProcessor() {
    has(account.ends(LoadPhase.READ), Map.of("half_s", 1.0, "most_s", 1.0, "last_s", 3.0));
    assertThat(account.last(LoadPhase.READ).name()).isEqualTo("7");
    has(
        account.whyLast(LoadPhase.READ),
        Map.of("late_ms", 2000.0, "cpu_ms", 2000.0, "work_times", 2.0, "cost_times", 1.5));
  }

  /** Of 2,000 core-seconds up to the mark, 504 compute. */
  @Test
  void theOthersIdleTimeIsPutDownToThatMachineAndThenToStaging() {
    has(account.shares(), Map.of("user", 18.9, "kernel", 6.3, "idle", 74.8, "other", 0.0));
    has(account.waits(), Map.of("slower_workers", 49.8, "staging", 25.0, "searches", 0.0));
  }

  @Test
  void theLimitIsTheBusiestHostsDisk() {
    has(
        HardwareLimit.of(hour),
        Map.of("limit_s", 0.5, "written_mb", 50.0, "cores_s", 251 * (16 + 31) / 1e3 / 500));
  }

  @Test
  void theTableStaysShort() {
    assertThat(new TimeTable(Collections.nCopies(20, hour)).toString()).hasSizeLessThan(1800);
  }

  private static void has(Figures figures, Map<String, Double> expected) {
    expected.forEach(
        (name, value) -> assertThat(figures.get(name)).as(name).isCloseTo(value, within(1e-6)));
  }
}
