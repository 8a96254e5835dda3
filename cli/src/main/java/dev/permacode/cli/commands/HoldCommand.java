package dev.permacode.cli.commands;

import dev.permacode.client.Permacode;
import picocli.CommandLine.Command;

@Command(
    description =
        "Refuse a dictionary's loads until 'permacode resume DICT', so that a copy can catch up. Reads go on.")
final class HoldCommand extends DictionaryCommand {
  record Report(String dictionary, boolean held) {}

  @Override
  boolean reportsAChange() {
    return true;
  }

  @Override
  void run(Permacode permacode) {
    Report report =
        cluster.firstAnswer(
            () -> {
              permacode.hold(name);
              return new Report(name, true);
            });
    printer.print(
        report, "Loads into %1$s are held, until 'permacode resume %1$s'.".formatted(name));
  }
}
