package dev.permacode.pipeline.folders.input;

import dev.permacode.pipeline.folders.manifest.Manifest;
import dev.permacode.pipeline.folders.manifest.OutputFolder;
import dev.permacode.store.Location;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Judges each folder that a pattern looks in as if it were named, whether or not it has a match.
 * There is one exception, so that the next hour's job doesn't stop this one's: a job is not waited
 * for if it shows that it writes only partitions which the pattern leaves out. {@link Outputs}
 * judges the runs and files of the command's own outputs, and {@link Search} the bare folders.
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
    for (Glob.Folder folder : glob.folders.reversed()) {
      Location real = folder.location().real();
      tables.refuseFolder(folder.location(), real, folder.signs().keySet());
      if (!selection.allowIncomplete()) {
        checkJobsIn(folder, real);
        checkJobsAbove(folder, real);
        if (folder.isAnOutput()) {
          checkNoneRenamed(folder);
        }
      }
      if (selection.hidden() == Hidden.REFUSE) {
        checkNoneHidden(folder);
      }
    }
  }

  private void checkJobsIn(Glob.Folder folder, Location real) throws IOException {
    Location place = folder.location();
    Map<String, Location.Status> signs = new TreeMap<>(folder.signs());
    for (var entry : folder.signs().entrySet()) {
      String name = entry.getKey();
      if (!FileNames.isUnfinished(name)) {
        continue;
      }
      if (writesElsewhere(name, folder, real)) {
        signs.remove(name);
      } else {
        Staging.checkAbandoned(
            place.resolve(name), entry.getValue(), signs.containsKey(Staging.SUCCESS));
      }
    }
    Staging.checkNoJobSince(place, signs, () -> foundBelow(place));
  }

  /** Whether that staging folder has files, and none in a partition that the pattern admits. */
  private boolean writesElsewhere(String name, Glob.Folder folder, Location real)
      throws IOException {
    // Hadoop commits task by task, so it takes a match's own check or a _SUCCESS to rule it out.
    if (!folder.isByPartition()
        || (name.equals(Staging.HADOOPS)
            && !folder.hasMatch()
            && !folder.signs().containsKey(Staging.SUCCESS))) {
      return false;
    }
    List<Staging.Staged> staged =
        staging.filesIn(real, folder.location()).stream()
            .filter(it -> real.resolve(name).nameOf(it.file()).isPresent())
            .toList();
    for (Staging.Staged file : staged) {
      if (NamePattern.agree(folder.rest(), file.partition())) {
        throw Staging.arriving(file.file());
      }
    }
    return !staged.isEmpty();
  }

  /** Where the pattern chooses partitions and finds some, their own files are what is judged. */
  private void checkJobsAbove(Glob.Folder folder, Location real) throws IOException {
    Location sign = staging.stagedAbove(real, folder.rest());
    if (sign == null && (!folder.hasMatch() || (folder.isLast() && !folder.isByPartition()))) {
      sign =
          staging.signAbove(
              real,
              folder.isByPartition() ? folder.rest() : List.of(),
              found.getOrDefault(folder.location(), List.of()));
    }
    if (sign != null) {
      throw Staging.arriving(sign);
    }
  }

  private List<Search.Found> foundBelow(Location folder) {
    return found.entrySet().stream()
        .filter(each -> each.getKey().equals(folder) || folder.nameOf(each.getKey()).isPresent())
        .flatMap(each -> each.getValue().stream())
        .toList();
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

  /** Refuses an output that has lost a folder which the pattern would have looked in. */
  static void checkNoneGone(Glob glob, Outputs outputs) throws IOException {
    for (Glob.Folder folder : glob.folders) {
      if (!folder.isAnOutput()
          || (folder.isLast() && FileNames.hasKnownEnding(folder.rest().getFirst().text()))) {
        continue;
      }
      OutputFolder output = new OutputFolder(folder.location());
      List<Manifest> manifests = new ArrayList<>();
      for (String name : output.manifestFiles()) {
        try {
          manifests.add(output.read(name));
        } catch (NoSuchFileException _) {
          // A run is replacing it, and has left notes in the folders that it changes.
        }
      }
      outputs.checkFoldersBelow(folder.location(), manifests, folder.rest());
    }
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
