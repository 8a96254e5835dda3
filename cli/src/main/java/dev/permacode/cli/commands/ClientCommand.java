package dev.permacode.cli.commands;

import dev.permacode.cli.support.Exit;
import dev.permacode.cli.support.Invocation;
import dev.permacode.cli.support.StandardOutputException;
import dev.permacode.client.ClientOptions;
import dev.permacode.client.Permacode;
import dev.permacode.core.PermacodeException;
import dev.permacode.pipeline.support.UsageException;
import java.io.Closeable;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;

/** A command that talks to a cluster. */
abstract class ClientCommand implements Callable<Integer> {

  final Invocation invocation = Invocation.current();

  @Mixin final ConnectionOptions cluster = new ConnectionOptions();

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

  /** Tells that folder why the command has failed. */
  void noteFailure(PermacodeException failure) {}

  /** Does what was asked if that needs no cluster, and returns whether it did. */
  boolean runOffline() throws IOException {
    return false;
  }

  /** Whether it changes the cluster before it prints anything. */
  boolean reportsAChange() {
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
        Permacode permacode = cluster.connect(clientOptions())) {
      try {
        run(permacode);
      } catch (PermacodeException e) {
        noteFailure(e);
        throw e;
      } catch (StandardOutputException e) {
        if (reportsAChange()) {
          throw new PermacodeException(
              PermacodeException.Kind.OUTCOME_UNKNOWN,
              "The change is made, but it could not be reported. " + e.getMessage(),
              e);
        }
        throw e;
      }
    }
    return Exit.DONE;
  }
}
