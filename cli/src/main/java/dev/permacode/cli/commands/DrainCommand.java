package dev.permacode.cli.commands;

import dev.permacode.client.Permacode;
import dev.permacode.core.env.Address;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(description = "Move a node's replicas to other nodes, so that it can leave.")
final class DrainCommand extends ClientCommand {
  @Parameters(
      paramLabel = "HOST:PORT",
      converter = ListedAddress.class,
      description = "The node, as 'status' shows it.")
  @Nullable Address node;

  record Report(Address draining) {}

  @Override
  void run(Permacode permacode) {
    Address address = Objects.requireNonNull(node);
    permacode.drain(address);
    printer.print(
        new Report(address),
        address + " is draining. Stop it once 'permacode status' shows no replicas on it.");
  }
}
