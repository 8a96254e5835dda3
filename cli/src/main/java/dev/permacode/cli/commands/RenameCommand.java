package dev.permacode.cli.commands;

import dev.permacode.client.Permacode;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(description = "Give a dictionary another name. Its codes and marks stay.")
final class RenameCommand extends DictionaryCommand {
  @Parameters(index = "1", paramLabel = "NEW", description = "A name that is free.")
  String newName = "";

  record Report(String dictionary, String formerName) {}

  @Override
  boolean reportsAChange() {
    return true;
  }

  @Override
  void run(Permacode permacode) {
    Report report =
        cluster.firstAnswer(
            () -> {
              permacode.rename(name, newName);
              return new Report(newName, name);
            });
    printer.print(report, "Renamed %s to %s.".formatted(name, newName));
  }
}
