package dev.permacode.cli.commands;

import dev.permacode.cli.handoff.LocalWorker;
import dev.permacode.cli.local.WorkerProcess;
import dev.permacode.cli.support.Exit;
import dev.permacode.cli.support.Size;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(description = "Do this user's commands in one warm process, until SIGTERM or SIGINT.")
final class WorkerCommand implements Callable<Integer> {
  /** Only checked here: the launcher has sized the JVM by it. */
  @Option(names = "--memory", paramLabel = "SIZE", description = "This process's whole budget.")
  @Nullable Size memory;

  /** Only so that {@code cluster stop} can tell its own worker's process. */
  @Option(names = "--of", hidden = true)
  String clusterFolder = "";

  @Mixin final ClusterOptions cluster = new ClusterOptions();

  private final Exit exit;

  WorkerCommand(Exit exit) {
    this.exit = exit;
  }

  @Override
  public Integer call() throws IOException {
    var _ = cluster.addresses();
    Logger log = Logger.getLogger("dev.permacode.cli");
    log.setLevel(Level.INFO);
    Preload.inWorker();
    try (LocalWorker worker =
        new LocalWorker(System.getProperty("permacode.socket"), Commands::run)) {
      worker.start();
      log.info(WorkerProcess.READY);
      exit.awaitSignal();
    }
    return Exit.DONE;
  }
}
