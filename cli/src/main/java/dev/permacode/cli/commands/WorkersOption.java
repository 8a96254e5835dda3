package dev.permacode.cli.commands;

import picocli.CommandLine.Option;

/** Whether the cluster's workers read and write a command's files. */
final class WorkersOption {
  @Option(names = "--on-workers", description = "Share the files among the cluster's workers.")
  boolean isGiven;
}
