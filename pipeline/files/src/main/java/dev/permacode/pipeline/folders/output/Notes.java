package dev.permacode.pipeline.folders.output;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import dev.permacode.pipeline.dataset.InputFile;
import dev.permacode.pipeline.dataset.Job;
import dev.permacode.pipeline.folders.manifest.Note;
import dev.permacode.pipeline.folders.manifest.OutputFolder;
import dev.permacode.store.Audience;
import dev.permacode.store.Location;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** One run's notes, which keep readers out of its folders until it, or its retry, has finished. */
final class Notes {
  private record Placed(OutputFolder folder, Note note) {}

  private final OutputFolder top;
  private final Note first;
  private final Queue<Placed> written = new ConcurrentLinkedQueue<>();

  /** Those that the store has not acknowledged, and that may yet land. The run acts on none. */
  private final Set<Placed> unconfirmed = ConcurrentHashMap.newKeySet();

  private final AtomicInteger serials = new AtomicInteger(Note.FIRST);

  private final int parts;

  /** Of a run that sums up, or else 0. */
  final long startedMicros;

  /** The runs that were in DIR before this one. A later run may have more files. */
  private final Set<String> earlierRuns;

  private final Map<Note, Optional<Note.Work>> works = new ConcurrentHashMap<>();

  private Note.@Nullable Work listing;

  /** Writes the first one, whose text has the run's PATHs. */
  Notes(OutputFolder top, Note first, Note.Work work, List<Note> found) throws IOException {
    this.top = top;
    this.first = first;
    parts = work.parts();
    startedMicros = work.startedMicros();
    earlierRuns = runsOf(found);
    top.make(Audience.EVERYONE);
    written.add(new Placed(top, first));
    top.write(first, work, Audience.EVERYONE);
  }

  static Set<String> runsOf(List<Note> notes) {
    return notes.stream().map(Note::run).collect(toSet());
  }

  int madeFolders() {
    return first.madeFolders();
  }

  /** A run that finishes deletes only the notes that it has seen, so this one outlasts that. */
  void writeFresh(OutputFolder folder, int depth, Audience audience) throws IOException {
    write(folder, first.at(depth, serials.incrementAndGet()), audience);
  }

  /** Lets a run with any PATHs stand in for this one, which has no input. */
  void waivePaths() throws IOException {
    writeWork(first.at(0, Note.GIVEN), naming(List.of()), Audience.EVERYONE);
  }

  /** From here on, only a run with all of these inputs can stand in for this one. */
  void writeListed(List<InputFile> files) throws IOException {
    listing =
        new Note.Work(
            parts,
            startedMicros,
            files.stream().map(file -> Job.digestOf(file.name())).toList(),
            Optional.of(files.stream().map(Notes::inputOf).toList()));
    writeWork(first.at(0, Note.LISTED), listing, Audience.EVERYONE);
  }

  static Note.Input inputOf(InputFile file) {
    return new Note.Input(Job.digestOf(file.real()), file.source().sizeBytes());
  }

  /** Readers heed no note that is below their folder's floor. */
  void writeAtFloor(long floor) throws IOException {
    write(top, first.atRevision(floor), Audience.EVERYONE);
  }

  void writeReplay() throws IOException {
    write(top, first.at(0, Note.REPLAY), Audience.EVERYONE);
  }

  /** Unlike digests, names tell a retry which of the files' partitions have been restated since. */
  void writeNames(List<String> names, Audience audience) throws IOException {
    writeWork(first.at(0, serials.incrementAndGet(), names.size()), naming(names), audience);
  }

  private Note.Work naming(List<String> names) {
    return new Note.Work(parts, startedMicros, names, Optional.empty());
  }

  private void writeWork(Note note, Note.Work work, Audience audience) throws IOException {
    place(new Placed(top, note), _ -> top.write(note, work, audience));
  }

  private void place(Placed note, LogWriter.Step<Placed> write) throws IOException {
    written.add(note);
    unconfirmed.add(note);
    write.run(note);
    unconfirmed.remove(note);
  }

  /**
   * For a run that was refused. Leaves only a note that stops readers until its id has been run at
   * that revision, and returns its file.
   */
  Location leaveGap(long revision, Refusal.Awaited awaited, LogWriter writer) throws IOException {
    Note gap = first.atRevision(revision);
    if (listing != null && awaited == Refusal.Awaited.THE_SAME_INPUTS) {
      top.write(gap.at(0, Note.LISTED), listing, Audience.EVERYONE);
      written.remove(new Placed(top, gap.at(0, Note.LISTED)));
    } else if (awaited == Refusal.Awaited.ANY_RETRY) {
      top.write(gap.at(0, Note.GIVEN), naming(List.of()), Audience.EVERYONE);
    }
    top.write(gap);
    top.write(gap.at(0, Note.FAILED));
    written.remove(new Placed(top, gap));
    for (Placed each : written) {
      each.folder.recordEnded(each.note);
    }
    var _ = withdraw(writer);
    writer.flush(top, OutputFolder::flushNotes);
    return top.fileOf(gap);
  }

  private void write(OutputFolder folder, Note note, Audience audience) throws IOException {
    folder.make(audience);
    place(new Placed(folder, note), _ -> folder.write(note));
  }

  Optional<Note.Work> workOf(Note inTop) throws IOException {
    Optional<Note.Work> work = works.get(inTop);
    if (work == null) {
      work = Optional.ofNullable(top.workOf(inTop));
      works.put(inTop, work);
    }
    return work;
  }

  /** Whether that run, which has published, is known to have begun after this one. */
  boolean isLater(String run) throws IOException {
    List<Note> now = top.notes();
    return !earlierRuns.contains(run) && (runsOf(now).contains(run) || !now.contains(first));
  }

  /** Of the notes in a folder, those whose runs this one makes good by finishing. */
  List<Note> endedAmong(List<Note> found, int depth, boolean appends) throws IOException {
    List<Note> tries =
        found.stream()
            .filter(note -> note.revision() == first.revision() && note.depth() == depth)
            .filter(note -> note.idDigest().equals(first.idDigest()))
            .filter(note -> !note.run().equals(first.run()))
            .toList();
    List<Note> inTop = depth == 0 || tries.isEmpty() ? found : top.notes();
    Map<String, List<Note>> byRun = inTop.stream().collect(groupingBy(Note::run));
    List<Note> ended = new ArrayList<>();
    for (Note note : tries) {
      List<Note> ofRun = byRun.get(note.run());
      // With none in DIR, it was made good while it still lived.
      if (ofRun == null || (earlierRuns.contains(note.run()) && !isAnotherPart(ofRun))) {
        ended.add(note);
      }
    }
    found.stream()
        .filter(note -> note.revision() < first.revision())
        .filter(note -> !appends || note.idDigest().equals(first.idDigest()))
        .forEach(ended::add);
    return ended;
  }

  /** Of as many parts. With another number of them, no part has the work of any one before. */
  private boolean isAnotherPart(List<Note> ofRun) throws IOException {
    int part = ofRun.getFirst().part();
    if (part == first.part() || part >= parts) {
      return false;
    }
    // Up to 0.6.0, the first note of a run that had no parts was empty.
    for (int serial : List.of(Note.FIRST, Note.LISTED)) {
      Note note = ofRun.getFirst().at(0, serial);
      Optional<Note.Work> work = ofRun.contains(note) ? workOf(note) : Optional.empty();
      if (work.isPresent()) {
        return work.get().parts() == parts;
      }
    }
    return workOf(ofRun.getFirst()).map(work -> work.parts() == parts).orElse(true);
  }

  /** Deletes them, DIR's last. Returns the folders that they were in. */
  Set<OutputFolder> withdraw(LogWriter writer) throws IOException {
    Set<OutputFolder> folders = new LinkedHashSet<>();
    for (List<Placed> together :
        written.stream().collect(groupingBy(this::turnToGo, TreeMap::new, toList())).values()) {
      writer.forEach(together, each -> each.folder.fileOf(each.note).delete());
    }
    written.forEach(each -> folders.add(each.folder));
    written.clear();
    return folders;
  }

  private int turnToGo(Placed each) {
    return !each.folder.equals(top) ? 0 : each.note.serial() == Note.REPLAY ? 2 : 1;
  }

  boolean areWithdrawn() {
    return written.isEmpty();
  }

  /** Says that the run has given up, unless it has withdrawn its notes. */
  void markFailed() throws IOException {
    Map<OutputFolder, Note> latest = new LinkedHashMap<>();
    written.forEach(each -> latest.put(each.folder, each.note));
    for (var note : latest.entrySet()) {
      Note failed = first.at(note.getValue().depth(), Note.FAILED);
      written.add(new Placed(note.getKey(), failed));
      note.getKey().write(failed);
    }
    // A retry can't end a note that it doesn't see.
    for (Placed late : unconfirmed) {
      late.folder.recordEnded(late.note);
    }
  }
}
