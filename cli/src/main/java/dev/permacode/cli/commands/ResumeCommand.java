package dev.permacode.cli.commands;

import dev.permacode.client.Permacode;
import dev.permacode.core.protocol.Version;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    description = "Take loads again after lost history. The lost versions are given up for good.")
final class ResumeCommand extends DictionaryCommand {
  @Option(
      names = "--after",
      required = true,
      paramLabel = "CODE",
      description = "The highest code that may be in use, or more. New codes start above it.")
  long after;

  record Report(String dictionary, long version, long retired, long size) {}

  @Override
  void run(Permacode permacode) {
    Version version = cluster.firstAnswer(() -> permacode.resume(name, after));
    printer.print(
        new Report(name, version.version(), version.retired(), version.size()),
        "%s takes loads. Version %d retired %d unused codes, and new ones start above %d."
            .formatted(name, version.version(), version.retired(), version.size()));
  }
}
