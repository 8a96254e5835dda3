package dev.permacode.bench.timeline;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * One machine during one load. Times are seconds since 1970, so that machines' records line up.
 *
 * @param ends the last end of each phase that it logged, by the phase's name
 * @param notes what else its processes logged, such as strikes
 * @param times when the samples were taken
 * @param samples each counter's value at those times
 */
public record MachineRecord(
    String name,
    Host host,
    int cores,
    Map<String, End> ends,
    List<String> notes,
    double[] times,
    Map<Counter, double[]> samples) {

  /** The machines of one host share its disk and its network, whose trials gave these rates. */
  public record Host(String name, double diskBytesASecond, double networkBytesASecond) {}

  /** The end of a phase, and the rows or keys that it had. */
  public record End(double time, long work) {}

  Optional<End> end(LoadPhase phase) {
    return Optional.ofNullable(ends.get(phase.toString()));
  }

  long work(LoadPhase phase) {
    return end(phase.measureOfWork()).map(End::work).orElse(0L);
  }

  /** How much the counters rose between two times, together. */
  double rise(double from, double to, Counter... counters) {
    return Arrays.stream(counters).mapToDouble(it -> valueAt(it, to) - valueAt(it, from)).sum();
  }

  /** The core-seconds that no counter has: other processes, the kernel's own, and stolen time. */
  double taken(double from, double to) {
    return cores * (to - from)
        - rise(from, to, Counter.WORK, Counter.COMPILERS, Counter.COLLECTOR, Counter.NETWORK)
        - rise(from, to, Counter.DISK, Counter.IDLE);
  }

  private double valueAt(Counter counter, double time) {
    double[] values = Objects.requireNonNull(samples.get(counter), counter.name());
    int found = Arrays.binarySearch(times, time);
    int after = Math.clamp(found < 0 ? -found - 1 : found, 1, times.length - 1);
    double share = Math.clamp((time - times[after - 1]) / (times[after] - times[after - 1]), 0, 1);
    return values[after - 1] + share * (values[after] - values[after - 1]);
  }
}
