package dev.permacode.cli.commands;

import dev.permacode.pipeline.support.UsageException;
import picocli.CommandLine.Option;

/** Whether the cluster's workers read and write a command's files. */
final class WorkersOption {
  @Option(names = "--on-workers", description = "Share the files among the cluster's workers.")
  boolean isGiven;

  void checkUsage(boolean needsAStandardStream) {
    UsageException.check(
        !(isGiven && needsAStandardStream),
        "Workers can't use standard input or output. Give files, or leave out --on-workers.");
  }
}
