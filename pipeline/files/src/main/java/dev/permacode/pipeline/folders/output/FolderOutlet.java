package dev.permacode.pipeline.folders.output;

import static dev.permacode.pipeline.folders.output.OutputRequest.Option.APPEND;
import static dev.permacode.pipeline.folders.output.OutputRequest.Option.NO_SYNC;
import static dev.permacode.pipeline.folders.output.OutputRequest.Option.SOLE_WRITER;

import dev.permacode.core.FileErrors;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Scheduler;
import dev.permacode.formats.Columns;
import dev.permacode.formats.Partition;
import dev.permacode.formats.SpareCores;
import dev.permacode.pipeline.dataset.InputFile;
import dev.permacode.pipeline.dataset.Inputs;
import dev.permacode.pipeline.dataset.Outlet;
import dev.permacode.pipeline.dataset.Output;
import dev.permacode.pipeline.dataset.OutputPlan;
import dev.permacode.pipeline.folders.input.FileNames;
import dev.permacode.pipeline.folders.input.Floors;
import dev.permacode.pipeline.folders.input.Hidden;
import dev.permacode.pipeline.folders.input.Selection;
import dev.permacode.pipeline.folders.input.Unfinished;
import dev.permacode.pipeline.folders.manifest.LogEntry;
import dev.permacode.pipeline.folders.manifest.Note;
import dev.permacode.pipeline.folders.manifest.OutputFolder;
import dev.permacode.store.Audience;
import dev.permacode.store.Location;
import dev.permacode.store.ManyFiles;
import dev.permacode.store.RealFolders;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * One run's use of an output folder. It leaves a note there before the run has read or connected.
 * So however early the run ends, its folder doesn't pass for an hour with no rows.
 */
public final class FolderOutlet implements Outlet, Closeable {
  private static final int LEAST_HEAP_BYTES_FOR_A_FILE = 6 << 10;

  /** A step that the folder may refuse. */
  @FunctionalInterface
  interface Refusable<R> {
    R run() throws IOException;
  }

  final OutputFolder top;
  final OutputRequest request;
  final Scheduler scheduler;
  final LogWriter writer;
  final Notes notes;

  /** How many it has created, or may have. */
  final AtomicInteger entries = new AtomicInteger();

  /** Once it has found them. */
  @Nullable Inputs inputs;

  private final List<Location> paths;
  private boolean isReplay;

  private FolderOutlet(
      Location folder,
      OutputRequest given,
      List<Location> paths,
      Instant started,
      Scheduler scheduler)
      throws IOException {
    this.paths = paths;
    this.scheduler = scheduler;
    top = new OutputFolder(folder);
    writer = new LogWriter(scheduler, !given.has(NO_SYNC), given.command(), given.has(SOLE_WRITER));
    folder.resolve(OutputFolder.RECORDS).checkWritable();
    boolean isThere = folder.isFolder();
    if (isThere && !top.hasRecords()) {
      Adoption.checkNotNeeded(top);
    }
    List<Note> found = isThere ? top.notes() : List.of();
    long startedMicros = given.sumsUp() ? microsOf(started) : 0;
    request = given.sumsUp() ? given.at(nextRevision(found, startedMicros)) : given;
    notes =
        new Notes(
            top,
            Note.first(
                request.command(),
                request.revision(),
                request.part().index(),
                writer.run,
                foldersMade(found)),
            new Note.Work(
                request.part().count(),
                startedMicros,
                request.addsRows() ? request.paths() : List.of(),
                Optional.empty()),
            found);
    if (isThere && request.has(APPEND)) {
      long floor = top.head().state().floor();
      if (request.revision().number() < floor && wouldBeMissed()) {
        notes.writeAtFloor(floor);
      }
    }
    flushFirstNote();
  }

  private void flushFirstNote() throws IOException {
    writer.flush(top, OutputFolder::flushNotes);
    writer.flush(top.location().resolve(OutputFolder.RECORDS), Location::flush);
    Location folder = top.location().real();
    for (int left = notes.madeFolders(); left >= 0 && folder != null; left--) {
      writer.flush(folder, FolderOutput::flushIfOwn);
      folder = folder.parent();
    }
  }

  /** For a run that will read these PATHs. Close it when the run has ended, in any way. */
  public static FolderOutlet begin(
      Location folder, OutputRequest request, List<Location> paths, Scheduler scheduler) {
    return begin(folder, request, paths, scheduler.now(), scheduler);
  }

  /** The same, for a command whose PATHs were fixed when it started. */
  public static FolderOutlet begin(
      Location folder,
      OutputRequest request,
      List<Location> paths,
      Instant started,
      Scheduler scheduler) {
    // A signal that came during the start must not end the run before it has left its note.
    return scheduler.despiteInterrupt(
        () -> {
          try {
            Set<Location> inputFolders = new HashSet<>();
            for (Location path : paths) {
              inputFolders.add(path.real());
            }
            checkOutside(folder, inputFolders);
            return new FolderOutlet(folder, request, paths, started, scheduler);
          } catch (IOException e) {
            throw unwritable(folder, e);
          }
        });
  }

  /** It is taken before anything is read, so that of two runs the one with newer input wins. */
  private long nextRevision(List<Note> found, long startedMicros) throws IOException {
    List<Long> others = new ArrayList<>();
    for (Note note : found) {
      Note.Work work = note.serial() == Note.FIRST ? top.workOf(note) : null;
      others.add(work == null ? 0 : work.startedMicros());
    }
    OutputFolder.Head head = top.head();
    others.add(head.state().startedMicros().orElse(0L));
    // A start that lies ahead shows only that another machine's clock does.
    long nowMicros = microsOf(scheduler.now());
    if (others.stream().anyMatch(other -> startedMicros < other && other <= nowMicros)) {
      throw Refusal.overtaken(top);
    }
    long finished = FolderChange.highestRevision(top, head, "");
    return 1 + found.stream().mapToLong(Note::revision).reduce(finished, Math::max);
  }

  private static long microsOf(Instant time) {
    return ChronoUnit.MICROS.between(Instant.EPOCH, time);
  }

  /** By this run, or by one that has ended before it knew who may read them. */
  private int foldersMade(List<Note> others) throws IOException {
    int made = 0;
    try {
      for (Location above = top.location().real();
          above != null && !above.isFolder();
          above = above.parent()) {
        made++;
      }
    } catch (AccessDeniedException notThisUsers) {
      // A bucket's policy may allow a prefix, and nothing above it.
    }
    return others.stream()
        .filter(note -> note.depth() == 0)
        .mapToInt(Note::madeFolders)
        .reduce(made, Math::max);
  }

  /** The names in a folder can say as much as its files do, as those of groups' bitmaps do. */
  void restrictTo(Audience audience) throws IOException {
    Location made = top.location().real();
    for (int left = notes.madeFolders(); left > 0 && made != null; left--) {
      try {
        made.restrictTo(audience);
      } catch (FileSystemException anotherUsers) {
        // Only a folder's owner may shut it.
      }
      made = made.parent();
    }
  }

  /** The files, for this run to read. Its own note may be in a folder above them. */
  public Selection asReader(Selection selection) throws IOException {
    return selection.readBy(Unfinished.writerOf(request.command(), top.location().real()));
  }

  /** For a run that may not write here, so that no reader is to wait for it. */
  public void withdraw() throws IOException {
    despiteInterrupt(this::leave, notes);
  }

  private void leave(Notes left) throws IOException {
    // A folder that no other run has used may have been named by mistake, and is left as it was.
    if (!left.areWithdrawn()
        && (top.head().number() > 0
            || top.notes().stream().anyMatch(note -> !note.run().equals(writer.run)))) {
      top.recordFinished(writer.run);
    }
    var _ = left.withdraw(writer);
  }

  <R> R refusing(Refusable<R> step) {
    try {
      return settlingNotes(step);
    } catch (IOException e) {
      throw unwritable(e);
    }
  }

  private <R> R settlingNotes(Refusable<R> step) throws IOException {
    try {
      return step.run();
    } catch (PermacodeException e) {
      if (!(e.getCause() instanceof Refusal refusal) || Thread.currentThread().isInterrupted()) {
        throw e;
      } else if (refusal.awaited == Refusal.Awaited.NOTHING || !wouldBeMissed()) {
        withdraw();
        throw e;
      }
      // Readers pass over a note that is below the floor.
      LogEntry.State state = top.head().state();
      Floors floors = new Floors();
      long revision = Math.max(request.revision().number(), state.floor());
      for (Floors.Above above : floors.above(top.location())) {
        revision = Math.max(revision, above.state().floor());
      }
      Location gap = notes.leaveGap(revision, refusal.awaited, writer);
      throw floors.closing(top.location(), state).isPresent()
          ? e
          : PermacodeException.invalid(
              "%s Readers will wait for these rows (if they are not wanted, run: permacode forget %s)."
                  .formatted(e.getMessage(), gap));
    }
  }

  private boolean wouldBeMissed() throws IOException {
    return new Gap(top, request, inputs == null ? List.of() : inputs.files()).isLeft();
  }

  /**
   * For a run that has failed. If its only PATH is not there, it has no input for a retry to need.
   */
  public void failedWith(PermacodeException failure) {
    try {
      if (failure.kind() == PermacodeException.Kind.INVALID
          && inputs == null
          && !notes.areWithdrawn()
          && request.addsRows()
          && request.paths().size() == 1
          && paths.size() == 1
          && Selection.of(paths.getFirst()).expanded().paths().getFirst().status() == null) {
        despiteInterrupt(Notes::waivePaths, notes);
      }
    } catch (IOException | PermacodeException soARetryNeedsThatPath) {
      failure.addSuppressed(soARetryNeedsThatPath);
    }
  }

  private void giveUp(Notes left) throws IOException {
    if (!left.areWithdrawn()) {
      left.markFailed();
      if (entries.get() == 0 && (request.forgets() || isReplay)) {
        leave(left);
      }
    }
  }

  @Override
  public void close() throws IOException {
    despiteInterrupt(this::giveUp, notes);
  }

  <T> void despiteInterrupt(LogWriter.Step<T> cleanUp, T item) throws IOException {
    Optional<IOException> failure =
        scheduler.despiteInterrupt(
            () -> {
              try {
                cleanUp.run(item);
                return Optional.empty();
              } catch (IOException e) {
                return Optional.of(e);
              }
            });
    if (failure.isPresent()) {
      throw failure.get();
    }
  }

  @Override
  public boolean isStream() {
    return false;
  }

  @Override
  public void checkOutside(Inputs inputs) throws IOException {
    // This run's note would stop all who read the input.
    refusing(
        () -> {
          checkOutside(top.location(), inputs.folders());
          return inputs;
        });
  }

  private static void checkOutside(Location folder, Set<Location> inputFolders) throws IOException {
    for (Location above = folder.real(); above != null; above = above.parent()) {
      if (inputFolders.contains(above) && above.isFolder()) {
        throw Refusal.withNoGap(
            "--out %s is in the input folder %s, where a later run would read its codes as input."
                    .formatted(folder, above)
                + " Choose a folder outside it.");
      }
    }
  }

  @Override
  public void checkNotForgotten(Set<Location> folders) throws IOException {
    try {
      Forgetting.checkNoneEmptied(folders);
    } catch (PermacodeException e) {
      // No retry can pass, so readers are to go on with the last run's files, if there was one.
      if (!top.manifestFiles().isEmpty()) {
        withdraw();
      }
      throw e;
    }
  }

  @Override
  public void checkApart(Inputs inputs) throws IOException {
    inputs.checkNoneTwice();
    checkOutside(inputs);
    Set<@Nullable Location> sources = new HashSet<>();
    inputs.files().forEach(file -> sources.add(file.real()));
    RealFolders folders = new RealFolders();
    Map<String, Location> realTargets =
        ManyFiles.ask(
            inputs.files().stream().map(InputFile::name).toList(),
            name -> top.location().resolve(name).aliases(folders).getLast());
    Map<String, InputFile> byName = new HashMap<>();
    for (InputFile file : inputs.files()) {
      String source = file.source().name();
      Location target = top.location().resolve(file.name());
      InputFile other = byName.put(file.name(), file);
      if (other != null) {
        throw PermacodeException.invalid(
            "%s and %s would both be written to %s. Rename one, or give a folder above both as PATH."
                .formatted(other.source().name(), source, target));
      }
      if (sources.contains(realTargets.get(file.name()))) {
        withdraw();
        throw PermacodeException.invalid(
            "The output of %s would replace the input %s. Choose another --out."
                .formatted(source, target));
      }
      if (!FileNames.isPlain(target.name())
          && file.listed() == null
          && !(inputs.source() instanceof Selection chosen && chosen.hidden() == Hidden.READ)) {
        throw PermacodeException.invalid(
            "The output of %s would have a name that readers pass over.".formatted(source)
                + " Rename the file, or add --hidden read.");
      }
    }
    noteInputs(inputs);
    checkFitsInMemory(inputs.files().size());
  }

  private static void checkFitsInMemory(long files) {
    if (files * LEAST_HEAP_BYTES_FOR_A_FILE > Runtime.getRuntime().maxMemory()) {
      throw PermacodeException.invalid(
          "%,d files are too many for this much memory. Give --memory %dm or more."
              .formatted(files, 3 * files * LEAST_HEAP_BYTES_FOR_A_FILE / (1 << 20)));
    }
  }

  private void noteInputs(Inputs found) throws IOException {
    inputs = found;

    try {
      isReplay =
          Replays.hasFinished(top.location(), request)
              && Replays.hasAll(top.location(), request, found.files());
      if (isReplay) {
        notes.writeReplay();
      }
      notes.writeListed(found.files());
    } catch (IOException e) {
      throw unwritable(e);
    }
  }

  @Override
  public Output open(OutputPlan plan, SpareCores cores) throws IOException {
    for (Location spelling : top.location().aliases()) {
      plan.files().forEach(file -> checkPartitions(spelling.resolve(file.name()), file.added()));
    }
    // Parts that share out one listing have no name in common. Other parts are no sole writer.
    if (request.part().count() > 1 && plan.sharedOut() == null && !top.isSafeToShare()) {
      throw PermacodeException.invalid(
          top
              + " is in a store that can't keep two writers apart, such as a mounted bucket, so one"
              + " part's file could replace another's unnoticed. Give the bucket's own s3:// path,"
              + " or share out the input with --split and add --sole-writer.");
    }
    return refusing(
        () -> {
          writer.checkIsFenced(top);
          return new FolderOutput(this, plan, cores);
        });
  }

  /** Readers take a folder {@code day=1} for a column, and prefer it to the file's own. */
  private static void checkPartitions(Location file, OutputPlan.NewColumns added) {
    for (Location above = file.parent(); above != null; above = above.parent()) {
      String partition = Partition.columnOf(above.name());
      for (String column : added.all()) {
        if (partition != null && Columns.clash(column, partition)) {
          throw PermacodeException.invalid(
              "%s would have the new column %s, and readers would take its values from the folder's name, %s."
                      .formatted(file, Columns.show(column), above.name())
                  + " Rename the folder or the input's column.");
        }
      }
    }
  }

  PermacodeException unwritable(IOException cause) {
    return unwritable(top.location(), cause);
  }

  private static PermacodeException unwritable(Location folder, IOException cause) {
    return PermacodeException.invalid(
        "The output can't be written to %s: %s. Put that right, or choose another --out."
            .formatted(folder, FileErrors.reason(cause)));
  }
}
