package dev.permacode.cli.commands;

import dev.permacode.pipeline.support.UsageException;
import picocli.CommandLine.Option;

/** Lets a load or an encode read a table of ours whose rows another program has changed. */
final class ChangedSourceOption {
  @Option(
      names = "--assume-same",
      description = "Read a table of codes although another program has changed its rows.")
  boolean assumeSame;

  void checkUsage(OutputOptions output) {
    UsageException.check(
        !assumeSame || output.isTable(),
        "--assume-same is for a table as --out, such as iceberg://lake/ads.coded.");
  }
}
