package dev.permacode.cli.commands;

import dev.permacode.cli.support.Invocation;
import dev.permacode.cli.support.ProgressLine;
import dev.permacode.cli.support.StandardOutput;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.pipeline.dataset.Job;
import dev.permacode.pipeline.dataset.Outlet;
import dev.permacode.pipeline.dataset.Part;
import dev.permacode.pipeline.folders.input.Selection;
import dev.permacode.pipeline.folders.manifest.Revision;
import dev.permacode.pipeline.folders.output.FolderOutlet;
import dev.permacode.pipeline.folders.output.OutputRequest;
import dev.permacode.pipeline.support.UsageException;
import dev.permacode.store.Location;
import dev.permacode.store.Locations;
import java.io.Closeable;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Where a command writes. */
final class OutputOptions {
  @Option(
      names = "--out",
      paramLabel = "DIR",
      description = "A folder, an iceberg:// table, or - for standard output.")
  @Nullable String out;

  /** It has no effect, since flushing is the default. */
  @Option(names = "--sync", hidden = true)
  boolean sync;

  @Option(
      names = "--no-sync",
      description = "Don't flush the output, so a power failure may cut it.")
  boolean noSync;

  @Option(
      names = "--revision",
      paramLabel = "N",
      description = "Replace the folder's lower revisions. A retry repeats its N. Default: 1.")
  @Nullable Long revision;

  @Option(
      names = "--append",
      description = "Leave the files of other ids, so that the revision is of this --id's alone.")
  boolean append;

  @Option(
      names = "--overwrite",
      description = "Also remove other programs' files, other ids' and whole partitions.")
  boolean overwrite;

  @Option(
      names = "--allow-copies",
      description = "Add an input even if the folder has its bytes under another name.")
  boolean allowCopies;

  @Mixin final SoleWriterOption soleWriter = new SoleWriterOption();

  @Spec(Spec.Target.MIXEE)
  @Nullable CommandSpec command;

  private final Invocation invocation = Invocation.current();
  private @Nullable FolderOutlet folder;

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

  boolean isFolder() {
    return isGiven() && !isStandardOutput() && !isTable();
  }

  boolean isTable() {
    return out != null && Locations.namesATable(out);
  }

  Revision revisionOf(@Nullable String id) {
    return new Revision(Objects.toString(id, ""), Objects.requireNonNullElse(revision, 1L));
  }

  private void checkUsage(String name, @Nullable String id) {
    UsageException.check(!(sync && noSync), "Give --sync or --no-sync, and not both.");
    UsageException.check(
        !Job.sumsUp(name) || !(append || revision != null),
        "Each run of %s replaces the last, so it takes no --revision or --append.".formatted(name)
            + " Leave that out, and give files that must stay their own --out.");
    UsageException.check(
        !append || id != null,
        "--append needs an --id, which names the files that it adds. Give a retry the same one.");
    UsageException.check(id == null || !id.isEmpty(), "The --id is empty.");
    UsageException.check(
        revision == null || (revision >= 1 && revision <= Revision.MOST),
        "--revision is a whole number from 1, of at most 15 digits.");
  }

  OutputRequest requestOf(@Nullable String id, Part part, List<String> paths) {
    String name = Objects.requireNonNull(command).name();
    checkUsage(name, id);
    Set<OutputRequest.Option> chosen =
        Stream.of(OutputRequest.Option.values()).filter(this::isChosen).collect(Collectors.toSet());
    return new OutputRequest(name, revisionOf(id), part, chosen)
        .withPaths(isFolder() ? paths.stream().map(this::digestOf).toList() : List.of());
  }

  private String digestOf(String path) {
    if (Locations.namesATable(path)) {
      return Job.digestOf(path);
    }
    return path.equals(PathOptions.STANDARD_STREAM)
        ? OutputRequest.STANDARD_INPUT
        : OutputRequest.digestOf(invocation.location(path));
  }

  @Nullable Location folder() {
    return out == null || !isFolder() ? null : invocation.location(out);
  }

  /** Leaves a note in the folder, if there is one. It comes before any reading or connecting. */
  Closeable begin(@Nullable String id, Part part, List<String> paths) {
    OutputRequest request = requestOf(id, part, paths);
    Location place = folder();
    if (place == null) {
      return () -> {};
    }
    folder =
        FolderOutlet.begin(place, request, locationsOf(paths), started(), new SystemScheduler());

    return folder;
  }

  void noteFailure(PermacodeException failure) {
    if (folder != null) {
      folder.failedWith(failure);
    }
  }

  List<Location> locationsOf(List<String> paths) {
    return PathOptions.locationsOf(
        paths.stream().filter(path -> !Locations.namesATable(path)).toList(), invocation);
  }

  /** The launcher tells, since a JVM may be slow to start, or be a worker's. */
  private Instant started() {
    String micros = invocation.variable("PERMACODE_STARTED_MICROS");
    return micros.isEmpty()
        ? Instant.now()
        : Instant.EPOCH.plus(Long.parseLong(micros), ChronoUnit.MICROS);
  }

  private boolean isChosen(OutputRequest.Option option) {
    return switch (option) {
      case NO_SYNC -> noSync;
      case APPEND -> append;
      case ALLOW_COPIES -> allowCopies;
      case OVERWRITE -> overwrite;
      case SOLE_WRITER -> soleWriter.isGiven;
    };
  }

  /** The files, for the command that writes here. */
  Selection asReader(Selection selection) throws IOException {
    return folder == null ? selection : folder.asReader(selection);
  }

  Outlet outlet(Printer printer, ProgressLine progress) {
    if (isStandardOutput()) {
      printer.useStandardError();
      return new StandardOutput(invocation.caller(), progress);
    }
    return Objects.requireNonNull(folder);
  }
}
