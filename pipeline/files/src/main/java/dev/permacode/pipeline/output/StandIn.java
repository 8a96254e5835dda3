package dev.permacode.pipeline.output;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import dev.permacode.pipeline.input.Inputs;
import dev.permacode.pipeline.manifest.Job;
import dev.permacode.pipeline.manifest.Manifest;
import dev.permacode.pipeline.manifest.Note;
import dev.permacode.pipeline.manifest.OutputFolder;
import dev.permacode.pipeline.manifest.Part;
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
 * would end. It needs all of their inputs, and their number of parts. This also keeps a run off the
 * names of its load's other parts.
 */
final class StandIn {
  private final OutputFolder top;
  private final OutputRequest request;
  private final Notes notes;
  private final LogWriter writer;
  private final Set<String> names;
  private final List<OutputPlan.File> written;

  private final @Nullable Inputs inputs;

  StandIn(FolderOutlet outlet, OutputPlan plan) {
    top = outlet.top;
    request = outlet.request;
    notes = outlet.notes;
    writer = outlet.writer;
    inputs = outlet.inputs;
    written = plan.files();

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
      return differenceFrom(listed.get(), named.isPresent());
    } else if (named.isPresent()) {
      return Optional.empty();
    } else if (ofRun.stream().anyMatch(note -> note.files() > names.size())) {
      // In 0.5.0 a note had only the number of its run's files.
      return Optional.of("had more inputs");
    } else if (!ofRun.getFirst().command().equals(request.command())) {
      return Optional.of("was another command");
    }
    return given.filter(it -> !readsAll(it.names())).map(_ -> "had other PATHs");
  }

  /** Another hour's files may have the same names, so each must be in the same place too. */
  private Optional<String> differenceFrom(Note.Work listed, boolean hasItsNames) {
    Map<String, String> own = notes.listing().map(StandIn::placesByName).orElse(Map.of());
    Map<String, String> then = placesByName(listed);
    long lacking =
        then.entrySet().stream()
            .filter(
                input ->
                    own.containsKey(input.getKey())
                        ? !input.getValue().isEmpty()
                            && !input.getValue().equals(own.get(input.getKey()))
                        : !hasItsNames)
            .count();
    return lacking == 0
        ? Optional.empty()
        : Optional.of(
            "had other inputs (this lacks %,d of its %,d)".formatted(lacking, then.size()));
  }

  /** A listing of 0.6.0 or earlier has no places. */
  private static Map<String, String> placesByName(Note.Work listed) {
    Map<String, String> places = new HashMap<>();
    for (int i = 0; i < listed.names().size(); i++) {
      places.put(
          listed.names().get(i), listed.places().isEmpty() ? "" : listed.places().get().get(i));
    }
    return places;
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
