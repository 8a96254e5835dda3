package dev.permacode.cli.support;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.client.ClientOptions;
import dev.permacode.client.Permacode;
import dev.permacode.core.env.Address;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.List;

/** The process that the user started: this one, or one that has handed its command to a worker. */
public interface Caller {
  /** Copies all of standard input. */
  void copyInput(OutputStream to) throws IOException;

  /** Unlike {@code System.out}, it hides no errors. */
  OutputStream output();

  OutputStream error();

  /** Standard error, for what may be lost. */
  default PrintStream messages() {
    return new PrintStream(error(), true, UTF_8);
  }

  /** Whether standard error is one. */
  boolean hasTerminal();

  Path temporaryFolder();

  /** A worker has connections open already. */
  default Permacode connect(List<Address> cluster, ClientOptions options) {
    return Permacode.connect(cluster, options);
  }

  /** Whether a signal to stop has come, by this very moment. */
  boolean askedToStop();

  /** Hears what the user must do if the command is cut short from now on. */
  default void ifCutShort(String advice) {}

  default void refuseIfAskedToStop() throws InterruptedException {
    if (askedToStop()) {
      throw new InterruptedException();
    }
  }
}
