package dev.permacode.cli.commands;

import dev.permacode.client.Dictionary;
import dev.permacode.client.Snapshot;
import dev.permacode.pipeline.support.UsageException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Which version a command reads. */
final class VersionOption {
  @Option(names = "--version", paramLabel = "V", description = "Default: the latest.")
  @Nullable Long number;

  Snapshot of(Dictionary dictionary) {
    UsageException.check(number == null || number >= 0, "--version can't be negative.");
    return number == null ? dictionary.latest() : dictionary.at(number);
  }
}
