package dev.permacode.bench.lab;

import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.ToDoubleFunction;

/** What the busiest node, the leader and the median node each spend on a piece of work. */
public final class BusiestNode {
  /** Looking at a node's sockets is not free, so a large cluster is looked at less often. */
  private static final Duration PAUSE_PER_NODE = Duration.ofMillis(3);

  private static final class Usage {
    final ProcessHandle process;
    final double coreSecondsBefore;
    double coreSeconds;
    long threads;
    long sockets;
    long bytes;

    Usage(ProcessHandle process) {
      this.process = process;
      this.coreSecondsBefore = Proc.coreSeconds(process);
    }

    void sample() {
      coreSeconds = Math.max(coreSeconds, Proc.coreSeconds(process) - coreSecondsBefore);
      threads = Math.max(threads, Proc.threads(process));
      sockets = Math.max(sockets, Proc.sockets(process));
      bytes = Math.max(bytes, Proc.memoryBytes(process, "RssAnon"));
    }
  }

  private final List<Usage> nodes;
  private final Usage leader;

  /** Starts counting. */
  public BusiestNode(List<ProcessHandle> processes, ProcessHandle leader) {
    this.nodes = processes.stream().map(Usage::new).toList();
    this.leader = nodes.get(processes.indexOf(leader));
  }

  public void watchUntil(BooleanSupplier over) {
    while (!over.getAsBoolean()) {
      nodes.forEach(Usage::sample);
      for (int waited = 0; waited < nodes.size() && !over.getAsBoolean(); waited++) {
        Meter.pause(PAUSE_PER_NODE);
      }
    }
  }

  /** Threads, sockets and memory are the peaks that the samples caught. */
  public Figures figures() {
    nodes.forEach(Usage::sample);
    return spread("core_s", node -> node.coreSeconds)
        .with(spread("threads", node -> (double) node.threads))
        .with(spread("sockets", node -> (double) node.sockets))
        .with(spread("mb", node -> (double) node.bytes / 1e6));
  }

  private Figures spread(String name, ToDoubleFunction<Usage> figure) {
    double[] sorted = nodes.stream().mapToDouble(figure).sorted().toArray();
    return new Figures()
        .with("median_" + name, sorted[sorted.length / 2])
        .with("most_" + name, sorted[sorted.length - 1])
        .with("leader_" + name, figure.applyAsDouble(leader));
  }
}
