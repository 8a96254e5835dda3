package dev.permacode.pipeline.output;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import dev.permacode.core.PermacodeException;
import dev.permacode.pipeline.input.Inputs;
import dev.permacode.pipeline.manifest.Job;
import dev.permacode.pipeline.manifest.Manifest;
import dev.permacode.pipeline.manifest.Note;
import dev.permacode.pipeline.manifest.OutputFolder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Holds a run to the work of the unfinished runs of its revision, whose notes it would end, and
 * keeps it off that of its load's other parts.
 */
final class StandIn {
  private final OutputFolder top;
  private final OutputRequest request;
  private final Notes notes;
  private final LogWriter writer;
  private final Set<String> names;
  private final List<OutputPlan.File> written;
  private final boolean sharesOut;
  private final @Nullable Inputs inputs;

  StandIn(FolderOutlet outlet, OutputPlan plan) {
    top = outlet.top;
    request = outlet.request;
    notes = outlet.notes;
    writer = outlet.writer;
    inputs = outlet.inputs;
    written = plan.files();
    sharesOut = plan.sharedOut() != null;
    names = plan.namesOfJob().collect(toSet());
  }

  /** Refuses a run that would leave some of it undone. The change is DIR's. */
  void check(FolderChange change) throws IOException {
    List<Note> listings = new ArrayList<>();
    for (List<Note> ofRun : runsRetriedBy(change)) {
      Optional<Note> listing = onlyListingOf(ofRun);
      listing.ifPresent(listings::add);
      Optional<String> undone = listing.isPresent() ? Optional.empty() : undoneOf(ofRun);
      if (undone.isPresent()) {
        throw keptFor(change, ofRun.getFirst(), undone.get());
      }
    }
    new Listings(request, notes, change, sharesOut).check(listings, false);
  }

  /** No part commits before all have listed their inputs, so none is still to come. */
  void checkAfterCommit(FolderChange change) throws IOException {
    if (request.part().count() > 1 && !sharesOut) {
      new Listings(request, notes, change, false)
          .check(
              runsRetriedBy(change).stream().flatMap(run -> onlyListingOf(run).stream()).toList(),
              true);
    }
  }

  private static List<List<Note>> runsRetriedBy(FolderChange change) {
    return Stream.concat(change.retriedNotes(), change.notesOfEarlier())
        .distinct()
        .filter(note -> !note.command().equals(Forgetting.COMMAND))
        .collect(groupingBy(Note::run))
        .values()
        .stream()
        .filter(ofRun -> ofRun.stream().noneMatch(note -> note.serial() == Note.REPLAY))
        .toList();
  }

  /** Of a run that listed its inputs, and never came to commit or publish. */
  private static Optional<Note> onlyListingOf(List<Note> ofRun) {
    return ofRun.stream().anyMatch(note -> note.files() > 0)
        ? Optional.empty()
        : ofRun.stream().filter(note -> note.serial() == Note.LISTED).findFirst();
  }

  /** The other run's notes keep readers out. */
  static PermacodeException keptFor(FolderChange change, Note note, String undone)
      throws IOException {
    return Refusal.withNoGap(
        change.advice.following(
            "%s is kept for %s, which %sdid not finish. Run that again (if it is not wanted any more, run: permacode forget %s)"
                .formatted(change.folder, note.describe(), undone, change.folder.fileOf(note))));
  }

  /** Once this run has published, a partition's own run may have nothing left to add. */
  void relieveRunsOf(FolderChange partition) throws IOException {
    String below = partition.target.below();
    for (Note note : partition.listingsOfOwnRuns()) {
      Note.Work work = partition.folder.workOf(note);
      Set<String> published =
          written.stream()
              .map(OutputPlan.File::name)
              .filter(name -> name.startsWith(below))
              .map(name -> Job.digestOf(name.substring(below.length())))
              .collect(toSet());
      if (work != null && work.parts() == 1 && published.containsAll(work.names())) {
        partition.folder.write(note.at(0, Note.REPLAY));
      }
    }
  }

  /** Each part lists its inputs in a note before it looks, so of any two, one sees the other. */
  void checkSharesNoName(FolderChange change) throws IOException {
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
    for (Note note : ofRun) {
      if (note.files() > 0) {
        Optional<Note.Work> work = notes.workOf(note);
        List<String> lacking = lacking(work.map(Note.Work::names).orElse(List.of()));
        if (!lacking.isEmpty() || (work.isEmpty() && note.files() > names.size())) {
          return Optional.of(
              "had %s%s and "
                  .formatted(
                      note.files() == 1 ? "a file" : "%,d files".formatted(note.files()),
                      lacking.isEmpty()
                          ? ""
                          : " (this lacks " + FolderChange.describe(lacking) + ")"));
        }
        return isSameCommand || work.isPresent() ? Optional.empty() : Optional.of("");
      }
    }
    if (!isSameCommand) {
      return Optional.of("");
    }
    Optional<Note.Work> given = workAmong(ofRun, Note.GIVEN);
    // A part may be run again on a machine that has its files elsewhere.
    int parts = request.part().count();
    return given.isEmpty()
            || (parts > 1 && given.get().parts() == parts)
            || placesRead().containsAll(given.get().names())
        ? Optional.empty()
        : Optional.of("had other PATHs and ");
  }

  private Optional<Note.Work> workAmong(List<Note> ofRun, int serial) throws IOException {
    for (Note note : ofRun) {
      if (note.serial() == serial) {
        return notes.workOf(note);
      }
    }
    return Optional.empty();
  }

  /** The digests of this run's PATHs, and of all that they lead to. */
  private Set<String> placesRead() {
    Set<String> places = new HashSet<>(notes.given());
    if (inputs != null) {
      inputs.folders().forEach(folder -> places.add(Job.digestOf(folder)));
      inputs.files().forEach(file -> places.add(Job.digestOf(file.real())));
    }
    return places;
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
      if (!FolderChange.isOutranked(request.revision(), folder, writer.settle(folder))) {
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
