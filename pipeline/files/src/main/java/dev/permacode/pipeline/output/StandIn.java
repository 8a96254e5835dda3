package dev.permacode.pipeline.output;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import dev.permacode.pipeline.manifest.Job;
import dev.permacode.pipeline.manifest.Manifest;
import dev.permacode.pipeline.manifest.Note;
import dev.permacode.pipeline.manifest.OutputFolder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Holds a run to the work of the unfinished runs of its revision, whose notes it would end, and
 * keeps it off that of its load's other parts.
 */
final class StandIn {
  private final OutputFolder top;
  private final Request request;
  private final Notes notes;
  private final LogWriter writer;
  private final Set<String> names;

  StandIn(FolderOutlet outlet, Plan plan) {
    top = outlet.top;
    request = outlet.request;
    notes = outlet.notes;
    writer = outlet.writer;
    names = plan.namesOfJob().collect(toSet());
  }

  /** Refuses a run that would leave some of it undone. The change is DIR's. */
  void check(Change change) throws IOException {
    for (List<Note> ofRun :
        change
            .retriedNotes()
            .filter(note -> !note.command().equals(Forgetting.COMMAND))
            .collect(groupingBy(Note::run))
            .values()) {
      Optional<String> undone = undoneOf(ofRun);
      if (undone.isPresent()) {
        Note note = ofRun.getFirst();
        // The other run's notes keep readers out.
        throw Refusal.withNoGap(
            change.withAdvice(
                "%s is kept for %s, which %sdid not finish. Run that again (if it is not wanted any more, run: permacode forget %s)"
                    .formatted(top, note.describe(), undone.get(), top.fileOf(note))));
      }
    }
  }

  /** Each part lists its inputs in a note before it looks, so of any two, one sees the other. */
  void checkSharesNoName(Change change) throws IOException {
    Map<String, String> own =
        names.stream().collect(toMap(name -> Job.digestOf(name), name -> name));
    writer.forEach(
        change.notesOfOtherParts().filter(note -> note.serial() == Note.LISTED).toList(),
        note -> {
          for (String digest : notes.workOf(note).map(Note.Work::names).orElse(List.of())) {
            if (own.containsKey(digest)) {
              throw Refusal.of(
                  "%s belongs to %s. Give the input another name (if that run is not wanted any more, run: permacode forget %s)."
                      .formatted(
                          top.location().resolve(own.get(digest)),
                          note.describe(),
                          top.fileOf(note)));
            }
          }
        });
  }

  private Optional<String> undoneOf(List<Note> ofRun) throws IOException {
    boolean isSameCommand = ofRun.getFirst().command().equals(request.command());
    boolean isCovered = isSameCommand;
    for (Note note : ofRun) {
      if (note.files() > 0) {
        Optional<Note.Work> work = notes.workOf(note);
        List<String> lacking = lacking(work.map(Note.Work::names).orElse(List.of()));
        if (!lacking.isEmpty() || (work.isEmpty() && note.files() > names.size())) {
          return Optional.of(
              "had %s%s and "
                  .formatted(
                      note.files() == 1 ? "a file" : "%,d files".formatted(note.files()),
                      lacking.isEmpty() ? "" : " (this lacks " + Change.describe(lacking) + ")"));
        }
        return isSameCommand || work.isPresent() ? Optional.empty() : Optional.of("");
      } else if (note.serial() == Note.LISTED) {
        isCovered = notes.workOf(note).map(work -> covers(work, isSameCommand)).orElse(true);
      }
    }
    return isCovered ? Optional.empty() : Optional.of(isSameCommand ? "had other inputs and " : "");
  }

  /** Before a commit, the same command may leave out a file, such as one that is damaged. */
  private boolean covers(Note.Work listed, boolean isSameCommand) {
    Set<String> own = Set.copyOf(notes.listing().map(Note.Work::names).orElse(List.of()));
    boolean hasSamePaths =
        notes.listing().filter(it -> it.paths().equals(listed.paths())).isPresent();
    return own.containsAll(listed.names())
        || (isSameCommand && (hasSamePaths || !Collections.disjoint(own, listed.names())));
  }

  /** Less those that have been restated or forgotten since, which no retry may write. */
  private List<String> lacking(List<String> others) throws IOException {
    List<String> lacking = new ArrayList<>();
    for (var inFolder :
        others.stream()
            .filter(name -> !names.contains(name))
            .collect(groupingBy(Manifest::folderOf))
            .entrySet()) {
      OutputFolder folder = Destinations.folderAt(top.location(), inFolder.getKey());
      if (!Change.isOutranked(request.revision(), folder, writer.settle(folder))) {
        Set<String> files =
            inFolder.getValue().stream()
                .map(name -> request.revision().nameFor(name.substring(inFolder.getKey().length())))
                .collect(toSet());
        Set<String> retired = Set.copyOf(folder.retiredAmong(files));
        files.stream()
            .filter(name -> !retired.contains(name))
            .forEach(name -> lacking.add(inFolder.getKey() + name));
      }
    }
    return lacking;
  }
}
