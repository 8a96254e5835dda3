package dev.permacode.bench.lab;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * Measures one piece of work from outside: wall time, and the processor time and memory of the
 * commands it runs, with their worker, and of the nodes. All are followed until the nodes are idle
 * again.
 */
public final class Meter {
  private static final Duration SAMPLE_EVERY = Duration.ofMillis(100);
  private static final Duration IDLE_WINDOW = Duration.ofSeconds(1);
  private static final Duration LONGEST_SETTLING = Duration.ofMinutes(5);
  private static final double IDLE_CORES_A_NODE = 0.1;

  private final List<ProcessHandle> nodes;
  private final List<ProcessHandle> workers;
  private final Map<ProcessHandle, Double> nodeCoreSeconds = new HashMap<>();
  private final long readBefore;
  private final long writtenBefore;
  private long commandPeakBytes;
  private long writerPeakBytes;
  private long nodesPeakBytes;
  private volatile boolean finished;

  /** The work to measure. */
  public interface Work<T> {
    T run() throws IOException;
  }

  /** What the work returned, and what it cost. */
  public record Measured<T>(T result, Figures figures) {}

  private Meter(List<ProcessHandle> nodes, List<ProcessHandle> workers) {
    this.workers = workers;
    this.nodes = nodes;
    this.readBefore = diskBytes("read_bytes");
    this.writtenBefore = diskBytes("write_bytes");
  }

  static <T> Measured<T> measure(
      List<ProcessHandle> nodes, List<ProcessHandle> workers, Work<T> work) throws IOException {
    return new Meter(nodes, workers).run(work);
  }

  /** For work that no node takes part in. */
  public static <T> Measured<T> alone(Work<T> work) throws IOException {
    return measure(List.of(), List.of(), work);
  }

  /** The same for commands, which the cluster's worker may run. */
  public static <T> Measured<T> alone(Cluster cluster, Work<T> work) throws IOException {
    return measure(List.of(), cluster.worker(), work);
  }

  public static double secondsSince(long startNanos) {
    return (System.nanoTime() - startNanos) / 1e9;
  }

  public static void pause(Duration time) {
    long end = System.nanoTime() + time.toNanos();
    for (long left = time.toNanos(); left > 0; left = end - System.nanoTime()) {
      LockSupport.parkNanos(left);
    }
  }

  private <T> Measured<T> run(Work<T> work) throws IOException {
    double nodesBefore = sample();
    double writerBefore = writerCoreSeconds();
    Thread.ofPlatform().daemon().start(this::sampleUntilFinished);
    try {
      double machineBefore = Proc.machineCoreSeconds();
      double kernelBefore = Proc.kernelCoreSeconds();
      long start = System.nanoTime();
      T result = work.run();
      double wall = secondsSince(start);
      double kernel = Proc.kernelCoreSeconds() - kernelBefore;
      double writer = writerCoreSeconds() - writerBefore;
      double others = Proc.machineCoreSeconds() - machineBefore - writer - (sample() - nodesBefore);
      double settling = awaitIdleNodes();
      Figures figures =
          figures(wall, writerCoreSeconds() - writerBefore, sample() - nodesBefore, settling);
      return new Measured<>(
          result, figures.with("others_core_s", Math.max(0, others)).with("kernel_core_s", kernel));
    } finally {
      finished = true;
    }
  }

  private double writerCoreSeconds() throws IOException {
    return Proc.endedChildrenCoreSeconds() + workers.stream().mapToDouble(Proc::coreSeconds).sum();
  }

  private synchronized Figures figures(
      double wall, double writerCore, double nodesCore, double settling) {
    Figures figures =
        new Figures().with(Figures.WALL, wall).with(Figures.CORE, writerCore + nodesCore);
    if (nodes.isEmpty()) {
      return figures.with("peak_gb", writerPeakBytes / 1e9);
    }
    return figures
        .with("writer_core_s", writerCore)
        .with("nodes_core_s", nodesCore)
        .with("settle_s", settling)
        .with("command_peak_gb", commandPeakBytes / 1e9)
        .with("writer_peak_gb", writerPeakBytes / 1e9)
        .with("nodes_peak_gb", nodesPeakBytes / 1e9)
        .with("nodes_read_gb", Math.max(0, diskBytes("read_bytes") - readBefore) / 1e9)
        .with("nodes_written_gb", Math.max(0, diskBytes("write_bytes") - writtenBefore) / 1e9);
  }

  private long diskBytes(String field) {
    return nodes.stream().mapToLong(node -> Proc.diskBytes(node, field)).sum();
  }

  /** Returns how long the nodes stayed busy. */
  private double awaitIdleNodes() {
    long start = System.nanoTime();
    double busySeconds = 0;
    while (!nodes.isEmpty() && busySeconds < LONGEST_SETTLING.toSeconds()) {
      double before = sample();
      pause(IDLE_WINDOW);
      if (sample() - before < IDLE_CORES_A_NODE * nodes.size()) {
        break;
      }
      busySeconds = secondsSince(start);
    }
    return busySeconds;
  }

  private void sampleUntilFinished() {
    // With hundreds of nodes, sampling must not become a load of its own.
    Duration interval = SAMPLE_EVERY.multipliedBy(1 + nodes.size() / 50);
    while (!finished) {
      sample();
      pause(interval);
    }
  }

  /**
   * Notes peak memory, and returns the nodes' processor time. A dead node keeps its last figure.
   */
  private synchronized double sample() {
    long commands = total(Child.running(), "VmHWM");
    commandPeakBytes = Math.max(commandPeakBytes, commands);
    writerPeakBytes = Math.max(writerPeakBytes, commands + total(workers.stream(), "VmRSS"));
    nodesPeakBytes = Math.max(nodesPeakBytes, total(nodes.stream(), "RssAnon"));
    nodes.forEach(node -> nodeCoreSeconds.merge(node, Proc.coreSeconds(node), Math::max));
    return nodeCoreSeconds.values().stream().mapToDouble(Double::doubleValue).sum();
  }

  private static long total(Stream<ProcessHandle> processes, String field) {
    return processes.mapToLong(process -> Proc.memoryBytes(process, field)).sum();
  }
}
