package dev.permacode.cli.commands;

import dev.permacode.cli.local.LocalCluster;
import dev.permacode.cli.local.Startup;
import dev.permacode.cli.local.Wishes;
import dev.permacode.cli.support.Exit;
import dev.permacode.cli.support.Invocation;
import dev.permacode.cli.support.Size;
import dev.permacode.cli.support.Terminal;
import dev.permacode.pipeline.support.UsageException;
import dev.permacode.store.Locations;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    description = "Start or stop a cluster on this machine.",
    subcommands = {ClusterCommand.Start.class, ClusterCommand.Stop.class})
final class ClusterCommand {
  abstract static class InFolder implements Callable<Integer> {
    @Option(names = "--dir", paramLabel = "D", required = true, description = "Its folder.")
    String folder = "";

    @Mixin final Printer printer = new Printer();

    LocalCluster cluster() throws IOException {
      UsageException.check(!folder.isEmpty(), "--dir is empty.");
      return new LocalCluster(Locations.localPath(folder));
    }
  }

  @Command(
      name = "start",
      description = "Start the nodes that are down, and wait until loads can commit.")
  static final class Start extends InFolder {
    private static final int MOST_NODES = 4096;

    @Option(names = "--nodes", paramLabel = "N", description = "Default: as before, or 3.")
    @Nullable Integer nodes;

    @Option(
        names = "--base-port",
        paramLabel = "P",
        description = "Node I listens on P+I. Default: free ports.")
    @Nullable Integer basePort;

    @Option(
        names = "--node-memory",
        paramLabel = "SIZE",
        description = "Each node's budget. Default: half of the machine, shared out.")
    @Nullable Size nodeMemory;

    @Option(names = "--tls", description = "From now on, need a credential from D/credentials.")
    boolean tls;

    @Option(
        names = "--http-port",
        paramLabel = "P",
        description = "Node I serves its status page and metrics on P+I.")
    @Nullable Integer httpPort;

    @Option(names = "--no-worker", description = "Start no worker for this user's commands.")
    boolean noWorker;

    @Option(
        names = "--worker-memory",
        paramLabel = "SIZE",
        description = "The worker's budget. Default: as a command's.")
    @Nullable Size workerMemory;

    @Option(names = "--no-wait", description = "Return at once, or when a new cluster is founded.")
    boolean noWait;

    @Option(names = "--timeout", paramLabel = "SECONDS", description = "Default: 300.")
    Duration timeout = LocalCluster.START_TIMEOUT;

    @Mixin final WitnessOption witness = new WitnessOption();

    @Mixin final NodeTimings timings = new NodeTimings();

    record Report(String address, int nodes, int started) {}

    @Override
    public Integer call() throws IOException, InterruptedException {
      UsageException.check(
          nodes == null || (nodes >= 1 && nodes <= MOST_NODES),
          "--nodes must be from 1 to " + MOST_NODES + ".");
      UsageException.check(
          basePort == null || (basePort >= 1 && basePort <= 65_535),
          "--base-port must be from 1 to 65535.");
      WorkerCommand.checkMemory("--worker-memory", workerMemory);
      Map<String, String> nodeOptions = timings.given();
      if (httpPort != null) {
        UsageException.check(
            httpPort >= 1 && httpPort <= 65_536 - MOST_NODES,
            "--http-port must be from 1 to " + (65_536 - MOST_NODES) + ".");
        nodeOptions.put("--http", httpPort.toString());
      }
      LocalCluster cluster = cluster();
      witness.outside(Path.of(folder)).ifPresent(it -> nodeOptions.put(WitnessOption.NAME, it));
      Startup started = cluster.start(new Wishes(nodes, basePort, nodeMemory, nodeOptions, tls));
      String trouble = noWorker ? "" : cluster.startWorker(workerMemory);
      if (!trouble.isEmpty()) {
        Invocation.current()
            .caller()
            .messages()
            .println(
                "permacode: There is no worker, so commands do their own work. "
                    + Terminal.message(trouble));
      }
      if (noWait) {
        started.awaitFounded(timeout);
      } else {
        started.awaitReady(timeout);
      }
      printer.print(
          new Report(started.address(), started.nodes(), started.launched()),
          "Started %d of %d nodes. To use the cluster:\n  export PERMACODE_CLUSTER=%s"
                  .formatted(started.launched(), started.nodes(), started.address())
              + started
                  .credential()
                  .map(file -> "\n  export PERMACODE_CREDENTIAL=" + file)
                  .orElse(""));
      return Exit.DONE;
    }
  }

  @Command(name = "stop", description = "Stop every node, and the worker. The data stays.")
  static final class Stop extends InFolder {
    record Stopped(int stopped) {}

    @Override
    public Integer call() throws IOException, InterruptedException {
      int stopped = cluster().stop();
      printer.print(new Stopped(stopped), "Nodes stopped: " + stopped + ".");
      return Exit.DONE;
    }
  }
}
