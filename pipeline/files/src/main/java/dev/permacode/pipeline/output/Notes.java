package dev.permacode.pipeline.output;

import static java.util.stream.Collectors.toSet;

import dev.permacode.pipeline.manifest.Note;
import dev.permacode.pipeline.manifest.OutputFolder;
import dev.permacode.store.Audience;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;

/** One run's notes, which keep readers out of its folders until it, or its retry, has finished. */
final class Notes {
  private record Placed(OutputFolder folder, Note note) {}

  private final OutputFolder top;
  private final Note first;
  private final Queue<Placed> written = new ConcurrentLinkedQueue<>();
  private final AtomicInteger serials = new AtomicInteger(Note.FIRST);

  /**
   * The runs that were in each folder at this one's first look. A later run may have more files.
   */
  private final Map<OutputFolder, Set<String>> earlierRuns = new ConcurrentHashMap<>();

  /** Writes the first one. */
  Notes(OutputFolder top, Note first, List<Note> found) throws IOException {
    this.top = top;
    this.first = first;
    earlierRuns.put(top, runsOf(found));
    write(top, first, Audience.EVERYONE);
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

  /** From here on, a retry that has fewer files can't stand in for this run. */
  void writeCommitting(int files, Audience audience) throws IOException {
    write(top, first.at(0, serials.incrementAndGet(), files), audience);
  }

  private void write(OutputFolder folder, Note note, Audience audience) throws IOException {
    folder.make(audience);
    written.add(new Placed(folder, note));
    folder.write(note);
  }

  /** Of the notes in a folder, those whose runs this one makes good by finishing. */
  List<Note> endedAmong(List<Note> found, OutputFolder folder, int depth, boolean appends) {
    Set<String> earlier = earlierRuns.computeIfAbsent(folder, _ -> runsOf(found));
    Note own = first.at(depth, Note.FIRST);
    return found.stream()
        .filter(
            note ->
                note.revision() < own.revision()
                    ? !appends || note.idDigest().equals(own.idDigest())
                    : note.isLike(own)
                        && !note.run().equals(own.run())
                        && earlier.contains(note.run()))
        .toList();
  }

  /** Deletes them, DIR's last. Returns the folders that they were in. */
  Set<OutputFolder> withdraw(LogWriter writer) throws IOException {
    Set<OutputFolder> folders = new LinkedHashSet<>();
    for (boolean inTop : List.of(false, true)) {
      writer.forEach(
          written.stream().filter(each -> each.folder.equals(top) == inTop).toList(),
          each -> each.folder.fileOf(each.note).delete());
    }
    written.forEach(each -> folders.add(each.folder));
    written.clear();
    return folders;
  }

  /** Says that the run has given up, unless it has withdrawn its notes. */
  void markFailed() throws IOException {
    Map<OutputFolder, Note> latest = new LinkedHashMap<>();
    written.forEach(each -> latest.put(each.folder, each.note));
    for (var note : latest.entrySet()) {
      note.getKey().write(first.at(note.getValue().depth(), Note.FAILED));
    }
  }
}
