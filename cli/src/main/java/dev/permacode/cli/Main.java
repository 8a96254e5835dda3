package dev.permacode.cli;

import dev.permacode.cli.commands.Commands;
import dev.permacode.cli.support.Exit;
import dev.permacode.cli.support.Invocation;
import dev.permacode.vectors.Vectors;
import java.security.Security;
import java.util.List;
import java.util.Optional;
import java.util.function.IntSupplier;
import java.util.logging.Level;
import java.util.logging.Logger;

/** The {@code permacode} command. bin/permacode sets up its JVM. */
public final class Main {
  private Main() {}

  public static void main(String[] args) {
    System.setProperty(
        "java.util.logging.SimpleFormatter.format", "%1$tFT%1$tT.%1$tL %4$s %3$s: %5$s%6$s%n");
    // Only a node keeps a log. Other commands say what matters in their own words.
    Logger.getLogger("").setLevel(Level.SEVERE);
    // Java keeps a name's address for 30 s and a failure for 10, and a node may move in less.
    Security.setProperty("networkaddress.cache.ttl", "1");
    Security.setProperty("networkaddress.cache.negative.ttl", "1");
    boolean isNode = args.length > 0 && args[0].equals("node");
    Optional.ofNullable(Long.getLong("permacode.vectorsAfter"))
        .ifPresent(strings -> Vectors.useAfter(strings, !isNode));
    if (Boolean.getBoolean("permacode.headStart")) {
      HeadStart.begin();
    }
    Invocation invocation = Invocation.ofThisProcess(args);
    Exit exit = new Exit(invocation.caller());
    IntSupplier command = () -> Commands.run(invocation, exit);
    // Decided here, since a signal may come while the command line is being read.
    if (args.length > 0 && List.of("node", "gateway", "worker").contains(args[0])) {
      exit.afterServer(command);
    } else {
      exit.after(command);
    }
  }
}
