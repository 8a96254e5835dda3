package dev.permacode.cli.commands;

import dev.permacode.client.Permacode;
import dev.permacode.core.values.ValueKind;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(description = "Change how a dictionary reads values, after checking all of its strings.")
final class AlterCommand extends DictionaryCommand {
  static final String KIND_HELP =
      "In every load and encode, take each value's canonical text, and refuse other values.";

  @Option(
      names = "--as",
      paramLabel = "uuid|integer|bytes",
      required = true,
      description = KIND_HELP)
  ValueKind kind = ValueKind.BYTES;

  record Report(String dictionary, String as) {}

  @Override
  void run(Permacode permacode) {
    dictionary(permacode).alter(kind);
    printer.print(
        new Report(name, kind.toString()), "%s reads values as %s.".formatted(name, kind));
  }
}
