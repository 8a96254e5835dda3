package dev.permacode.cli.commands;

import dev.permacode.client.Permacode;
import dev.permacode.core.env.Address;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    description = {
      "With no leader: stop waiting for a voter whose log is gone.",
      "You vouch that no voter runs on a restored or copied folder that has yet to catch up."
    })
final class GiveUpCommand extends ClientCommand {
  @Parameters(
      paramLabel = "HOST:PORT",
      arity = "1..*",
      converter = ListedAddress.class,
      description = "As 'status' says.")
  List<Address> voters = new ArrayList<>();

  record Report(List<Address> givenUp, boolean hasLeader) {}

  @Override
  void run(Permacode permacode) {
    boolean hasLeader = permacode.giveUp(voters.toArray(Address[]::new));
    printer.print(
        new Report(voters, hasLeader),
        hasLeader
            ? "The catalog has a leader. Drain any voter whose machine will not return."
            : "That was not enough for a leader. "
                + String.join(" ", permacode.status().problems()));
  }
}
