package dev.permacode.cli.local;

import dev.permacode.cli.support.Times;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** The worker that a local cluster has for its owner's commands. */
public final class WorkerProcess {
  /** What a worker logs once commands can reach it. */
  public static final String READY = "Ready for commands.";

  private static final Duration TO_START = Duration.ofSeconds(30);

  private final Daemon daemon;

  WorkerProcess(Path cluster) {
    daemon = new Daemon(cluster, "worker", List.of("worker", "--of", cluster.toString()));
  }

  /** Does nothing if it is running. Returns why it could not start, or else nothing. */
  String start(List<String> arguments) throws IOException, InterruptedException {
    if (daemon.process().isPresent()) {
      return "";
    }
    Daemon.Launch launch = daemon.launch(arguments);
    long startNanos = System.nanoTime();
    while (launch.logged().stream().noneMatch(line -> line.endsWith(READY))) {
      if (launch.process().waitFor(20, TimeUnit.MILLISECONDS)) {
        daemon.forgetProcess();
        return launch.cause();
      } else if (Times.since(startNanos).compareTo(TO_START) > 0) {
        return "It is still starting.";
      }
    }
    return "";
  }

  void stop(Duration grace) throws IOException, InterruptedException {
    ProcessHandle process = daemon.process().orElse(null);
    if (process != null) {
      process.destroy();
      Daemon.wake(List.of(process));
      BooleanSupplier hasEnded = () -> !daemon.isThis(process.pid());
      if (!LocalCluster.await(grace, hasEnded)) {
        process.destroyForcibly();
        var _ = LocalCluster.await(grace, hasEnded);
      }
    }
    daemon.forgetProcess();
  }
}
