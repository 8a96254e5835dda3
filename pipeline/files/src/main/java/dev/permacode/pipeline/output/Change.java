package dev.permacode.pipeline.output;

import static dev.permacode.pipeline.output.Request.Option.APPEND;
import static dev.permacode.pipeline.output.Request.Option.OVERWRITE;

import dev.permacode.core.PermacodeException;
import dev.permacode.formats.bitmap.BitmapFormat;
import dev.permacode.pipeline.input.FileNames;
import dev.permacode.pipeline.manifest.Job;
import dev.permacode.pipeline.manifest.LogEntry;
import dev.permacode.pipeline.manifest.Manifest;
import dev.permacode.pipeline.manifest.ManifestName;
import dev.permacode.pipeline.manifest.Note;
import dev.permacode.pipeline.manifest.Origin;
import dev.permacode.pipeline.manifest.OutputFolder;
import dev.permacode.pipeline.manifest.Revision;
import dev.permacode.store.Location;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a run would do to one folder, as that stands after one entry of its log. This is the rule: a
 * revision is only added to, a higher one replaces it, and a lower one is refused. Making a change
 * that the rule forbids refuses the run.
 */
final class Change {
  private static final int NAMES_SHOWN = 3;

  final Destinations.Folder target;
  final OutputFolder folder;
  final OutputFolder.Head head;

  /** Whether the run becomes the folder's owner, and replaces every id's files. */
  final boolean takes;

  /** The manifests that go, with their files. */
  final Map<ManifestName, Manifest> replaced = new LinkedHashMap<>();

  /** What an earlier run of this id, revision and part has written. */
  @Nullable Manifest earlier;

  /** The data files that go. */
  final Set<String> deleted = new TreeSet<>();

  final List<String> drafts;
  final List<Note> endedNotes;

  private final Request request;
  private final LogWriter writer;
  private final Revision revision;
  private final Destinations destinations;
  private final List<Note> notes;
  private final Set<String> deletedStrangers = new TreeSet<>();

  Change(
      Request request,
      Destinations destinations,
      Destinations.Folder target,
      OutputFolder.Head head,
      Notes ownNotes,
      LogWriter writer)
      throws IOException {
    this.request = request;
    this.destinations = destinations;
    this.target = target;
    this.head = head;
    this.writer = writer;
    folder = target.folder();
    revision = request.revision();
    LogEntry.State state = head.state();
    boolean isAtFloor = revision.number() == state.floor();
    takes =
        !request.has(APPEND) && !(isAtFloor && state.owner().equals(Optional.of(revision.id())));
    if (head.number() == 0) {
      Adoption.checkNotNeeded(folder);
    }
    if (revision.number() < state.floor()) {
      throw outranked(state.floor());
    } else if (takes && isAtFloor && state.owner().isPresent()) {
      throw ofAnotherId(state.owner().get());
    }
    for (ManifestName name : folder.manifestNames(takes ? "" : revision.idDigest())) {
      judge(name);
    }
    replaced.values().forEach(manifest -> deleted.addAll(manifest.files().keySet()));
    checkNames();
    deleted.removeAll(target.files().keySet());
    if (takes && revision.number() > 1 && !request.sumsUp()) {
      findStrangers();
    }
    for (String name : deleted) {
      checkIsNoInput(name);
    }
    // Drafts come first, since a run has a note before it has any draft.
    drafts = folder.drafts();
    notes = folder.notes();
    endedNotes = ownNotes.endedAmong(notes, folder, target.depth(), request.has(APPEND));
    for (Note note : endedNotes) {
      if (request.sumsUp() && !note.command().equals(request.command())) {
        needOverwrite("%s is kept for %s".formatted(folder, note.describe()));
      } else if (note.revision() == revision.number() && note.files() > destinations.fileCount()) {
        throw needsRevision(
            "%s is kept for %s, which had %,d files and did not finish. Run that again"
                .formatted(folder, note.describe(), note.files()));
      }
    }
  }

  /** Whether a higher revision has replaced all that the run's id had in the folder. */
  static boolean isOutranked(Revision revision, OutputFolder folder, OutputFolder.Head head)
      throws IOException {
    return revision.number() < head.state().floor()
        || folder.manifestNames(revision.idDigest()).stream()
            .anyMatch(name -> name.revision() > revision.number());
  }

  private void judge(ManifestName name) throws IOException {
    if (name.revision() > revision.number()) {
      throw outranked(name.revision());
    } else if (name.revision() < revision.number()) {
      Manifest manifest = folder.read(name);
      checkMayReplace(manifest);
      replaced.put(name, manifest);
    } else if (!name.idDigest().equals(revision.idDigest())) {
      throw ofAnotherId(folder.read(name).revised().revision().id());
    } else if (name.part().count() != request.part().count()
        || name.part().equals(request.part())) {
      Manifest manifest = folder.read(name);
      checkOnlyAddsTo(manifest);
      replaced.put(name, manifest);
      earlier = manifest;
    }
  }

  /** A revision is easily given to the wrong folder, or without {@code --append}. */
  private void checkMayReplace(Manifest other) {
    if (other.files().isEmpty()) {
      return;
    }
    String id = other.revised().revision().id();
    Job job = other.job();
    String loss =
        "This would remove %s from %s, which %s wrote"
            .formatted(describe(other.files().keySet()), folder, job);
    if ((request.sumsUp() || Job.sumsUp(job.command())) && !job.worksLike(destinations.job())) {
      needOverwrite(loss + (job.command().equals(request.command()) ? " with other options" : ""));
    } else if (request.sumsUp()
        && !job.id().equals(destinations.job().id())
        && !target.files().isEmpty()
        && target.files().keySet().stream()
            .filter(name -> BitmapFormat.of(name) != null)
            .noneMatch(name -> other.files().containsKey(name))) {
      // They may be meant as an addition. A table's names don't tell its groups.
      needOverwrite(loss + " from other PATHs");
    } else if (!id.equals(revision.id()) && !head.state().owner().equals(Optional.of(id))) {
      needOverwrite(
          loss + (request.sumsUp() ? "" : ". To restate only one id's files, give --append"));
    } else if (!target.below().isEmpty() && !target.isWrittenTo()) {
      needOverwrite(loss + ", and has no file for that folder");
    }
  }

  private void needOverwrite(String loss) {
    if (!request.has(OVERWRITE)) {
      throw PermacodeException.invalid(
          loss + ". Choose another --out, or if that is meant, add --overwrite.");
    }
  }

  private void checkOnlyAddsTo(Manifest own) throws IOException {
    if (request.sumsUp()) {
      throw outranked(revision.number());
    } else if (own.job().command().equals(Forgetting.COMMAND)) {
      return;
    } else if (own.job().parts() != request.part().count()) {
      throw needsRevision("%s holds %s, with another number of parts".formatted(folder, own.job()));
    } else if (!own.job().worksLike(destinations.job())) {
      throw needsRevision(
          "%s holds %s, which had another command, dictionary or options"
              .formatted(folder, own.job()));
    }
    writer.forEach(own.files().keySet(), name -> checkHasInputOf(own, name));
  }

  private void checkHasInputOf(Manifest own, String name) throws IOException {
    Manifest.Input then = own.inputOf(name).orElse(null);
    Manifest.Input now = destinations.inputOf(target, name);
    if (then == null
        || now == null
        || then.whole() != now.whole()
        || !then.fingerprint().equals(now.fingerprint())) {
      throw needsRevision(
          "%s is from an earlier run, %s"
              .formatted(
                  folder.location().resolve(name),
                  then == null
                      ? "which kept no record of its input"
                      : "and this one lacks its input, byte for byte, or reads it otherwise"));
    }
  }

  private void checkNames() throws IOException {
    Set<String> present = new TreeSet<>();
    for (var found : folder.location().statuses(target.files().keySet()).entrySet()) {
      if (found.getValue().kind() == Location.Kind.FOLDER) {
        throw PermacodeException.invalid(
            folder.location().resolve(found.getKey())
                + " exists already, as a folder. Choose another --out.");
      } else if (!deleted.contains(found.getKey())) {
        present.add(found.getKey());
      }
    }
    Map<String, Job> writers = present.isEmpty() ? Map.of() : writersOfFiles();
    for (String name : present) {
      Location file = folder.location().resolve(name);
      if (writers.containsKey(name)) {
        throw PermacodeException.invalid(
            "%s belongs to %s. Give the input another name, or choose another --out."
                .formatted(file, writers.get(name)));
      } else if (!request.has(OVERWRITE)) {
        throw PermacodeException.invalid(
            file + " exists already. Choose another --out, or replace it with --overwrite.");
      }
    }
    List<String> retired =
        request.sumsUp() ? List.of() : folder.retiredAmong(target.files().keySet());
    if (!retired.isEmpty()) {
      throw PermacodeException.invalid(
          "%s was forgotten or restated, and its name is not used again. Leave out its input,"
                  .formatted(folder.location().resolve(retired.getFirst()))
              + " give that another name, or bring it back with --revision %d."
                  .formatted(nextRevision()));
    }
  }

  /** By the files' names. It opens every manifest, so it is asked only where something is amiss. */
  private Map<String, Job> writersOfFiles() throws IOException {
    Map<String, Job> writers = new HashMap<>();
    for (ManifestName name : folder.manifestNames("")) {
      Manifest manifest = folder.read(name);
      manifest.files().keySet().forEach(file -> writers.put(file, manifest.job()));
    }
    return writers;
  }

  /** Other programs would read them beside the files that are to replace them. */
  private void findStrangers() throws IOException {
    for (var entry : folder.location().list("").entrySet()) {
      String name = entry.getKey();
      if (entry.getValue().kind() != Location.Kind.FOLDER
          && FileNames.isPlain(name)
          && FileNames.hasKnownEnding(name)
          && !deleted.contains(name)
          && !target.files().containsKey(name)) {
        deletedStrangers.add(name);
      }
    }
    deletedStrangers.removeAll(deletedStrangers.isEmpty() ? Set.of() : writersOfFiles().keySet());
    if (!deletedStrangers.isEmpty()) {
      needOverwrite(
          "This would remove %s from %s, which no manifest lists"
              .formatted(describe(deletedStrangers), folder));
    }
    deleted.addAll(deletedStrangers);
  }

  private void checkIsNoInput(String name) throws IOException {
    Location file = folder.location().resolve(name);
    if (destinations.isInput(file)) {
      throw PermacodeException.invalid(
          file + " is an input, and would be removed. Choose another --out.");
    }
  }

  /** The folders below this one that the replaced manifests' runs have visited. */
  Stream<String> visitedFolders() {
    return replaced.values().stream().flatMap(manifest -> manifest.revised().folders().stream());
  }

  /** The entry that makes the change, with these drafts. */
  LogEntry entry(
      String run, Manifest manifest, Map<String, String> files, Map<String, String> manifests) {
    Set<String> delete = new LinkedHashSet<>(deleted);
    replaced.forEach(
        (name, each) -> delete.addAll(List.of(name.toString(), each.job().invalidRowsName())));
    delete.removeAll(files.keySet());
    delete.removeAll(manifests.keySet());
    if (files.isEmpty()) {
      // The files of an earlier run stay, and so does their list.
      delete.remove(manifest.job().invalidRowsName());
    }
    Set<String> living = new HashSet<>(Notes.runsOf(notes));
    living.removeAll(Notes.runsOf(endedNotes));
    living.add(run);
    LogEntry.State state = head.state().excusing(partsThatLeave());
    if (takes) {
      state = state.raisedTo(revision.number(), Optional.of(revision.id())).withNoMarks();
    }
    for (Origin origin : manifest.origins()) {
      state = state.having(origin);
    }
    return new LogEntry(
        run,
        state,
        // Another id could take such a name, and then lose it to a deletion that had stalled.
        List.copyOf(takes ? deletedStrangers : deleted),
        drafts.stream().filter(draft -> !living.contains(OutputFolder.runOf(draft))).toList(),
        List.copyOf(delete),
        files,
        new TreeMap<>(manifests));
  }

  /** Of loads whose other parts lie in other folders, where readers would miss these. */
  private List<String> partsThatLeave() {
    return replaced.values().stream()
        .filter(manifest -> !manifest.equals(earlier) && manifest.revised().below().isEmpty())
        .map(Manifest::job)
        .collect(Collectors.groupingBy(Job::wholeKey))
        .values()
        .stream()
        .filter(parts -> parts.size() < parts.getFirst().parts())
        .flatMap(parts -> parts.stream().map(job -> job.partKey(job.part())))
        .toList();
  }

  private PermacodeException outranked(long other) throws IOException {
    if (request.sumsUp()) {
      return PermacodeException.invalid(
          "Another run has taken this one's place in %s. Run the one that you want again, alone."
              .formatted(folder));
    }
    return PermacodeException.invalid(
        "%s has been restated or forgotten: it is at revision %d, and this is revision %d."
                .formatted(folder, other, revision.number())
            + " To add late files, give --append, a new --id and --revision %d.".formatted(other)
            + " To replace %s in --out, give --revision %d."
                .formatted(request.has(APPEND) ? "this id's files" : "everything", nextRevision()));
  }

  private PermacodeException ofAnotherId(String id) throws IOException {
    return needsRevision(
        "%s holds revision %d of %s"
            .formatted(
                folder, revision.number(), id.isEmpty() ? "a run with no id" : "--id " + id));
  }

  private PermacodeException needsRevision(String cause) throws IOException {
    return PermacodeException.invalid(
        "%s. If these are more rows, give --append and a new --id. To replace what is there, give"
                .formatted(cause)
            + " --revision %d.".formatted(nextRevision()));
  }

  private long nextRevision() throws IOException {
    String id = request.has(APPEND) ? revision.idDigest() : "";
    return 1 + Math.max(revision.number(), highestRevision(folder, head, id));
  }

  /** Of the folder's floor, and of one id's manifests, or all if the digest is empty. */
  static long highestRevision(OutputFolder folder, OutputFolder.Head head, String idDigest)
      throws IOException {
    return folder.manifestNames(idDigest).stream()
        .mapToLong(ManifestName::revision)
        .reduce(head.state().floor(), Math::max);
  }

  static String describe(Collection<String> names) {
    List<String> all = names.stream().sorted().toList();
    int more = all.size() - NAMES_SHOWN;
    return more <= 0
        ? String.join(", ", all)
        : "%s and %,d more".formatted(String.join(", ", all.subList(0, NAMES_SHOWN)), more);
  }
}
