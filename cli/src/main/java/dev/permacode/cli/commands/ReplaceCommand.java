package dev.permacode.cli.commands;

import dev.permacode.client.Permacode;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    description =
        "Drop a dictionary and give its name to its copy in more shards, if that has every version.")
final class ReplaceCommand extends DictionaryCommand {
  @Option(
      names = "--with",
      required = true,
      paramLabel = "COPY",
      description = "What 'permacode restore --shards' has made.")
  String copy = "";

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
              permacode.replace(name, copy);
              return new Report(name, copy);
            });
    printer.print(
        report,
        "%2$s has taken the place and the name of %1$s. To let loads in, run 'permacode resume %1$s'."
            .formatted(name, copy));
  }
}
