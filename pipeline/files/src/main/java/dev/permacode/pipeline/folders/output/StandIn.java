package dev.permacode.pipeline.folders.output;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import dev.permacode.pipeline.dataset.InputFile;
import dev.permacode.pipeline.dataset.Inputs;
import dev.permacode.pipeline.dataset.Job;
import dev.permacode.pipeline.dataset.OutputPlan;
import dev.permacode.pipeline.dataset.Part;
import dev.permacode.pipeline.folders.manifest.Manifest;
import dev.permacode.pipeline.folders.manifest.Note;
import dev.permacode.pipeline.folders.manifest.OutputFolder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a run may stand in for the unfinished runs of its id and revision, whose notes it
 * would end. It needs all of their inputs, none of them smaller, and their number of parts. This
 * also keeps a run off the names of its load's other parts.
 */
final class StandIn {
  private final OutputFolder top;
  private final OutputRequest request;
  private final Notes notes;
  private final LogWriter writer;
  private final Set<String> names;
  private final Set<String> written;
  private final @Nullable Inputs inputs;

  StandIn(FolderOutlet outlet, OutputPlan plan) {
    top = outlet.top;
    request = outlet.request;
    notes = outlet.notes;
    writer = outlet.writer;
    inputs = outlet.inputs;
    written = plan.files().stream().map(OutputPlan.File::name).collect(toSet());
    names = plan.namesOfJob().collect(toSet());
  }

  /** Refuses a run that would leave some of their work undone. The change is DIR's. */
  void check(FolderChange change) throws IOException {
    for (List<Note> ofRun : runsRetriedBy(change)) {
      Optional<String> difference = differenceFrom(ofRun);
      Note note = ofRun.getFirst();
      if (difference.isPresent() && !top.hasFinished(note.run())) {
        // The other run's notes keep readers out, so this run leaves none.
        throw Refusal.withNoGap(
            ("%s is kept for %s, which %s and did not finish. Run that again, or replace it with"
                    + " --revision %d. If these are more rows, give --append and a new --id."
                    + " If that run is not wanted any more, run: permacode forget %s")
                .formatted(
                    top,
                    note.describe(),
                    difference.get(),
                    change.advice.nextRevision(),
                    top.fileOf(note)));
      }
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

  /** Once this run has published what a retry would have, a partition's own run can add nothing. */
  void relieveRunsOf(FolderChange partition) throws IOException {
    String below = partition.target.below();
    for (Note note : partition.listingsOfOwnRuns()) {
      Note.Work listed = partition.folder.workOf(note);
      List<InputFile> published =
          inputFiles().stream()
              .filter(file -> file.name().startsWith(below) && written.contains(file.name()))
              .map(file -> file.renamed(file.name().substring(below.length())))
              .toList();
      if (listed != null && listed.parts() == 1 && shortfall(published, listed, false).isEmpty()) {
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

  /** What that run had and this one lacks. Its PATHs count only if it never listed its inputs. */
  private Optional<String> differenceFrom(List<Note> ofRun) throws IOException {
    Optional<Note.Work> named = workAmong(ofRun, note -> note.files() > 0);
    Optional<Note.Work> listed = workAmong(ofRun, note -> note.serial() == Note.LISTED);
    Optional<Note.Work> given = workAmong(ofRun, note -> note.serial() == Note.GIVEN);
    if (given.isEmpty()) {
      given = workAmong(ofRun, note -> note.serial() == Note.FIRST);
    }
    int parts =
        Stream.of(named, listed, given)
            .flatMap(Optional::stream)
            .map(Note.Work::parts)
            .findFirst()
            .orElse(Part.UNKNOWN.count());
    if (parts != request.part().count() && parts != Part.UNKNOWN.count()) {
      return Optional.of("had %,d part%s".formatted(parts, parts == 1 ? "" : "s"));
    }
    List<String> lacking = named.isEmpty() ? List.of() : lacking(named.get().names());
    if (!lacking.isEmpty()) {
      return Optional.of(
          "had other inputs (this lacks %s)".formatted(FolderChange.describe(lacking)));
    } else if (listed.isPresent()) {
      return shortfall(inputFiles(), listed.get(), named.isPresent());
    } else if (named.isPresent()) {
      return Optional.empty();
    } else if (ofRun.stream().anyMatch(note -> note.files() > names.size())) {
      // In 0.5.0 a note had only the number of its run's files.
      return Optional.of("had more inputs");
    } else if (!ofRun.getFirst().command().equals(request.command())) {
      return Optional.of("was another command");
    }
    List<String> paths = given.map(Note.Work::names).orElse(List.of());
    // A pipe that an earlier try has used up, or whose writer has gone, gives no bytes.
    if (paths.contains(OutputRequest.STANDARD_INPUT) && !hasPipedBytes()) {
      return Optional.of("was given standard input (this has nothing from there)");
    }
    return readsAll(paths) ? Optional.empty() : Optional.of("had other PATHs");
  }

  private boolean hasPipedBytes() {
    return inputFiles().stream()
        .anyMatch(file -> file.real() == null && file.source().sizeBytes() > 0);
  }

  /**
   * What the files lack of a run's listed inputs. Both a retry and a backfill are judged by this.
   *
   * @param absenceIsJudged whether the caller has found a reason for each name that the files lack
   */
  private static Optional<String> shortfall(
      List<InputFile> files, Note.Work listed, boolean absenceIsJudged) {
    Map<String, InputFile> byDigest = new HashMap<>();
    files.forEach(file -> byDigest.put(Job.digestOf(file.name()), file));
    int lacking = 0;
    for (int i = 0; i < listed.names().size(); i++) {
      InputFile file = byDigest.get(listed.names().get(i));
      if (file == null) {
        lacking += absenceIsJudged ? 0 : 1;
      } else if (listed.inputs().isPresent()) {
        Note.Input then = listed.inputs().get().get(i);
        Note.Input now = Notes.inputOf(file);
        // Another hour's file may have the same name. A copy that has begun again is shorter.
        if (!now.place().equals(then.place())) {
          lacking++;
        } else if (now.bytes() < then.bytes()) {
          return Optional.of(
              "had more input (%,d bytes in %s, where this has %,d)"
                  .formatted(then.bytes(), file.name(), now.bytes()));
        }
      }
    }
    return lacking == 0
        ? Optional.empty()
        : Optional.of(
            "had other inputs (this lacks %,d of its %,d)"
                .formatted(lacking, listed.names().size()));
  }

  private List<InputFile> inputFiles() {
    return inputs == null ? List.of() : inputs.files();
  }

  private Optional<Note.Work> workAmong(List<Note> ofRun, Predicate<Note> kind) throws IOException {
    Optional<Note> note = ofRun.stream().filter(kind).findFirst();
    return note.isEmpty() ? Optional.empty() : notes.workOf(note.get());
  }

  /**
   * Whether each of another run's PATHs is one of this run's, or is among all that those lead to.
   */
  private boolean readsAll(List<String> paths) {
    Set<String> places = new HashSet<>();
    request.paths().forEach(path -> places.add(OutputRequest.placesFor(path).getFirst()));
    if (inputs != null) {
      inputs.folders().forEach(folder -> places.add(Job.digestOf(folder)));
      inputs.files().forEach(file -> places.add(Job.digestOf(file.real())));
    }
    return paths.stream()
        .allMatch(path -> OutputRequest.placesFor(path).stream().anyMatch(places::contains));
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
