package dev.permacode.pipeline.folders.output;

import static dev.permacode.pipeline.folders.output.OutputRequest.Option.OVERWRITE;

import dev.permacode.client.Mark;
import dev.permacode.core.PermacodeException;
import dev.permacode.formats.SpareCores;
import dev.permacode.pipeline.dataset.Audiences;
import dev.permacode.pipeline.dataset.Draft;
import dev.permacode.pipeline.dataset.EarlyDrafts;
import dev.permacode.pipeline.dataset.NamedMark;
import dev.permacode.pipeline.dataset.Output;
import dev.permacode.pipeline.dataset.OutputPlan;
import dev.permacode.pipeline.folders.input.Floors;
import dev.permacode.pipeline.folders.manifest.LogEntry;
import dev.permacode.pipeline.folders.manifest.Manifest;
import dev.permacode.pipeline.folders.manifest.ManifestName;
import dev.permacode.pipeline.folders.manifest.Note;
import dev.permacode.pipeline.folders.manifest.OutputFolder;
import dev.permacode.pipeline.folders.manifest.VanishedGroups;
import dev.permacode.pipeline.support.Parallel;
import dev.permacode.store.Audience;
import dev.permacode.store.Location;
import dev.permacode.store.ManyFiles;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One run's files in a folder that others may be writing to. It takes no lock, and never needs to
 * know whether another run is alive.
 *
 * <ol>
 *   <li>It <em>surveys</em>: it judges DIR and each other folder that it concerns, and then leaves
 *       a fresh note in all.
 *   <li>It writes its files as drafts, which changes nothing.
 *   <li>It appends an entry to each folder's log, DIR's first. Where another run has come first, it
 *       surveys again.
 *   <li>It deletes the notes of the runs that it has made good, records that it has finished, and
 *       deletes its own.
 * </ol>
 */
final class FolderOutput implements Output {
  private final FolderOutlet outlet;
  private final OutputRequest request;
  private final LogWriter writer;
  private final Notes notes;
  private final OutputPlan plan;
  private final Drafting drafting;
  private final Audience audience;
  private final Destinations destinations;
  private final Copies copies;
  private final boolean writesJson;

  /** By the folders' names below DIR. */
  private final Map<String, FolderChange> changes = new ConcurrentSkipListMap<>();

  private Set<String> passedOver = Set.of();
  private boolean hasSurveyed;
  private Floors floors = new Floors();
  private Location.@Nullable Contents invalidRows;
  private @Nullable String invalidRowsDraft;
  private List<Draft.Written> drafts = List.of();
  private @Nullable EarlyDrafts early;
  private @Nullable Mark mark;
  private List<NamedMark> also = List.of();

  FolderOutput(FolderOutlet outlet, OutputPlan plan, SpareCores cores) throws IOException {
    this.outlet = outlet;
    this.plan = plan;
    request = outlet.request;
    writer = outlet.writer;
    notes = outlet.notes;
    Audiences audiences = new Audiences(plan);
    audience = audiences.ofAll();
    if (request.sumsUp()) {
      // Its files' names depend on those that the last entry retires.
      var _ = writer.settle(outlet.top);
    }
    destinations = new Destinations(outlet.top.location(), request, plan, audiences.inputs());
    drafting = new Drafting(plan, destinations, audiences, writer, outlet.scheduler, cores);
    copies = new Copies(request, destinations, writer);
    writesJson = plan.namesOfJob().anyMatch(ManifestName::isJsonData);
    destinations.checkWritable();
    outlet.restrictTo(audience);
    survey();
  }

  private void survey() throws IOException {
    changes.clear();
    floors = new Floors();
    FolderChange top = judge("");
    if (request.addsRows()) {
      StandIn standIn = new StandIn(outlet, plan);
      standIn.check(top);
      if (plan.sharedOut() == null && request.part().count() > 1 && !hasSurveyed) {
        standIn.checkSharesNoName(top);
      }
    }
    Reach reach = new Reach(request, destinations, top, writer);
    passedOver = reach.passedOver;
    writer.forEach(reach.changed, this::judge);
    writer.forEach(changesBelowTop(), this::leaveNote);
    // Until this one is there, DIR's first note speaks for the folders below.
    leaveNote(top);
    if (!request.sumsUp()) {
      // At each survey, since whoever came first may delete the earlier such note.
      notes.writeNames(plan.namesOfJob().toList(), audience);
      writer.flush(outlet.top, OutputFolder::flushNotes);
    }
    hasSurveyed = true;
  }

  /** An hour that has begun since the survey may have read DIR's floor before it rose. */
  private void surveyNewFolders() throws IOException {
    Set<String> found = Destinations.outputFoldersBelow(outlet.top.location());
    found.removeAll(changes.keySet());
    for (String below : found) {
      if (Reach.holdsLowerRevision(destinations.at(below).folder(), request)) {
        leaveNote(judge(below));
      }
    }
  }

  private FolderChange judge(String below) throws IOException {
    Destinations.Folder target = destinations.at(below);
    FolderChange change =
        writer.look(
            target.folder(),
            head -> {
              FolderChange found =
                  new FolderChange(request, destinations, target, head, notes, floors, writer);
              copies.check(found);
              if (hasLostDrafts(found) && !isWrittenAlready(found)) {
                throw Refusal.overtaken(found.folder);
              }
              return found;
            });
    changes.put(below, change);
    return change;
  }

  private List<FolderChange> changesBelowTop() {
    return changes.values().stream().filter(each -> !each.target.below().isEmpty()).toList();
  }

  private void leaveNote(FolderChange change) throws IOException {
    notes.writeFresh(change.folder, change.target.depth(), audience);
    writer.flush(change.folder, OutputFolder::flushNotes);
  }

  /** A run that ends this one discards its drafts. It can only have done so before the survey. */
  private boolean hasLostDrafts(FolderChange change) {
    return !drafts.isEmpty() && !Set.copyOf(change.drafts).containsAll(draftsFor(change).values());
  }

  /** Whether an earlier run, or one beside this, has made all of its files of the same inputs. */
  private boolean isWrittenAlready(FolderChange change) {
    return change.earlier != null
        && change.earlier.files().keySet().equals(change.target.files().keySet());
  }

  @Override
  public boolean isReplay() {
    return changes.values().stream().allMatch(this::isWrittenAlready);
  }

  @Override
  public Map<Mark, String> heldMarks(String dictionary, String identity) {
    Map<Mark, String> marks = new LinkedHashMap<>();
    for (FolderChange change : changes.values()) {
      if (!(change.takes && request.has(OVERWRITE))) {
        change
            .head
            .state()
            .marksOf(dictionary, identity)
            .forEach(held -> marks.putIfAbsent(held, change.folder.toString()));
      }
    }
    return marks;
  }

  @Override
  public String listInvalid(Location.Contents rows) {
    invalidRows = rows;
    return outlet.top.location().resolve(destinations.job().invalidRowsName()).toString();
  }

  @Override
  public void begin(Contents contents) {
    early = new EarlyDrafts(marks -> drafting.writeAll(marks, contents, true));
  }

  private void dropEarlyDrafts() {
    if (early != null) {
      early.close();
      early = null;
    }
  }

  @Override
  public <R> R commit(Parallel.Pending<R> commit) throws IOException, InterruptedException {
    // Reading takes long, and a commit can't be undone.
    outlet.refusing(
        () -> {
          for (FolderChange change : List.copyOf(changes.values())) {
            if (isStale(change)) {
              // The other run may have discarded them.
              dropEarlyDrafts();
              survey();
              break;
            }
          }
          return this;
        });
    try {
      return commit.get();
    } catch (PermacodeException e) {
      e.rethrowUnless(PermacodeException.Kind.MISSING);
      // No retry can pass. But an id that is used up elsewhere leaves this folder an hour short.
      if (Objects.requireNonNull(changes.get("")).earlier != null) {
        outlet.withdraw();
      }
      throw new PermacodeException(
          e.kind(),
          e.getMessage()
              + " If they restate that load, or add to it in its own folder, give --revision %d."
                  .formatted(request.revision().number() + 1),
          e);
    }
  }

  private static boolean isStale(FolderChange change) throws IOException {
    return !change.folder.isAt(change.head);
  }

  @Override
  public void write(@Nullable Mark codes, List<NamedMark> others, Contents contents)
      throws InterruptedException {
    List<String> marks = Draft.marksOf(codes, others);
    try {
      publish(
          codes,
          others,
          early == null ? drafting.writeAll(() -> marks, contents, false) : early.finish(marks));
    } catch (IOException e) {
      throw outlet.unwritable(e);
    }
  }

  @Override
  public Draft newDraft(int file, List<NamedMark> origins) {
    return drafting.newDraft(file);
  }

  @Override
  public void publish(@Nullable Mark codes, List<NamedMark> others, List<Draft.Written> written) {
    mark = codes;
    also = others;
    try {
      if (invalidRows != null) {
        String name = destinations.job().invalidRowsName();
        invalidRowsDraft = writer.draft(outlet.top, name, audience, invalidRows);
      }
      Set<FolderChange> beforeDrafts = Set.copyOf(changes.values());
      drafts = written;
      publish("", beforeDrafts);
      if (request.restatesAll()) {
        surveyNewFolders();
      }
      writer.forEach(changesBelowTop(), change -> publish(change.target.below(), beforeDrafts));
      finish();
    } catch (IOException e) {
      throw outlet.unwritable(e);
    }
  }

  private Manifest.Entry entryOf(int index) {
    OutputPlan.File file = plan.files().get(index);
    Draft.Written draft = drafts.get(index);
    Map<String, NamedMark> columns = new TreeMap<>(file.keptCodes());
    List<String> added = file.added().codes();
    for (int i = 0; i < added.size(); i++) {
      columns.put(
          added.get(i),
          i == 0
              ? new NamedMark(plan.job().dictionary(), Objects.requireNonNull(mark))
              : also.get(i - 1));
    }
    Manifest.Content content =
        new Manifest.Content(
            draft.checksum(),
            draft.rows(),
            plan.fingerprintOf(index)
                .map(input -> Manifest.Input.of(input, draft.inputFingerprint())));
    return new Manifest.Entry(draft.bytes(), Map.copyOf(columns), content);
  }

  /** By their files' names. */
  private Map<String, String> draftsFor(FolderChange change) {
    Map<String, String> names = new TreeMap<>();
    change.target.files().forEach((name, index) -> names.put(name, drafts.get(index).name()));
    if (invalidRowsDraft != null && change.target.below().isEmpty()) {
      names.put(destinations.job().invalidRowsName(), invalidRowsDraft);
    }
    return names;
  }

  /** DIR's entry settles which folders follow. Each of those is then on its own. */
  private void publish(String below, Set<FolderChange> beforeDrafts) throws IOException {
    for (int losses = 0; ; losses++) {
      long startNanos = outlet.scheduler.nanoTime();
      if (losses > 0 && below.isEmpty()) {
        survey();
      } else if (losses > 0) {
        leaveNote(judge(below));
      }
      FolderChange change = Objects.requireNonNull(changes.get(below));
      if (!isStale(change) && append(change, keepsEarlierFiles(change, beforeDrafts))) {
        return;
      }
      new Turn(outlet.scheduler, change.folder, request)
          .await(losses, outlet.scheduler.since(startNanos));
    }
  }

  private boolean keepsEarlierFiles(FolderChange change, Set<FolderChange> beforeDrafts)
      throws IOException {
    Manifest earlier = change.earlier;
    // Readers take parts together by their load's id, and each try without an --id has its own.
    boolean isOvertaken =
        earlier != null
            && request.part().count() > 1
            && change.target.below().isEmpty()
            && !earlier.job().id().equals(destinations.job().id())
            && notes.isLater(earlier.revised().run());
    if (isOvertaken && !isWrittenAlready(change)) {
      throw Refusal.overtaken(change.folder);
    }
    return isOvertaken || (!beforeDrafts.contains(change) && hasLostDrafts(change));
  }

  private boolean append(FolderChange change, boolean keepsEarlierFiles) throws IOException {
    String below = change.target.below();
    Set<String> folders = new TreeSet<>(below.isEmpty() ? changes.keySet() : Set.of());
    if (below.isEmpty()) {
      folders.addAll(passedOver);
    } else {
      // It may be another run's DIR too.
      change.visitedFolders().forEach(folders::add);
    }
    folders.remove("");
    Manifest.Revised place = new Manifest.Revised(request.revision(), writer.run, below, folders);
    Map<Integer, Manifest.Entry> entries =
        ManyFiles.ask(change.target.files().values(), this::entryOf);
    SortedMap<String, Manifest.Entry> files = new TreeMap<>();
    change.target.files().forEach((name, index) -> files.put(name, entries.get(index)));
    Manifest manifest =
        keepsEarlierFiles
            ? Objects.requireNonNull(change.earlier).with(place, change.earlier.files())
            : new Manifest(destinations.job(), place, mark, also, plan.listing(), files);
    ManifestName name = manifest.name(writesJson);
    copies.index(change, name);
    byte[] text = manifest.text(writesJson);
    String draft = writer.draft(change.folder, name.toString(), audience, out -> out.write(text));
    Map<String, String> fileDrafts = new ConcurrentSkipListMap<>();
    Map<String, String> emptyChecksums = new ConcurrentHashMap<>();
    if (!keepsEarlierFiles) {
      fileDrafts.putAll(draftsFor(change));
      writer.forEach(
          change.vanished,
          group -> {
            byte[] empty = VanishedGroups.emptyBitmap(group);
            fileDrafts.put(
                group, writer.draft(change.folder, group, audience, out -> out.write(empty)));
            emptyChecksums.put(group, Published.checksumOf(empty));
          });
    }
    // Not sooner, so that the disk works while the manifest is made.
    writer.flushDrafts();
    Map<String, String> checksums = Published.checksumsIn(manifest);
    try {
      // Another program may have saved a file since the survey.
      checksums.keySet().retainAll(change.takenNames());
      if (keepsEarlierFiles && !Published.lacking(change.folder, manifest).isEmpty()) {
        throw Refusal.overtaken(change.folder);
      }
    } catch (IOException | PermacodeException e) {
      if (isStale(change)) {
        return false;
      }
      throw e;
    }
    checksums.putAll(emptyChecksums);
    if (change.replaced.containsKey(name)) {
      checksums.put(name.toString(), Published.checksumOf(text));
    }
    LogEntry entry =
        change.entry(
            writer.run,
            manifest,
            new TreeMap<>(fileDrafts),
            Map.of(name.toString(), draft),
            checksums);
    outlet.entries.incrementAndGet();
    if (!writer.append(change.folder, change.head, entry, audience)) {
      outlet.entries.decrementAndGet();
      return false;
    }
    if (!Published.has(change.folder, name.toString(), text)) {
      new DisplacedManifest(change.folder, name, manifest, writer)
          .check(new OutputFolder.Head(change.head.number() + 1, entry));
    }
    return true;
  }

  private void finish() throws IOException {
    writer.discardLooseDrafts();
    Set<Location> above = new LinkedHashSet<>();
    for (FolderChange change : changes.values()) {
      Stream.iterate(change.folder.location().real().parent(), Objects::nonNull, Location::parent)
          .forEach(above::add);
    }
    writer.forEach(above, folder -> writer.flush(folder, FolderOutput::flushIfOwn));
    writer.forEach(changesBelowTop(), new StandIn(outlet, plan)::relieveRunsOf);
    // DIR's go last, since a retry finds the others by them.
    writer.forEach(changesBelowTop(), FolderOutput::deleteEndedNotes);
    deleteEndedNotes(Objects.requireNonNull(changes.get("")));
    outlet.top.recordFinished(writer.run);
    writer.forEach(
        notes.withdraw(writer), folder -> writer.flush(folder, OutputFolder::flushNotes));
  }

  private static void deleteEndedNotes(FolderChange change) throws IOException {
    // Until the others have gone, a replay's note tells readers not to wait for them.
    for (Note ended :
        change.endedNotes.stream()
            .sorted(Comparator.comparing(note -> note.serial() == Note.REPLAY))
            .toList()) {
      change.folder.recordEnded(ended);
      change.folder.fileOf(ended).delete();
    }
  }

  /** The folder below it may be new, and the run that made that may have flushed nothing. */
  static void flushIfOwn(Location folder) throws IOException {
    try {
      folder.resolve(OutputFolder.RECORDS).checkWritable();
      folder.flush();
    } catch (AccessDeniedException notThisUsers) {
      // Such as a root that is mounted to be read only, and can't be flushed.
    }
  }

  @Override
  public void close() throws IOException {
    dropEarlyDrafts();
    outlet.despiteInterrupt(LogWriter::discardLooseDrafts, writer);
  }
}
