package dev.permacode.cli.commands;

import dev.permacode.client.Permacode;
import picocli.CommandLine.Command;

@Command(
    description =
        "Once every node runs a new release, let the cluster use its formats. There is no way back.")
final class UpgradeCommand extends ClientCommand {
  record Report(int formatLevel) {}

  @Override
  boolean reportsAChange() {
    return true;
  }

  @Override
  void run(Permacode permacode) {
    int level = permacode.upgrade();
    printer.print(
        new Report(level),
        "The cluster is at format level " + level + ", the newest that its nodes know.");
  }
}
