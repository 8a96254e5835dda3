package dev.permacode.cli.commands;

import dev.permacode.pipeline.files.Inputs;
import dev.permacode.pipeline.files.Provenance;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A command that works on files of codes alone, with no cluster. */
abstract class CountingCommand implements Callable<Integer> {
  @Parameters(
      arity = "1..*",
      paramLabel = "PATH",
      description = "A file, a folder, or - for standard input.")
  List<String> paths = new ArrayList<>();

  @Option(
      names = "--allow-incomplete",
      description = "Take a folder in which some files are missing.")
  boolean allowIncomplete;

  /** So that a script can give the same options to every command. */
  @Option(
      names = {"--cluster", "--timeout", "--credential"},
      hidden = true)
  List<String> unused = new ArrayList<>();

  @Mixin final MemoryOptions memory = new MemoryOptions();
  @Mixin final Printer printer = new Printer();

  /** Refuses incomplete folders, unless they are allowed. */
  Provenance checkedProvenance(Inputs inputs) throws IOException {
    Provenance provenance = new Provenance(inputs);
    if (!allowIncomplete) {
      provenance.checkComplete();
    }
    return provenance;
  }
}
