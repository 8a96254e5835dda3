package dev.permacode.cli.commands;

import dev.permacode.cli.support.Exit;
import dev.permacode.cli.support.Invocation;
import dev.permacode.cli.support.StateFolder;
import dev.permacode.client.ClientOptions;
import dev.permacode.client.Permacode;
import dev.permacode.core.security.Credential;
import dev.permacode.pipeline.support.UsageException;
import java.io.Closeable;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that talks to a cluster. */
abstract class ClientCommand implements Callable<Integer> {
  static final String CREDENTIAL_VARIABLE = "PERMACODE_CREDENTIAL";

  final Invocation invocation = Invocation.current();

  @Mixin final ClusterOptions cluster = new ClusterOptions();

  @Option(
      names = "--credential",
      paramLabel = "FILE",
      description = "For a cluster with TLS. Default: $PERMACODE_CREDENTIAL.")
  String credential = invocation.variable(CREDENTIAL_VARIABLE);

  @Mixin final Printer printer = new Printer();

  /** Throws {@link UsageException} for options that don't go together. */
  void checkUsage() {}

  ClientOptions clientOptions() throws IOException {
    return cluster.clientOptions();
  }

  /** Leaves a note in the folder that the command writes to, if it has one. */
  Closeable beginOutput() throws IOException {
    return () -> {};
  }

  /** Does what was asked if that needs no cluster, and returns whether it did. */
  boolean runOffline() throws IOException {
    return false;
  }

  abstract void run(Permacode permacode) throws IOException, InterruptedException;

  @Override
  public final Integer call() throws IOException, InterruptedException {
    checkUsage();
    if (runOffline()) {
      return Exit.DONE;
    }
    try (Closeable _ = beginOutput();
        Permacode permacode = connect()) {
      run(permacode);
    }
    return Exit.DONE;
  }

  private Permacode connect() throws IOException {
    Preload.awaitNetwork();
    ClientOptions options =
        clientOptions()
            .withCredential(credential())
            .withStateFolder(StateFolder.find(invocation.environment()).orElse(null));
    return invocation.caller().connect(cluster.addresses(), options);
  }

  private @Nullable Credential credential() {
    return credential.isEmpty() ? null : Credential.read(invocation.localPath(credential));
  }
}
