package dev.permacode.cli.commands;

import dev.permacode.client.Permacode;
import dev.permacode.pipeline.support.UsageException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(description = "Remove a dictionary for good. Only a backup can then decode its codes.")
final class DropCommand extends DictionaryCommand {
  @Option(names = "--confirm", paramLabel = "DICT", description = "The name again.")
  String confirmation = "";

  record Report(String dictionary, boolean dropped) {}

  @Override
  void checkUsage() {
    UsageException.check(
        confirmation.equals(name),
        "This deletes all of the strings of %1$s for good. To go ahead, add --confirm %1$s."
            .formatted(name));
  }

  @Override
  boolean reportsAChange() {
    return true;
  }

  @Override
  void run(Permacode permacode) {
    boolean dropped = cluster.firstAnswer(() -> permacode.drop(name));
    printer.print(
        new Report(name, dropped),
        dropped ? "Dropped " + name + "." : name + " was dropped already.");
  }
}
