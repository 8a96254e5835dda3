package dev.permacode.pipeline.folders.output;

import static dev.permacode.pipeline.folders.output.OutputRequest.Option.APPEND;
import static dev.permacode.pipeline.folders.output.OutputRequest.Option.OVERWRITE;
import static dev.permacode.pipeline.folders.output.OutputRequest.Option.SOLE_WRITER;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Scheduler;
import dev.permacode.formats.SpareCores;
import dev.permacode.pipeline.dataset.Job;
import dev.permacode.pipeline.dataset.Output;
import dev.permacode.pipeline.dataset.OutputPlan;
import dev.permacode.pipeline.dataset.Part;
import dev.permacode.pipeline.folders.manifest.Claim;
import dev.permacode.pipeline.folders.manifest.LogEntry;
import dev.permacode.pipeline.folders.manifest.Manifest;
import dev.permacode.pipeline.folders.manifest.ManifestName;
import dev.permacode.pipeline.folders.manifest.Note;
import dev.permacode.pipeline.folders.manifest.OutputFolder;
import dev.permacode.pipeline.folders.manifest.Revision;
import dev.permacode.store.Audience;
import dev.permacode.store.Location;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Has outputs forget what is not wanted any more, so that readers don't miss it and no late run
 * brings it back. It deletes no data.
 */
public final class Forgetting {
  static final String COMMAND = "forget";

  /** No file has this name. The entry that forgets an id deletes it, so that the log shows that. */
  static final String SIGN = Job.of(COMMAND).invalidRowsName();

  private final Scheduler scheduler;
  private final LogWriter writer;

  private final boolean isSoleWriter;

  /**
   * What one command has forgotten.
   *
   * @param claims unfinished runs
   * @param closed how many of its PATHs take no rows until they are reopened
   */
  public record Result(int files, int claims, int parts, int closed) {}

  public Forgetting(Scheduler scheduler, boolean isSoleWriter) {
    this.scheduler = scheduler;
    this.isSoleWriter = isSoleWriter;
    writer = new LogWriter(scheduler, true, COMMAND, isSoleWriter);
  }

  /**
   * Forgets what it can at each path, and then fails if it has recorded nothing for one of them. A
   * closed folder and a retired name pass, so that the command can be repeated.
   */
  public Result all(List<Location> paths, @Nullable String id)
      throws IOException, InterruptedException {
    int files = 0;
    int claims = 0;
    int parts = 0;
    int closed = 0;
    List<Location> unrecorded = new ArrayList<>();
    for (Location path : paths) {
      int entriesBefore = writer.entries();
      if (isOfRun(path)) {
        claims += run(path) ? 1 : 0;
        continue;
      }
      parts += parts(path, id);
      boolean endsId = id != null && path.isFolder() && knows(path, id);
      if (id != null && endsId) {
        files += id(path, id);
      } else if (id == null || !path.isFolder()) {
        files += deleted(path);
      }
      boolean isClosed = areClosed(List.of(path));
      closed += isClosed ? 1 : 0;
      if (!endsId && writer.entries() == entriesBefore && !isClosed && !Deletions.isRetired(path)) {
        unrecorded.add(path);
      }
    }
    // One run has several notes, which all go with the first that is named.
    if (claims == 0) {
      paths.stream().filter(Forgetting::isOfRun).forEach(unrecorded::add);
    }
    if (!unrecorded.isEmpty()) {
      throw PermacodeException.invalid(
          "Nothing was forgotten: "
              + whyUnrecorded(unrecorded.getFirst(), id)
              + (paths.size() == 1
                  ? ""
                  : " That holds for %,d of the %,d PATHs, and the rest are done."
                      .formatted(unrecorded.size(), paths.size())));
    }
    return new Result(files, claims, parts, closed);
  }

  /** One with no files, which any run of its revision may replace. */
  static Manifest emptyManifest(Revision revision, String run) {
    Manifest.Revised place = new Manifest.Revised(revision, run, "", Set.of());
    return new Manifest(Job.of(COMMAND), place, null, List.of(), 0, new TreeMap<>());
  }

  /** Whether the file's name is that of a note, or of an earlier release's claim. */
  private static boolean isOfRun(Location file) {
    return Note.parse(file.name()) != null || Claim.isClaim(file.name());
  }

  /**
   * Forgets the unfinished run that left the file, and its other tries. Returns false if there is
   * no such file. It refuses a run that has published some files, which would then pass for all.
   */
  public boolean run(Location file) throws IOException {
    Note note = Note.parse(file.name());
    if (file.status() == null) {
      return false;
    } else if (note == null) {
      dropClaim(file);
      return true;
    }
    Location top = OutputFolder.ofNote(file.real()).above(note.depth()).location();
    // DIR is where a run's first entry goes.
    dropNotes(new OutputFolder(top), note.at(0, Note.FIRST));
    for (String below : Destinations.outputFoldersBelow(top)) {
      dropNotes(
          Destinations.folderAt(top, below), note.at(Destinations.depthOf(below), Note.FIRST));
    }
    // It may be hidden, or behind a link.
    dropNotes(OutputFolder.ofNote(file), note);
    return true;
  }

  /** The entry makes a run that still lives survey again, and so leave a new note. */
  private void dropNotes(OutputFolder folder, Note like) throws IOException {
    List<Note> notes = folder.notes().stream().filter(like::isLike).toList();
    Set<String> runs = Notes.runsOf(notes);
    if (notes.isEmpty()) {
      return;
    }
    // Before the last entry is carried out for it.
    if (runs.contains(folder.head().entry().run())) {
      throw publishing(folder, like, like.label());
    }
    writer.change(
        folder,
        Audience.EVERYONE,
        head -> {
          if (head.number() == 0) {
            // With an entry, it would pass for adopted.
            Adoption.checkNotNeeded(folder);
          }
          checkNotPublishing(folder, head, like, runs);
          List<String> drafts =
              folder.drafts().stream()
                  .filter(draft -> runs.contains(OutputFolder.runOf(draft)))
                  .toList();
          return LogEntry.discarding(writer.run, head.state(), drafts);
        });
    for (Note note : notes) {
      folder.fileOf(note).delete();
    }
    folder.flushNotes();
  }

  private static void checkNotPublishing(
      OutputFolder folder, OutputFolder.Head head, Note like, Set<String> runs) throws IOException {
    for (ManifestName name : folder.manifestNames(like.idDigest())) {
      Manifest.Revised place = folder.read(name).revised();
      if (runs.contains(place.run())) {
        throw publishing(folder, like, place.revision().id());
      }
    }
    if (head.state().lostManifests().values().stream()
        .anyMatch(lost -> runs.contains(lost.run()))) {
      throw publishing(folder, like, like.label());
    }
  }

  private static PermacodeException publishing(OutputFolder folder, Note run, String id) {
    boolean isKnown = new Revision(id, 1).idDigest().equals(run.idDigest());
    return PermacodeException.invalid(
        "%s has begun to publish its files in %s. Run it again, or delete them and run:"
                .formatted(run.describe(), folder)
            + " permacode forget %s --id '%s'".formatted(folder, isKnown ? id : "ID"));
  }

  private static void dropClaim(Location file) throws IOException {
    OutputFolder folder = new OutputFolder(Objects.requireNonNull(file.parent()));
    for (Claim claim : folder.claims()) {
      if (claim.fileName().equals(file.name())) {
        Set<String> published = new TreeSet<>(claim.files());
        folder.earlierManifests().values().forEach(m -> published.removeAll(m.files().keySet()));
        published.removeAll(Published.absent(folder.location(), published));
        if (!published.isEmpty()) {
          throw PermacodeException.invalid(
              "%s has files of %s, which has not finished (%s). Delete them first."
                  .formatted(folder, claim.job(), FolderChange.describe(published)));
        }
        claim.deleteFrom(folder.location());
      }
    }
  }

  /**
   * Gives the id's next revision no files, which also ends its unfinished runs. Its files must have
   * been deleted. Returns how many there were.
   */
  public int id(Location top, String id) throws IOException, InterruptedException {
    OutputFolder folder = new OutputFolder(top);
    String digest = new Revision(id, 1).idDigest();
    OutputFolder.Head head = writer.settle(folder);
    List<Note> notes =
        folder.notes().stream().filter(note -> note.idDigest().equals(digest)).toList();
    boolean hasManifest = !folder.manifestNames(digest).isEmpty();
    // Files that expire by age take their manifest with them.
    long deletedRevision = hasManifest ? 0 : folder.highestRevisionEver(digest);
    if (!knows(top, id)) {
      return 0;
    }
    Set<String> folders = new TreeSet<>(Set.of(""));
    for (Manifest manifest : writer.look(folder, _ -> folder.manifests(digest)).values()) {
      folders.addAll(manifest.revised().folders());
    }
    int files = 0;
    long revision = notes.stream().mapToLong(Note::revision).reduce(deletedRevision, Math::max);
    for (String below : folders) {
      OutputFolder each = Destinations.folderAt(top, below);
      files += writer.look(each, last -> countDeleted(each, last, digest));
      if (head.state().owner().equals(Optional.of(id))) {
        checkReplaced(each, head.state().floor());
      }
      revision =
          Math.max(revision, FolderChange.highestRevision(each, writer.settle(each), digest));
    }
    OutputRequest request =
        new OutputRequest(
            COMMAND,
            new Revision(id, 1 + Math.max(revision, head.state().floor())),
            Part.WHOLE,
            isSoleWriter ? Set.of(APPEND, OVERWRITE, SOLE_WRITER) : Set.of(APPEND, OVERWRITE));
    try (FolderOutlet outlet = FolderOutlet.begin(top, request, List.of(), scheduler);
        Output output =
            outlet.open(new OutputPlan(Job.of(COMMAND), List.of()), new SpareCores(scheduler, 0))) {
      output.write(null, (_, _) -> 0);
    }
    return files;
  }

  /** Whether the id has a note or a manifest in the folder, or has ever had a manifest there. */
  private static boolean knows(Location top, String id) throws IOException {
    OutputFolder folder = new OutputFolder(top);
    String digest = new Revision(id, 1).idDigest();
    return folder.notes().stream().anyMatch(note -> note.idDigest().equals(digest))
        || !folder.manifestNames(digest).isEmpty()
        || folder.hasEverHad(digest);
  }

  /** A restatement that has ended halfway leaves a part of what it was to replace. */
  private void checkReplaced(OutputFolder folder, long floor) throws IOException {
    Set<String> left = new TreeSet<>();
    writer
        .look(folder, _ -> folder.manifests(""))
        .forEach(
            (name, manifest) ->
                left.addAll(name.revision() < floor ? manifest.files().keySet() : Set.of()));
    left.removeAll(Published.absent(folder.location(), left));
    if (!left.isEmpty()) {
      throw PermacodeException.invalid(
          "%s still has files that revision %d of that id has begun to replace (%s). Run it again, or delete them first."
              .formatted(folder, floor, FolderChange.describe(left)));
    }
  }

  private static int countDeleted(OutputFolder folder, OutputFolder.Head head, String idDigest)
      throws IOException {
    Set<String> names = new TreeSet<>();
    lostOf(head, idDigest).values().forEach(lost -> names.addAll(lost.files()));
    folder.manifests(idDigest).values().forEach(each -> names.addAll(each.files().keySet()));
    checkDeleted(folder, names);
    return names.size();
  }

  private static Map<String, LogEntry.Lost> lostOf(OutputFolder.Head head, String idDigest) {
    Map<String, LogEntry.Lost> lost = new TreeMap<>(head.state().lostManifests());
    lost.keySet().removeIf(name -> !name.contains(idDigest));
    return lost;
  }

  static void checkDeleted(OutputFolder folder, Set<String> names) throws IOException {
    Set<String> left = new TreeSet<>(names);
    left.removeAll(Published.absent(folder.location(), names));
    if (!left.isEmpty()) {
      throw Refusal.withNoGap(
          "%s still has files of that id (%s). Delete them first."
              .formatted(folder, FolderChange.describe(left)));
    }
  }

  /** Forgets the deleted files and folders at or below the path. Returns how many it found. */
  public int deleted(Location path) throws IOException {
    return new Deletions(writer).forget(path);
  }

  /** Lets that revision, and higher ones, fill the forgotten folders at or below the path. */
  public int reopen(Location path, long revision) throws IOException {
    return new Reopening(writer, revision).reopen(path);
  }

  /** Whether the last files that it lost were forgotten, and not restated. */
  private static boolean hasEmptied(OutputFolder folder) throws IOException {
    return folder.manifests("").values().stream().anyMatch(it -> it.job().command().equals(COMMAND))
        || folder
            .lastEntry(entry -> forgets(entry) || changesData(entry))
            .filter(Forgetting::forgets)
            .isPresent();
  }

  private static boolean forgets(LogEntry entry) {
    if (entry.isOfARun()) {
      return entry.delete().contains(SIGN);
    }
    LogEntry.State state = entry.state();
    return !entry.retire().isEmpty() || (state.floor() > 0 && state.owner().isEmpty());
  }

  private static boolean changesData(LogEntry entry) {
    return !Stream.concat(entry.files().keySet().stream(), entry.delete().stream())
        .allMatch(OutputFolder::isBookkeeping);
  }

  /** Whether each is a folder that takes no rows. */
  public static boolean areClosed(List<Location> paths) throws IOException {
    for (Location path : paths) {
      if (!path.isFolder() || !new OutputFolder(path).head().state().isClosed()) {
        return false;
      }
    }
    return true;
  }

  /** Refuses to take folders for empty whose rows have only expired. */
  public static void checkNoneEmptied(Set<Location> folders) throws IOException {
    for (Location each : folders.stream().sorted(Comparator.comparing(String::valueOf)).toList()) {
      OutputFolder folder = new OutputFolder(each);
      if (folder.hasRecords() && hasEmptied(folder)) {
        throw PermacodeException.invalid(
            "There are no rows, since those in %s were deleted and forgotten. --out is left as it was."
                    .formatted(folder)
                + " If its bitmaps are to go too, delete and forget them.");
      }
    }
  }

  private static String whyUnrecorded(Location path, @Nullable String id) throws IOException {
    OutputFolder folder = new OutputFolder(path);
    if (isOfRun(path)) {
      return "there is no note %s. Its run has finished, or was forgotten already.".formatted(path);
    } else if (Deletions.isPattern(path)) {
      return "the pattern %s can't match what is deleted. Give each name, as in day=0{1,2}."
          .formatted(path);
    } else if (path.status() == null) {
      return "%s is not there, no output names it, and none lies beside it.".formatted(path)
          + " Check the PATH. If the folder above is to stay empty too, remove and forget that. Otherwise stop the runs that could write it again.";
    } else if (!path.isFolder()) {
      return "%s is still there. Delete it first.".formatted(path);
    } else if (id != null) {
      return folder.lastNumber() > 0 && !folder.hasWholeLog()
          ? "%s has no record of that id, and the start of its log has been deleted."
                  .formatted(path)
              + " Let nothing expire in _permacode/, and stop that id's retries."
          : "%s has no record of that id. Give the --id and the --out that its run had."
              .formatted(path);
    } else if (hasOnlyBeenBegun(path)) {
      return "a run has begun in %s, and none has finished.".formatted(path)
          + " If the folder is to stay empty, stop that run, remove the folder, and forget it again.";
    }
    return "%s lacks no file that its records name, or what it lacks was forgotten already."
            .formatted(path)
        + " Nothing names a deleted folder that was its own --out, so give each of those as a PATH.";
  }

  /** Whether all that the records at or below it tell of is runs that wrote nothing. */
  static boolean hasOnlyBeenBegun(Location path) throws IOException {
    if (!path.isFolder()) {
      return false;
    }
    Set<String> belows = Destinations.outputFoldersBelow(path);
    if (new OutputFolder(path).hasRecords()) {
      belows.add("");
    }
    boolean hasRecord = false;
    for (String below : belows) {
      OutputFolder folder = Destinations.folderAt(path, below);
      // Deleting every file leaves the records' folders, which tell of nothing.
      hasRecord |= !folder.notes().isEmpty() || folder.lastNumber() > 0;
      if (!folder.manifestFiles().isEmpty()
          || folder.anyEntry(entry -> entry.state().floor() > 0 || !entry.manifests().isEmpty())) {
        return false;
      }
    }
    return hasRecord && new OutputFolder(path).manifestFiles().isEmpty();
  }

  /** Of a folder that is not there: the parts of loads that had it as their DIR. */
  public int parts(Location path, @Nullable String id) throws IOException {
    return LostParts.forget(path, id, writer);
  }
}
