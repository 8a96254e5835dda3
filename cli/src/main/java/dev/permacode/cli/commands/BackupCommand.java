package dev.permacode.cli.commands;

import dev.permacode.backup.BackupRun;
import dev.permacode.backup.Carrier;
import dev.permacode.backup.LocalCarrier;
import dev.permacode.backup.Summary;
import dev.permacode.backup.Watcher;
import dev.permacode.cli.support.ProgressLine;
import dev.permacode.cli.support.Words;
import dev.permacode.client.Permacode;
import dev.permacode.pipeline.support.UsageException;
import dev.permacode.pipeline.worker.Workers;
import dev.permacode.pipeline.worker.WorkersCarrier;
import dev.permacode.store.Location;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(description = "Back up a dictionary's latest version, while loads go on.")
final class BackupCommand extends DictionaryCommand {
  @Option(
      names = "--to",
      required = true,
      paramLabel = "DIR|URL",
      description = "An empty folder, or this dictionary's backup, which gets only what is new.")
  String to = "";

  @Option(
      names = "--stopped",
      description =
          "For a stopped dictionary: save its confirmed versions. Give it a folder of its own.")
  boolean stopped;

  @Mixin final WorkersOption onWorkers = new WorkersOption();
  @Mixin final SoleWriterOption soleWriter = new SoleWriterOption();

  @Override
  void checkUsage() {
    UsageException.check(!to.isEmpty(), "--to is empty.");
  }

  @Override
  void run(Permacode permacode) throws IOException, InterruptedException {
    Location folder = invocation.location(to);
    cluster.firstAnswer(permacode::list);
    Summary done;
    try (ProgressLine progress = new ProgressLine();
        WorkersCarrier workers =
            onWorkers.isGiven ? Workers.of(permacode).carrying(folder) : null) {
      Carrier.Maker carrier = workers != null ? workers : LocalCarrier.of(folder);
      BackupRun.Destination place = new BackupRun.Destination(folder, carrier, soleWriter.isGiven);
      Watcher watcher = (count, total) -> progress.show("Backing up", count, total);
      done =
          stopped
              ? BackupRun.backUpStopped(permacode, name, place, watcher)
              : BackupRun.backUp(permacode, name, place, watcher);
    }
    printer.print(
        done,
        "%s has version %d of %s. This run added %s."
            .formatted(to, done.version(), name, Words.counted(done.strings(), "string")));
  }
}
