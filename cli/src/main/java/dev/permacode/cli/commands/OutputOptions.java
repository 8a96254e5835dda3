package dev.permacode.cli.commands;

import dev.permacode.cli.support.ProgressLine;
import dev.permacode.cli.support.StandardOutput;
import dev.permacode.pipeline.input.Selection;
import dev.permacode.pipeline.manifest.Job;
import dev.permacode.pipeline.manifest.Manner;
import dev.permacode.pipeline.manifest.Part;
import dev.permacode.pipeline.output.FolderOutlet;
import dev.permacode.pipeline.output.Outlet;
import dev.permacode.pipeline.support.UsageException;
import dev.permacode.store.Location;
import dev.permacode.store.Locations;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Where a command writes. */
final class OutputOptions {
  @Option(names = "--out", paramLabel = "DIR", description = "A folder, or - for standard output.")
  @Nullable String out;

  @Option(
      names = "--sync",
      description = "Flush the output to disk before finishing. It is the default.")
  boolean sync;

  @Option(names = "--no-sync", description = "Don't, so a power failure may cut the output.")
  boolean noSync;

  @Option(
      names = "--append",
      description = "Add to earlier jobs, even if their inputs have gone from these PATHs.")
  boolean append;

  @Option(names = "--overwrite", description = "Remove the jobs and files that are in the way.")
  boolean overwrite;

  @Option(
      names = "--replace-partitions",
      description = "Remove the files of earlier jobs from each folder that this one writes to.")
  boolean replacePartitions;

  @Spec(Spec.Target.MIXEE)
  @Nullable CommandSpec command;

  private @Nullable FolderOutlet folder;
  private Optional<Manner> manner = Optional.empty();

  boolean isGiven() {
    return out != null;
  }

  boolean isStandardOutput() {
    return PathOptions.STANDARD_STREAM.equals(out);
  }

  void require() {
    UsageException.check(
        out != null && !out.isEmpty(), "Say where to write, with --out DIR or --out -.");
  }

  /** Before a load's claim: the options with which the same inputs would give other files. */
  void dependOn(@Nullable Object... options) {
    String digest = Job.digest(Arrays.stream(options).map(String::valueOf).toList());
    manner = Optional.of(new Manner(digest, Set.of()));
  }

  /**
   * Claims the folder, if there is one. It comes before any reading or connecting.
   *
   * @param id a load's, which then stands for its PATHs and options
   */
  Closeable claim(
      String dictionary,
      @Nullable String id,
      Part part,
      List<String> paths,
      @Nullable Object... options)
      throws IOException {
    UsageException.check(!(sync && noSync), "Give --sync or --no-sync, and not both.");
    if (out == null || isStandardOutput()) {
      return () -> {};
    }
    FolderOutlet.Option[] chosen =
        Stream.of(FolderOutlet.Option.values())
            .filter(this::isChosen)
            .toArray(FolderOutlet.Option[]::new);
    String name = Objects.requireNonNull(command).name();
    List<Location> inputs = PathOptions.locationsOf(paths);
    List<String> request = new ArrayList<>(List.of(name, dictionary, part.toString()));
    request.addAll(
        id == null ? Selection.of(inputs.toArray(Location[]::new)).request(options) : List.of(id));
    folder = new FolderOutlet(Locations.of(out), manner, chosen);
    folder.announce(
        Job.announced(name, dictionary, Objects.toString(id, ""), part),
        Job.digest(request),
        inputs);
    return folder;
  }

  private boolean isChosen(FolderOutlet.Option option) {
    return switch (option) {
      case NO_SYNC -> noSync;
      case APPEND -> append;
      case OVERWRITE -> overwrite;
      case REPLACE_PARTITIONS -> replacePartitions;
    };
  }

  /** The files, for the command whose claim this is. */
  Selection asReader(Selection selection) {
    return folder == null ? selection : selection.readBy(folder.request());
  }

  Outlet outlet(Printer printer, ProgressLine progress) {
    if (isStandardOutput()) {
      printer.useStandardError();
      return new StandardOutput(progress);
    }
    return Objects.requireNonNull(folder);
  }
}
