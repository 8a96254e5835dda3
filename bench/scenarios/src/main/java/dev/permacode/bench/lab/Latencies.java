package dev.permacode.bench.lab;

import dev.permacode.bench.BenchException;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** The times of many calls, from many threads. */
public final class Latencies {
  public static final String P99 = "p99_ms";

  private final Queue<Double> millis = new ConcurrentLinkedQueue<>();

  /** Notes a call that has just ended. */
  public void addSince(long startNanos) {
    add(1000 * Meter.secondsSince(startNanos));
  }

  public void add(double callMillis) {
    millis.add(callMillis);
  }

  public void addAll(Latencies others) {
    millis.addAll(others.millis);
  }

  public Figures figures() {
    double[] sorted = millis.stream().mapToDouble(Double::doubleValue).sorted().toArray();
    if (sorted.length == 0) {
      throw new BenchException("No call was made in the time. Use a larger --scale.");
    }
    return new Figures()
        .with("calls", sorted.length)
        .with("p50_ms", percentile(sorted, 50))
        .with(P99, percentile(sorted, 99))
        .with("max_ms", percentile(sorted, 100));
  }

  private static double percentile(double[] sorted, long percent) {
    return sorted[(int) Math.ceilDiv(sorted.length * percent, 100) - 1];
  }
}
