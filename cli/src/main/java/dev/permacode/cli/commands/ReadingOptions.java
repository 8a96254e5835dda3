package dev.permacode.cli.commands;

import dev.permacode.core.values.Reading;
import dev.permacode.core.values.ValueKind;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** What one run adds to its dictionary's rule for values. */
final class ReadingOptions {
  @Option(
      names = "--exact",
      description = "--as-is, and let in second spellings and null markers, for good.")
  boolean exact;

  @Option(
      names = "--null",
      paramLabel = "TEXT",
      description = "How these files write a null. Repeatable.")
  List<String> nulls = new ArrayList<>();

  @Option(
      names = "--as",
      paramLabel = "uuid|integer",
      description = "Read these files as this kind, in a dictionary that has none.")
  ValueKind kind = ValueKind.BYTES;

  Reading reading() {
    return new Reading(exact, nulls, kind);
  }
}
