package dev.permacode.cli.commands;

import dev.permacode.core.values.Reading;
import dev.permacode.core.values.ValueKind;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** How a column's cells become values. */
final class ReadingOptions {
  @Option(names = "--exact", description = "Take every value as its bytes, and doubt none.")
  boolean exact;

  @Option(names = "--null", paramLabel = "TEXT", description = "This cell is a null. Repeatable.")
  List<String> nulls = new ArrayList<>();

  @Option(
      names = "--as",
      paramLabel = "uuid|integer",
      description = "Take the canonical text of any lossless spelling, and refuse other values.")
  ValueKind kind = ValueKind.BYTES;

  Reading reading() {
    return new Reading(exact, nulls, kind);
  }
}
