package dev.permacode.bench.lab;

import dev.permacode.bench.BenchException;
import dev.permacode.bench.Parallel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/** A node and a worker that share cores of their own, and log the ends of their phases. */
public record PinnedMachine(
    String name, List<String> cores, List<ProcessHandle> processes, List<Path> logs) {
  private static final String LOGGING =
      """
      handlers = java.util.logging.ConsoleHandler
      java.util.logging.ConsoleHandler.level = FINE
      dev.permacode.phases.level = FINE
      """;

  /**
   * Starts the cluster, and makes a machine of each node. The nodes are restarted, because the
   * launcher and the JVM both choose their settings by the cores that they start on.
   */
  public static List<PinnedMachine> startAll(
      Cluster cluster, int coresEach, String workerMemory, IntFunction<List<Path>> rootsOfMachine)
      throws IOException {
    List<String> allowed = Proc.allowedCores();
    if (cluster.size() * coresEach > allowed.size()) {
      throw new BenchException(
          "%d machines need %d cores, and there are %d. Lower --nodes or --cores."
              .formatted(cluster.size(), cluster.size() * coresEach, allowed.size()));
    }
    cluster.start();
    List<ProcessHandle> unpinned = cluster.runningNodes();
    List<List<String>> nodeArguments = unpinned.stream().map(PinnedMachine::argumentsOf).toList();
    unpinned.forEach(ProcessHandle::destroy);
    Parallel.allAtOnce(unpinned.size(), i -> unpinned.get(i).onExit().join());

    Path logging = Files.writeString(cluster.folder().resolve("logging.properties"), LOGGING);
    String javaOptions = "-Duser.timezone=UTC -Djava.util.logging.config.file=" + logging;
    List<PinnedMachine> machines = new ArrayList<>();
    for (int i = 0; i < cluster.size(); i++) {
      List<String> cores = allowed.subList(i * coresEach, (i + 1) * coresEach);
      List<String> rootOptions = new ArrayList<>();
      for (Path root : rootsOfMachine.apply(i)) {
        rootOptions.add("--root=" + Files.createDirectories(root));
      }
      String own = String.join(",", cores);
      String node = "node-" + i;
      String worker = "worker-" + i;
      List<String> workerArguments = cluster.workerArguments(rootOptions, workerMemory);
      machines.add(
          new PinnedMachine(
              Integer.toString(i),
              cores,
              List.of(
                  cluster.launchOn(own, node, nodeArguments.get(i), javaOptions),
                  cluster.launchOn(own, worker, workerArguments, javaOptions)),
              List.of(cluster.log(node), cluster.log(worker))));
    }
    cluster.awaitWorkers(
        machines.size(), machines.stream().flatMap(it -> it.processes().stream()).toList());
    cluster.awaitHealthy();
    return machines;
  }

  private static List<String> argumentsOf(ProcessHandle node) {
    List<String> words = Proc.commandLine(node).replace('\0', '\n').lines().toList();
    return words.subList(words.indexOf("node"), words.size());
  }
}
