package dev.permacode.cli.commands;

import picocli.CommandLine.Option;

/** The user's word that a command needs no protection from other writers of its output folder. */
final class SoleWriterOption {
  @Option(
      names = "--sole-writer",
      description = "Nothing else writes to the folder. A mounted bucket needs this.")
  boolean isGiven;
}
