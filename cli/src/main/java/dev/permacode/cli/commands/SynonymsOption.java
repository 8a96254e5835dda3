package dev.permacode.cli.commands;

import dev.permacode.pipeline.counts.Synonyms;
import picocli.CommandLine.Option;

/** Which names of groups are one group. */
final class SynonymsOption {
  @Option(
      names = "--as",
      paramLabel = "KIND",
      description =
          "Groups that spell one integer, number, uuid, boolean, time or text are one. With bytes, they stay apart.")
  Synonyms kind = Synonyms.UNSAID;
}
