package dev.permacode.pipeline.folders.output;

import static dev.permacode.pipeline.folders.output.OutputRequest.Option.APPEND;

import dev.permacode.pipeline.dataset.Job;
import dev.permacode.pipeline.dataset.NamedMark;
import dev.permacode.pipeline.folders.input.Floors;
import dev.permacode.pipeline.folders.manifest.LogEntry;
import dev.permacode.pipeline.folders.manifest.Manifest;
import dev.permacode.pipeline.folders.manifest.ManifestName;
import dev.permacode.pipeline.folders.manifest.Note;
import dev.permacode.pipeline.folders.manifest.OutputFolder;
import dev.permacode.pipeline.folders.manifest.Revision;
import dev.permacode.store.Location;
import java.io.IOException;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
final class FolderChange {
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

  /** The bitmaps that become empty. A deletion could stall, and then hit a later run's bitmap. */
  final Set<String> vanished = new TreeSet<>();

  final List<String> drafts;
  final List<Note> endedNotes;
  final RevisionAdvice advice;
  final NameOwners names;

  private final OutputRequest request;
  private final ManifestRules rules;
  private final Revision revision;
  private final Destinations destinations;
  private final List<Note> notes;
  private final long startedMicros;

  /** The files of the manifests that go, whether or not the run writes them again. */
  private final Set<String> replacedFiles = new HashSet<>();

  /** The lost manifests that it makes good or replaces. */
  private final Set<String> mended = new HashSet<>();

  private final Set<String> deletedStrangers = new TreeSet<>();

  FolderChange(
      OutputRequest request,
      Destinations destinations,
      Destinations.Folder target,
      OutputFolder.Head head,
      Notes ownNotes,
      Floors floors,
      LogWriter writer)
      throws IOException {
    this.request = request;
    this.destinations = destinations;
    this.target = target;
    this.head = head;
    startedMicros = ownNotes.startedMicros;
    folder = target.folder();
    revision = request.revision();
    LogEntry.State state = head.state();
    advice = new RevisionAdvice(request, destinations.at("").folder(), folder, head);
    rules = new ManifestRules(request, destinations, target, state, advice, writer);
    names = new NameOwners(request, destinations, target, state);
    boolean isAtFloor = revision.number() == state.floor();
    boolean isOwner = isAtFloor && state.owner().equals(Optional.of(revision.id()));
    takes = !request.has(APPEND) && !isOwner;
    if (head.number() == 0 || !state.lostManifests().isEmpty()) {
      Adoption.checkNotNeeded(folder);
      if (target.below().isEmpty()) {
        // Though it is empty, it may have been forgotten.
        Adoption.checkNoneAbove(folder.location());
      }
    }
    if (!request.forgets() && (target.below().isEmpty() || !target.files().isEmpty())) {
      checkFloors(floors);
    }
    if (revision.number() < state.floor()) {
      throw advice.outranked(state.floor());
    } else if (takes && isAtFloor && state.owner().isPresent()) {
      throw advice.ofAnotherId(state.owner().get());
    }
    judgeManifests();
    replaced.values().forEach(manifest -> replacedFiles.addAll(manifest.files().keySet()));
    for (var lost : state.lostManifests().entrySet()) {
      judge(Objects.requireNonNull(ManifestName.parse(lost.getKey())), lost.getValue());
    }
    boolean leavesBitmaps =
        request.mayWriteBitmaps()
            && target.files().keySet().stream().allMatch(Destinations::keepsName);
    if (takes && !leavesBitmaps && !(replaced.isEmpty() && mended.isEmpty())) {
      // Other programs can't read a folder that has bitmaps beside its rows.
      replacedFiles.addAll(names.vanishedGroups());
    }
    checkNames();
    deleted.addAll(replacedFiles);
    deleted.removeAll(target.files().keySet());
    if (takes && revision.number() > 1 && !request.sumsUp()) {
      findStrangers();
    }
    if (request.forgets()) {
      Forgetting.checkDeleted(folder, deleted);
    }
    for (String name : deleted) {
      checkIsNoInput(name);
    }
    if (leavesBitmaps) {
      deleted.stream()
          .filter(Destinations::keepsName)
          .filter(replacedFiles::contains)
          .forEach(vanished::add);
      deleted.removeAll(vanished);
      vanished.removeAll(Published.absent(folder.location(), vanished));
    }
    // Drafts come first, since a run has a note before it has any draft.
    drafts = folder.drafts();
    notes = folder.notes();
    endedNotes = ownNotes.endedAmong(notes, target.depth(), request.has(APPEND));
    for (Note note : endedNotes) {
      if (request.sumsUp() && !note.command().equals(request.command())) {
        rules.needOverwrite("%s is kept for %s".formatted(folder, note.describe()));
      } else if (note.depth() == 0 && emptiesAnHour(floors)) {
        rules.needOverwrite(
            "%s is kept for %s, and this has no file for that folder (if its files have come since, run this again)"
                .formatted(folder, note.describe()));
      }
    }
  }

  private boolean emptiesAnHour(Floors floors) throws IOException {
    return request.restatesAll()
        && !target.below().isEmpty()
        && !destinations.reaches(target.below())
        && floors.closing(folder.location(), head.state()).isEmpty();
  }

  /** The notes of earlier tries of this revision, which this run will delete. */
  Stream<Note> retriedNotes() {
    return endedNotes.stream().filter(note -> note.revision() == revision.number());
  }

  /** Those that name the files of the run whose manifest it replaces, while that has more to do. */
  Stream<Note> notesOfEarlier() {
    String run = earlier == null ? "" : earlier.revised().run();
    return notes.stream().filter(note -> note.run().equals(run) && note.files() > 0);
  }

  /** Of the runs of its command, id and revision that have this folder as their DIR. */
  List<Note> listingsOfOwnRuns() {
    Note like = Note.first(request.command(), revision, 0, "", 0);
    return notes.stream()
        .filter(
            note ->
                note.serial() == Note.LISTED
                    && note.isLike(like)
                    && note.command().equals(like.command()))
        .toList();
  }

  /** Of its id and revision, which it does not end. */
  Stream<Note> notesOfOtherParts() {
    return notes.stream()
        .filter(
            note ->
                note.revision() == revision.number() && note.idDigest().equals(revision.idDigest()))
        .filter(note -> note.part() != request.part().index() && !endedNotes.contains(note));
  }

  private void checkFloors(Floors floors) throws IOException {
    Optional<Floors.Above> closed = floors.closing(folder.location(), head.state());
    if (closed.isPresent()) {
      throw advice.closed(closed.get());
    } else if (request.sumsUp()) {
      return;
    }
    for (Floors.Above above : floors.above(folder.location())) {
      if (Math.max(revision.number(), head.state().floor()) < above.state().floor()) {
        throw advice.belowFloorOf(above);
      }
    }
  }

  private void judgeManifests() throws IOException {
    // An entry that has lost its drafts may not have deleted what it replaced.
    boolean resumes = !request.has(APPEND) && !head.state().lostManifests().isEmpty();
    List<ManifestName> found = folder.manifestNames(takes || resumes ? "" : revision.idDigest());
    for (ManifestName name : found) {
      if (takes || isOwn(name) || name.revision() < revision.number()) {
        judge(name);
      }
    }
    if (!takes && found.isEmpty() && revision.number() > 1 && Manifest.looksRandom(revision.id())) {
      replaceAdopted();
    }
    if (destinations.listing() != 0 && target.below().isEmpty()) {
      checkListing(found);
    }
  }

  private boolean isOwn(ManifestName name) {
    return name.idDigest().equals(revision.idDigest());
  }

  /** The first releases did not record whether such an id was given, so it was adopted as none. */
  private void replaceAdopted() throws IOException {
    for (ManifestName name : folder.manifestNames("")) {
      Manifest manifest = name.revision() < revision.number() ? folder.read(name) : null;
      if (manifest != null && manifest.job().id().equals(revision.id())) {
        replaced.put(name, manifest);
      }
    }
  }

  /** Readers refuse parts that have shared out different files. */
  private void checkListing(List<ManifestName> found) throws IOException {
    Optional<ManifestName> part =
        found.stream()
            .filter(name -> isOwn(name) && name.revision() == revision.number())
            .findFirst();
    if (request.part().count() > 1 && part.isPresent()) {
      Manifest other = folder.read(part.get());
      if (other.listing() != destinations.listing()) {
        throw advice.needsRevision(
            "%s holds %s, which shared out other files".formatted(folder, other.job()));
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
      throw advice.outranked(name.revision());
    } else if (name.revision() < revision.number()) {
      Manifest manifest = folder.read(name);
      rules.checkMayReplace(manifest);
      replaced.put(name, manifest);
    } else if (!name.idDigest().equals(revision.idDigest())) {
      throw advice.ofAnotherId(folder.read(name).revised().revision().id());
    } else if (name.part().count() != request.part().count()
        || name.part().equals(request.part())) {
      Manifest manifest = folder.read(name);
      rules.checkOnlyAddsTo(manifest);
      replaced.put(name, manifest);
      earlier = manifest;
    }
  }

  /** The same rule, by all that the log still tells. */
  private void judge(ManifestName name, LogEntry.Lost lost) throws IOException {
    boolean isLower = name.revision() < revision.number();
    if (!isOwn(name) && !takes && (request.has(APPEND) || !isLower)) {
      return;
    } else if (name.revision() > revision.number()) {
      throw advice.outranked(name.revision());
    } else if (!isLower) {
      if (isOwn(name)
          && name.part().count() == request.part().count()
          && !name.part().equals(request.part())) {
        return;
      }
      Set<String> lacking = new TreeSet<>(lost.files());
      lacking.removeAll(target.files().keySet());
      folder.retiredAmong(lacking).forEach(lacking::remove);
      if (!isOwn(name) || !lacking.isEmpty()) {
        throw advice.needsRevision(
            "%s is kept for another run, which has no manifest yet for %s"
                .formatted(folder, lost.files().isEmpty() ? "its files" : describe(lost.files())));
      }
    }
    mended.add(name.toString());
    replacedFiles.addAll(lost.files());
  }

  /** Those of the run's names that files have. It asks afresh, and refuses another's. */
  Set<String> takenNames() throws IOException {
    return names.checkFree(replacedFiles);
  }

  private void checkNames() throws IOException {
    var _ = takenNames();
    if (request.sumsUp()) {
      if (!destinations.retiredAmong(target.files().keySet()).isEmpty()) {
        throw Refusal.overtaken(folder);
      }
      return;
    } else if (!takes) {
      names.checkNoNamesake(replacedFiles);
    }
    Set<String> added = new TreeSet<>(target.files().keySet());
    // A new revision can give a bitmap no new name.
    added.removeIf(
        name -> Destinations.keepsName(name) && (earlier == null || replacedFiles.contains(name)));
    String ofRevision = ManifestName.retirementOf(revision.idDigest(), revision.number());
    added.add(ofRevision);
    List<String> retired = folder.retiredAmong(added);
    if (retired.contains(ofRevision)) {
      throw Refusal.withNoGap(
          "This id's files in %s were forgotten. To bring them back, give --revision %d."
              .formatted(folder, advice.nextRevision()));
    } else if (!retired.isEmpty()) {
      throw Refusal.of(
          "%s was forgotten or restated, and its name is not used again. Leave out its input,"
                  .formatted(folder.location().resolve(retired.getFirst()))
              + " give that another name, or bring it back with --revision %d."
                  .formatted(advice.nextRevision()));
    }
  }

  /** Other programs would read them beside the files that are to replace them. */
  private void findStrangers() throws IOException {
    deletedStrangers.addAll(names.strangersBeside(replacedFiles));
    if (!deletedStrangers.isEmpty()) {
      rules.needOverwrite(
          "This would remove %s from %s, which no manifest lists"
              .formatted(describe(deletedStrangers), folder));
    }
    deleted.addAll(deletedStrangers);
  }

  private void checkIsNoInput(String name) throws IOException {
    Location file = folder.location().resolve(name);
    if (destinations.isInput(file)) {
      throw Refusal.withNoGap(file + " is an input, and would be removed. Choose another --out.");
    }
  }

  /** The folders below this one that the replaced manifests' runs have visited. */
  Stream<String> visitedFolders() {
    return replaced.values().stream().flatMap(manifest -> manifest.revised().folders().stream());
  }

  /** The entry that makes the change, with these drafts. */
  LogEntry entry(
      String run,
      Manifest manifest,
      Map<String, String> files,
      Map<String, String> manifests,
      Map<String, String> checksums) {
    Set<String> delete = new LinkedHashSet<>(deleted);
    replaced.forEach(
        (name, each) -> delete.addAll(List.of(name.toString(), each.job().invalidRowsName())));
    delete.removeAll(files.keySet());
    delete.removeAll(manifests.keySet());
    if (files.isEmpty()) {
      // The files of an earlier run stay, and so does their list.
      delete.remove(manifest.job().invalidRowsName());
    }
    if (request.command().equals(Forgetting.COMMAND)) {
      delete.add(Forgetting.SIGN);
    }
    Set<String> living = new HashSet<>(Notes.runsOf(notes));
    living.removeAll(Notes.runsOf(endedNotes));
    living.add(run);
    LogEntry.State state = head.state().excusing(partsThatLeave()).withoutLost(mended);
    if (takes) {
      state =
          state
              .raisedTo(revision.number(), Optional.of(revision.id()))
              .withNoMarks()
              .startedAt(startedMicros);
    }
    for (NamedMark origin : manifest.origins()) {
      state = state.having(origin);
    }
    return new LogEntry(
        run,
        state,
        // A later run could take such a name, and then lose it to a deletion that had stalled.
        List.copyOf(takes && !destinations.retiresNames() ? deletedStrangers : deleted),
        drafts.stream().filter(draft -> !living.contains(OutputFolder.runOf(draft))).toList(),
        List.copyOf(delete),
        files,
        new TreeMap<>(manifests),
        Optional.of(new TreeMap<>(checksums)),
        Optional.empty());
  }

  /**
   * Of loads whose other parts may stay, and have readers miss these: in other folders, or here if
   * a backfill's part has no file for this one.
   */
  private List<String> partsThatLeave() {
    return replaced.values().stream()
        .filter(manifest -> !manifest.equals(earlier) || !target.below().isEmpty())
        .filter(manifest -> manifest.revised().below().isEmpty())
        .map(Manifest::job)
        .collect(Collectors.groupingBy(Job::wholeKey))
        .values()
        .stream()
        .filter(parts -> parts.size() < parts.getFirst().parts())
        .flatMap(parts -> parts.stream().map(job -> job.partKey(job.part())))
        .toList();
  }

  /** Of the folder's floor, and of one id's manifests, or all if the digest is empty. */
  static long highestRevision(OutputFolder folder, OutputFolder.Head head, String idDigest)
      throws IOException {
    Stream<ManifestName> lost =
        head.state().lostManifests().keySet().stream()
            .filter(name -> name.contains(idDigest))
            .map(name -> Objects.requireNonNull(ManifestName.parse(name)));
    return Stream.concat(folder.manifestNames(idDigest).stream(), lost)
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
