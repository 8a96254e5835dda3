package dev.permacode.cli.commands;

import dev.permacode.cli.support.Exit;
import dev.permacode.core.env.Address;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.SystemScheduler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.logging.Logger;

/** An orchestrator may start a server before its name leads to the machine that it is on. */
final class OwnName {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(250);

  private OwnName() {}

  /** Returns false if told to stop. If it waits in vain, listening then fails with the cause. */
  static boolean await(Address address, Exit exit) {
    boolean isLiteral = address.host().matches("[0-9.]+|.*:.*");
    if (isLiteral || leadsHere(address)) {
      return true;
    }
    Logger.getLogger(OwnName.class.getName())
        .warning(
            "The name %s does not lead to this machine. Waiting for that, for up to %d minutes."
                .formatted(address.host(), PATIENCE.toMinutes()));
    Deadline deadline = new Deadline(new SystemScheduler(), PATIENCE);
    while (!deadline.passed() && !leadsHere(address)) {
      if (exit.awaitSignal(BETWEEN_LOOKS)) {
        return false;
      }
    }
    return true;
  }

  private static boolean leadsHere(Address address) {
    try (Socket trial = new Socket()) {
      trial.bind(new InetSocketAddress(address.host(), 0));
      return true;
    } catch (IOException unknownOrElsewhere) {
      return false;
    }
  }
}
