package dev.permacode.bench.lab;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/** A node and a worker that share cores of their own, and log the ends of their phases. */
public record PinnedMachine(
    String name, List<String> cores, List<ProcessHandle> processes, List<Path> logs) {
  /** Starts the cluster, and makes a machine of each node. */
  public static List<PinnedMachine> startAll(
      Cluster cluster, int coresEach, String workerMemory, IntFunction<List<Path>> rootsOfMachine)
      throws IOException {
    PinnedNodes nodes = new PinnedNodes(cluster, coresEach);
    nodes.restartAll();
    List<PinnedMachine> machines = new ArrayList<>();
    for (int i = 0; i < cluster.size(); i++) {
      List<String> rootOptions = new ArrayList<>();
      for (Path root : rootsOfMachine.apply(i)) {
        rootOptions.add("--root=" + Files.createDirectories(root));
      }
      String worker = "worker-" + i;
      List<String> workerArguments = cluster.workerArguments(rootOptions, workerMemory);
      machines.add(
          new PinnedMachine(
              Integer.toString(i),
              nodes.coresOf(i),
              List.of(cluster.node(i), nodes.launchBeside(i, worker, workerArguments)),
              List.of(cluster.log("node-" + i), cluster.log(worker))));
    }
    cluster.awaitWorkers(
        machines.size(), machines.stream().flatMap(it -> it.processes().stream()).toList());
    return machines;
  }
}
