package dev.permacode.cli.commands;

import dev.permacode.client.Permacode;
import dev.permacode.core.env.Address;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    description =
        "Move a node's replicas to other nodes, so that it can leave; or unlist a worker.")
final class DrainCommand extends ClientCommand {
  @Parameters(
      paramLabel = "HOST:PORT",
      converter = ListedAddress.class,
      description = "The node, as 'status' shows it.")
  @Nullable Address node;

  record Report(Address draining) {}

  @Override
  boolean reportsAChange() {
    return true;
  }

  @Override
  void run(Permacode permacode) {
    Address address = Objects.requireNonNull(node);
    boolean isWorker =
        permacode.workers().stream()
            .anyMatch(worker -> worker.address().equals(address.toString()));
    permacode.drain(address);
    printer.print(
        new Report(address),
        isWorker
            ? "The worker at " + address + " is off the list. If it is running, it will come back."
            : address + " is draining. Stop it once 'permacode status' shows no replicas on it.");
  }
}
