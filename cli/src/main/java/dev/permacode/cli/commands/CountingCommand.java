package dev.permacode.cli.commands;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A command that works on files of codes alone, with no cluster. */
abstract class CountingCommand implements Callable<Integer> {
  @Parameters(arity = "1..*", paramLabel = "PATH", description = PathOptions.PATH_HELP)
  List<String> paths = new ArrayList<>();

  @Option(
      names = "--assume-same",
      description =
          "Merge codes that have no mark with others, and groups of columns of other names.")
  boolean assumeSame;

  @Mixin final SynonymsOption synonyms = new SynonymsOption();
  @Mixin final PathOptions input = new PathOptions();
  @Mixin final MemoryOptions memory = new MemoryOptions();
  @Mixin final Printer printer = new Printer();
}
