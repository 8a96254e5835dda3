package dev.permacode.pipeline.input;

import dev.permacode.pipeline.manifest.Manifest;
import dev.permacode.pipeline.manifest.OutputFolder;
import dev.permacode.store.Location;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Judges each folder that a pattern looks in as if it were named, whether or not it has a match.
 * There is one exception, so that the next hour's job doesn't stop this one's: a job is not waited
 * for if it shows that it writes only partitions which the pattern leaves out. {@link Outputs}
 * judges the runs and files of the command's own outputs.
 */
final class GlobCheck {
  private final Selection selection;
  private final Tables tables;
  private final Staging staging;

  /** The files that were found through the PATHs in each folder. */
  private final Map<Location, List<Search.Found>> found = new HashMap<>();

  GlobCheck(Selection selection, List<Search> searches, Tables tables, Staging staging) {
    this.selection = selection;
    this.tables = tables;
    this.staging = staging;
    for (Search search : selection.globs().isEmpty() ? List.<Search>of() : searches) {
      Location folder = search.path.parent();
      if (folder != null) {
        found.computeIfAbsent(folder, _ -> new ArrayList<>()).addAll(search.files);
      }
    }
  }

  /** Whether a job that stages its files has left any sign. */
  static boolean hasSeenAJob(Glob glob) {
    return glob.folders.stream()
        .flatMap(folder -> folder.signs().keySet().stream())
        .anyMatch(name -> name.equals(Staging.SUCCESS) || FileNames.isUnfinished(name));
  }

  void check(Glob glob) throws IOException {
    Set<Location> seen = foldersSeenBy(glob);
    for (Glob.Folder folder : glob.folders.reversed()) {
      Location real = folder.location().real();
      tables.refuseFolder(folder.location(), real, folder.signs().keySet());
      if (!selection.allowIncomplete()) {
        checkJobs(folder, real);
        if (folder.isAnOutput()) {
          checkNoneRenamed(folder);
          checkNoneGone(folder, seen);
        }
      }
      if (selection.hidden() == Hidden.REFUSE) {
        checkNoneHidden(folder);
      }
    }
    if (!selection.allowIncomplete()) {
      checkNoneStagedAbove(glob.folders.getLast());
    }
  }

  private void checkJobs(Glob.Folder folder, Location real) throws IOException {
    Location place = folder.location();
    boolean byPartition = folder.rest().stream().anyMatch(NamePattern::isOfPartitions);
    boolean hasSuccess = folder.signs().containsKey(Staging.SUCCESS);
    for (var entry : folder.signs().entrySet()) {
      String name = entry.getKey();
      if (!FileNames.isUnfinished(name)) {
        continue;
      }
      if (!byPartition
          || entry.getValue().kind() != Location.Kind.FOLDER
          || !FileNames.isHidden(name)) {
        Staging.checkAbandoned(place.resolve(name), entry.getValue(), hasSuccess);
        continue;
      }
      for (Staging.Staged staged : staging.filesIn(real, place)) {
        refuseIf(NamePattern.agree(folder.rest(), staged.partition()), staged.file());
      }
      // Each match is held against the job, through its own partition.
      if (name.equals(Staging.HADOOPS) && !folder.hasMatch() && !hasSuccess) {
        refuseIf(!Search.isPhantom(place.resolve(name)), place.resolve(name));
      }
    }
    if (!byPartition) {
      Staging.checkNoJobSince(place, folder.signs(), () -> foundBelow(place));
    }
    if (!byPartition && folder.isLast()) {
      Location sign = staging.signAbove(real, found.getOrDefault(place, List.of()));
      if (sign != null) {
        throw Staging.arriving(sign);
      }
    }
  }

  private static void refuseIf(boolean isArriving, Location sign) {
    if (isArriving) {
      throw Staging.arriving(sign);
    }
  }

  private List<Search.Found> foundBelow(Location folder) {
    return found.entrySet().stream()
        .filter(each -> each.getKey().equals(folder) || folder.nameOf(each.getKey()).isPresent())
        .flatMap(each -> each.getValue().stream())
        .toList();
  }

  /** A pattern that starts in a partition may match what is staged in the table above. */
  private void checkNoneStagedAbove(Glob.Folder first) throws IOException {
    List<NamePattern> rest = new ArrayList<>(first.rest());
    for (Location table = first.location().real(); table.name().contains("="); ) {
      rest.addFirst(NamePattern.literal(table.name()));
      table = Objects.requireNonNull(table.parent());
      for (Staging.Staged staged : staging.filesIn(table, first.location())) {
        refuseIf(
            !staged.partition().isEmpty() && NamePattern.agree(rest, staged.partition()),
            staged.file());
      }
    }
  }

  private void checkNoneRenamed(Glob.Folder folder) throws IOException {
    if (folder.isLast()) {
      Location place = folder.location();
      NamePattern last = folder.rest().getFirst();
      Globs.checkNoneRenamed(
          place,
          place.names(),
          name -> !last.admits(name) && !selection.paths().contains(place.resolve(name)),
          last::admits);
    }
  }

  /** Refuses an output that has lost a whole folder which the pattern would have matched. */
  private static void checkNoneGone(Glob.Folder folder, Set<Location> seen) throws IOException {
    if (folder.isLast() && FileNames.hasKnownEnding(folder.rest().getFirst().text())) {
      return;
    }
    OutputFolder output = new OutputFolder(folder.location());
    Set<String> written = new HashSet<>();
    for (String name : output.manifestFiles()) {
      try {
        if (output.read(name).place() instanceof Manifest.Revised place) {
          written.addAll(place.folders());
        }
      } catch (NoSuchFileException _) {
        // A run is replacing it, and has left notes in the folders that it changes.
      }
    }
    written.removeIf(path -> !NamePattern.agree(folder.rest(), path));
    for (String withSlash : written) {
      String name = withSlash.substring(0, withSlash.length() - 1);
      Location below = folder.location().resolve(name);
      if (!seen.contains(below) && !below.isFolder()) {
        throw Outputs.missing(folder.location(), name);
      }
    }
  }

  private static Set<Location> foldersSeenBy(Glob glob) {
    Set<Location> seen = new HashSet<>(glob.matches.keySet());
    glob.folders.forEach(folder -> seen.add(folder.location()));
    return seen;
  }

  private static void checkNoneHidden(Glob.Folder folder) throws IOException {
    boolean isAnOutput = folder.isAnOutput();
    for (var entry : folder.signs().entrySet()) {
      String name = entry.getKey();
      if (!FileNames.isUnfinished(name)
          && Glob.isStrayHidden(name, entry.getValue(), folder.rest().getFirst(), isAnOutput)) {
        Location data = firstWithBytes(folder.location().resolve(name), entry.getValue());
        if (data != null) {
          throw Hidden.refusal(data);
        }
      }
    }
  }

  private static @Nullable Location firstWithBytes(Location entry, Location.Status status)
      throws IOException {
    if (FileNames.isLeftover(entry.name(), status)) {
      return null;
    } else if (status.kind() != Location.Kind.FOLDER) {
      return status.sizeBytes() > 0 ? entry : null;
    }
    for (var below : entry.list("").entrySet()) {
      Location data = firstWithBytes(entry.resolve(below.getKey()), below.getValue());
      if (data != null) {
        return data;
      }
    }
    return null;
  }
}
