package dev.permacode.cli.commands;

import dev.permacode.cli.support.Invocation;
import dev.permacode.client.ClientOptions;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import dev.permacode.pipeline.support.UsageException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Which cluster a command talks to, and how patiently. */
class ClusterOptions {
  private static final int SILENT_SECONDS = 5;

  final Invocation invocation = Invocation.current();

  @Option(
      names = "--cluster",
      paramLabel = "HOST:PORT[,...]",
      description = "Some of the cluster's nodes. Default: $PERMACODE_CLUSTER.")
  String nodes = invocation.variable("PERMACODE_CLUSTER");

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "The longest wait without progress.")
  @Nullable Duration timeout;

  ClientOptions clientOptions() {
    ClientOptions options = ClientOptions.defaults();
    return timeout == null ? options : options.withTimeout(timeout);
  }

  /** A stopped cluster is waited for as a restarting one is, so the wait is explained. */
  <T> T firstAnswer(Supplier<T> question) {
    Future<?> notice =
        CompletableFuture.runAsync(
            this::explainWait, CompletableFuture.delayedExecutor(SILENT_SECONDS, TimeUnit.SECONDS));
    try {
      return question.get();
    } finally {
      notice.cancel(false);
    }
  }

  private void explainWait() {
    invocation
        .caller()
        .messages()
        .printf(
            "permacode: Waiting up to %d s for the cluster at %s. 'permacode status' tells what is wrong.%n",
            clientOptions().timeout().toSeconds(), nodes);
  }

  List<Address> addresses() {
    UsageException.check(
        !nodes.isBlank(),
        "Say which cluster, with --cluster HOST:PORT or PERMACODE_CLUSTER."
            + " 'cluster start --dir D' writes the value to D/address.");
    try {
      return Address.parseList(nodes);
    } catch (PermacodeException e) {
      throw new UsageException("--cluster: " + e.getMessage());
    }
  }
}
