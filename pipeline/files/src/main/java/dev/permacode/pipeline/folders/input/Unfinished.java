package dev.permacode.pipeline.folders.input;

import dev.permacode.core.PermacodeException;
import dev.permacode.pipeline.folders.manifest.Claim;
import dev.permacode.pipeline.folders.manifest.LogEntry;
import dev.permacode.pipeline.folders.manifest.ManifestName;
import dev.permacode.pipeline.folders.manifest.Note;
import dev.permacode.pipeline.folders.manifest.OutputFolder;
import dev.permacode.store.Location;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * A run that readers of a folder must wait for, by its note or by an earlier release's claim.
 *
 * @param file that tells of it
 * @param isAnywhere whether it has yet to say which of the folders below it writes to
 * @param names of the files that a claim changes, below the folder
 */
public record Unfinished(
    OutputFolder folder,
    Location file,
    String command,
    String description,
    boolean failed,
    boolean isAnywhere,
    List<String> names) {
  /** Stands for the runs of a command that have this real folder as their DIR. */
  public static String writerOf(String command, Location folder) {
    return command + " " + folder;
  }

  boolean isOf(String writer) {
    return writer.equals(writerOf(command, folder.location()));
  }

  /** Whether it can write nothing, as its folder has been forgotten and not reopened. */
  boolean isShutOut() throws IOException {
    LogEntry.State state = folder.head().state();
    return (state.isClosed() || folder.manifestFiles().isEmpty())
        && new Floors().closing(folder.location(), state).isPresent();
  }

  /** Those that count beside other folders' files. */
  static List<Unfinished> awaitedIn(OutputFolder folder) throws IOException {
    List<Unfinished> runs = new ArrayList<>();
    for (Unfinished run : in(folder)) {
      if (!run.isShutOut()) {
        runs.add(run);
      }
    }
    return runs;
  }

  static List<Unfinished> in(OutputFolder folder) throws IOException {
    List<Unfinished> runs = new ArrayList<>(claimsIn(folder));
    List<Note> notes = folder.hasRecords() ? folder.notes() : List.of();
    if (notes.isEmpty()) {
      return runs;
    }
    // A run of a revision that has been replaced can publish nothing.
    Map<String, Long> revisions = new HashMap<>();
    long floor = folder.head().state().floor();
    for (ManifestName name : folder.manifestNames("")) {
      revisions.merge(name.idDigest(), name.revision(), Math::max);
    }
    for (List<Note> ofRun :
        notes.stream()
            .collect(Collectors.groupingBy(Note::run, TreeMap::new, Collectors.toList()))
            .values()) {
      Note last =
          Collections.max(
              ofRun, Comparator.comparingLong(Note::revision).thenComparingInt(Note::serial));
      if (last.serial() != Note.FAILED
          && last.revision() >= Math.max(floor, revisions.getOrDefault(last.idDigest(), 0L))
          && !isReplay(last, last.depth() == 0 ? ofRun : folder.above(last.depth()).notes())
          && !folder.above(last.depth()).hasFinished(last.run())
          && !folder.areEnded(ofRun)) {
        runs.add(
            new Unfinished(
                folder,
                folder.fileOf(last),
                last.command(),
                last.describe(),
                ofRun.stream().anyMatch(note -> note.serial() == Note.FAILED),
                last.serial() == Note.FIRST,
                List.of()));
      }
    }
    return runs;
  }

  private static boolean isReplay(Note note, List<Note> inTop) {
    return inTop.contains(note.at(0, Note.REPLAY));
  }

  /** Those of the releases before revisions. */
  public static List<Unfinished> claimsIn(OutputFolder folder) throws IOException {
    List<Unfinished> runs = new ArrayList<>();
    for (Claim claim : folder.claims()) {
      if (Arrivals.isAwaited(folder.location(), claim)) {
        runs.add(
            new Unfinished(
                folder,
                folder.location().resolve(claim.fileName()),
                claim.job().command(),
                claim.job().toString(),
                claim.failed().orElse(false),
                claim.files().isEmpty(),
                claim.changes().toList()));
      }
    }
    return runs;
  }

  public String reason() {
    return "%s %s (if it is not wanted any more, run: permacode forget %s)"
        .formatted(description, failed ? "failed" : "has not finished writing", file);
  }

  PermacodeException refusal() {
    return Outputs.incomplete(folder.location(), reason());
  }

  PermacodeException refusalBeside() {
    return PermacodeException.invalid(
        refusal().getMessage()
            + " A shell's glob may have passed over it. If it is not meant, name the folder that is.");
  }
}
