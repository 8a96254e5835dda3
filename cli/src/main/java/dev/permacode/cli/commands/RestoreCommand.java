package dev.permacode.cli.commands;

import dev.permacode.backup.Backup;
import dev.permacode.backup.LocalCarrier;
import dev.permacode.backup.RestoreRun;
import dev.permacode.backup.Summary;
import dev.permacode.cli.support.ProgressLine;
import dev.permacode.cli.support.Words;
import dev.permacode.client.ClientOptions;
import dev.permacode.client.Dictionary;
import dev.permacode.client.Permacode;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.core.protocol.ClusterStatus;
import dev.permacode.pipeline.support.UsageException;
import dev.permacode.pipeline.worker.Workers;
import dev.permacode.pipeline.worker.WorkersCarrier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    description =
        "Make a dictionary from a backup. It serves reads at once, and takes loads after 'permacode resume DICT'. Until then, run this again to add the backup's later versions.")
final class RestoreCommand extends DictionaryCommand {
  @Option(names = "--from", required = true, paramLabel = "DIR|URL", description = "The backup.")
  String from = "";

  @Option(names = "--version", paramLabel = "V", description = "Default: the backup's newest.")
  @Nullable Long version;

  @Option(
      names = "--replicas",
      paramLabel = "R",
      description = "Default: as many as it had, or as the cluster has nodes if that is fewer.")
  @Nullable Integer replicas;

  @Option(
      names = "--shards",
      paramLabel = "N",
      description =
          "A multiple of the backup's. With more than the original has, the copy may stand beside it, until 'permacode replace'. Default: as many as it has.")
  @Nullable Integer shards;

  @Option(
      names = "--check-only",
      description = "Only read and check the whole backup. It needs no cluster.")
  boolean checkOnly;

  @Option(
      names = "--erase-again",
      description =
          "Restore though the backup lacks an erasure that an earlier release made, and that has no list in the witness. You must then repeat it.")
  boolean eraseAgain;

  @Option(
      names = "--spill-dir",
      paramLabel = "DIR",
      description =
          "Where the lists of a long backup wait, in files that have no name. Default: the temporary folder.")
  @Nullable Path spillFolder;

  @Mixin final WorkersOption onWorkers = new WorkersOption();

  @Override
  void checkUsage() {
    UsageException.check(!checkOnly || !onWorkers.isGiven, "--check-only uses no workers.");
    UsageException.check(!from.isEmpty(), "--from is empty.");
    UsageException.check(version == null || version >= 0, "Versions count from 0.");
    UsageException.check(shards == null || shards > 0, "--shards must be at least 1.");
    UsageException.check(replicas == null || replicas > 0, "--replicas must be at least 1.");
  }

  private Backup open() throws IOException {
    return Backup.open(
        invocation.location(from),
        version == null ? OptionalLong.empty() : OptionalLong.of(version),
        spillFolder == null
            ? ClientOptions.defaults().spillFolder()
            : Files.createDirectories(spillFolder));
  }

  @Override
  boolean runOffline() throws IOException {
    if (checkOnly) {
      Summary found;
      try (Backup backup = open();
          ProgressLine progress = new ProgressLine()) {
        found =
            backup.check(
                new SystemScheduler(), (count, total) -> progress.show("Checking", count, total));
      }
      printer.print(
          found,
          "The backup is whole. It has version %d of %s, with %s."
              .formatted(
                  found.version(), found.dictionary(), Words.counted(found.strings(), "string")));
    }
    return checkOnly;
  }

  @Override
  boolean reportsAChange() {
    return true;
  }

  @Override
  void run(Permacode permacode) throws IOException, InterruptedException {
    try (Backup backup = open()) {
      restore(backup, permacode);
    }
  }

  private void restore(Backup backup, Permacode permacode)
      throws IOException, InterruptedException {
    cluster.firstAnswer(permacode::list);
    int copies = replicas != null ? replicas : fitting(backup.replicas(), permacode.status());
    Summary done;
    try (ProgressLine progress = new ProgressLine();
        WorkersCarrier workers =
            onWorkers.isGiven ? Workers.of(permacode).carrying(backup.location()) : null) {
      done =
          RestoreRun.restore(
              permacode,
              backup,
              new RestoreRun.Wish(name, copies, shards == null ? 0 : shards, eraseAgain),
              workers != null ? workers : LocalCarrier.of(backup.location()),
              (count, total) -> progress.show("Restoring", count, total));
    }
    Dictionary restored = permacode.dictionary(name);
    String next =
        permacode.list().stream()
            .filter(it -> it.identity().equals(done.identity()) && !it.name().equals(name))
            .findAny()
            .map(
                it ->
                    "Once it has every version, run 'permacode replace %s --with %s'."
                        .formatted(it.name(), name))
            .orElse(
                "Restore a later backup or import any codes that were given since, and then run 'permacode resume %s'."
                    .formatted(name));
    printer.print(
        done,
        "Restored version %d of %s (highest code: %d, replicas: %d). %s"
            .formatted(done.version(), name, done.size(), restored.replicas(), next));
  }

  /**
   * A voter that has yet to join counts, so that a cluster which is starting is not taken as small.
   */
  private static int fitting(int wanted, ClusterStatus status) {
    long nodes =
        Stream.concat(
                status.nodes().stream()
                    .filter(node -> !node.draining())
                    .map(ClusterStatus.NodeStatus::address),
                status.absentVoters().stream())
            .distinct()
            .count();
    return nodes == 0 ? wanted : (int) Math.min(wanted, nodes);
  }
}
