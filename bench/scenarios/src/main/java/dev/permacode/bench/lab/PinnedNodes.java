package dev.permacode.bench.lab;

import dev.permacode.bench.BenchException;
import dev.permacode.bench.Parallel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Restarts a running cluster's nodes on cores of their own, logging the ends of their phases. The
 * launcher and the JVM both choose their settings by the cores that they start on.
 */
public final class PinnedNodes {
  private static final String LOGGING =
      """
      handlers = java.util.logging.ConsoleHandler
      java.util.logging.ConsoleHandler.level = FINE
      dev.permacode.phases.level = FINE
      """;

  private final Cluster cluster;
  private final int coresEach;
  private final List<String> allowed;
  private final List<List<String>> arguments;
  private final String javaOptions;

  public PinnedNodes(Cluster cluster, int coresEach) throws IOException {
    this.cluster = cluster;
    this.coresEach = coresEach;
    this.allowed = Proc.allowedCores();
    if (cluster.size() * coresEach > allowed.size()) {
      throw new BenchException(
          "%d machines need %d cores, and there are %d. Lower --nodes or --cores."
              .formatted(cluster.size(), cluster.size() * coresEach, allowed.size()));
    }
    cluster.start();
    this.arguments = cluster.runningNodes().stream().map(PinnedNodes::argumentsOf).toList();
    Path logging = Files.writeString(cluster.folder().resolve("logging.properties"), LOGGING);
    this.javaOptions = "-Duser.timezone=UTC -Djava.util.logging.config.file=" + logging;
  }

  private static List<String> argumentsOf(ProcessHandle node) {
    List<String> words = Proc.commandLine(node).replace('\0', '\n').lines().toList();
    return words.subList(words.indexOf("node"), words.size());
  }

  List<String> coresOf(int node) {
    return allowed.subList(node * coresEach, (node + 1) * coresEach);
  }

  /** Returns once the cluster is healthy. */
  public void restartAll() throws IOException {
    List<ProcessHandle> running = cluster.runningNodes();
    running.forEach(ProcessHandle::destroy);
    Parallel.allAtOnce(running.size(), i -> running.get(i).onExit().join());
    for (int node = 0; node < cluster.size(); node++) {
      restart(node);
    }
    cluster.awaitHealthy();
  }

  /** For a node that has ended. It doesn't wait. */
  public void restart(int node) throws IOException {
    var _ = launchBeside(node, "node-" + node, arguments.get(node));
  }

  /** Starts a process on the node's cores. */
  ProcessHandle launchBeside(int node, String name, List<String> words) throws IOException {
    return cluster.launchOn(String.join(",", coresOf(node)), name, words, javaOptions);
  }
}
