package dev.permacode.pipeline.folders.input;

import dev.permacode.pipeline.folders.manifest.OutputFolder;
import dev.permacode.store.Location;
import java.io.IOException;
import java.nio.file.FileSystemLoopException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a listing of one PATH shows. Manifests have the last word on which files count. */
final class Search {
  /**
   * A file that may be data.
   *
   * @param name relative to the PATH, or its own name if it is the PATH
   * @param hidden whether it was found under a hidden name
   * @param status null if it is a PATH at which there is nothing
   */
  record Found(String name, Location location, boolean hidden, Location.@Nullable Status status) {}

  final Location path;
  final List<Found> files = new ArrayList<>();

  /** Each folder that was searched, by its real location, with what its files' names start with. */
  final Map<Location, String> folders = new LinkedHashMap<>();

  /** The folders with no data and no folder in them. */
  private final List<Location> bare = new ArrayList<>();

  /** Those in which a job of Spark's or Hadoop's has finished. */
  private final Set<Location> finished = new HashSet<>();

  /** Whether a job that stages its files has left any sign. */
  boolean hasSeenAJob;

  private final Map<Location, Set<String>> namesSeen = new LinkedHashMap<>();
  private final Selection selection;
  private final Tables tables;
  private final Staging staging;
  private final Set<Location> entered = new HashSet<>();

  /**
   * The searches of one look share what is known of the folders above them.
   *
   * @param status of the PATH, or null if there is nothing
   */
  Search(
      Location path,
      Location.@Nullable Status status,
      Selection selection,
      Tables tables,
      Staging staging)
      throws IOException {
    this.path = path;
    this.selection = selection;
    this.tables = tables;
    this.staging = staging;
    Tables.refuseIfMarker(path);
    if (OutputFolder.isInRecords(path)) {
      return;
    } else if (status != null && (FileNames.isUnfinished(path.name()) || isStaged(path))) {
      // The shell's listing is the one that counts.
      Location folder = Objects.requireNonNull(path.parent());
      refuseUnfinished(
          path,
          status,
          selection.paths().stream()
              .anyMatch(
                  other -> other.name().equals(Staging.SUCCESS) && folder.equals(other.parent())));
    } else if (status != null && status.kind() == Location.Kind.FOLDER) {
      if (!FileNames.isLeftoverFolder(path.name())) {
        search(path, null, "", false);
      }
    } else if (isWanted(path.name()) || (status == null && !FileNames.isLeftover(path.name()))) {
      files.add(new Found(path.name(), path, false, status));
    } else if (status != null && isHiddenData(path.name(), status)) {
      files.add(new Found(path.name(), path, true, status));
    }
  }

  /** A glob reaches into {@code _temporary} too. What a PATH spells out is never passed over. */
  private boolean isStaged(Location path) {
    return foldersAbove(path)
        .filter(it -> FileNames.isHidden(it.name()) && FileNames.isUnfinished(it.name()))
        .anyMatch(it -> !selection.allowIncomplete() || !isSpelledOut(it));
  }

  private boolean isSpelledOut(Location folder) {
    return selection.given().stream().flatMap(Search::foldersAbove).anyMatch(folder::equals);
  }

  private static Stream<Location> foldersAbove(Location path) {
    return Stream.iterate(path.parent(), Objects::nonNull, Location::parent);
  }

  private void refuseIfStagedAbove(Location real, List<Found> found) throws IOException {
    Location sign = selection.allowIncomplete() ? null : staging.signAbove(real, found);
    if (sign != null) {
      throw Staging.arriving(sign);
    }
  }

  /** With versioning, MinIO goes on listing a prefix whose keys have all been deleted. */
  static boolean isPhantom(Location folder) throws IOException {
    Location above = folder.parent();
    return above != null
        && folder.mayBeAnEmptyFolder()
        && above.list(folder.name()).containsKey(folder.name())
        && folder.mayBeAnEmptyFolder();
  }

  /** A shell's {@code folder/*} brings markers, manifests and leftovers with it. */
  private boolean isWanted(String name) {
    if (FileNames.hasKnownEnding(name)) {
      return !OutputFolder.isBookkeeping(name);
    }
    return FileNames.isPlain(name) || (selection.format() != null && !FileNames.isLeftover(name));
  }

  /** A PATH, or a link below it, may lead into the middle of a table that a job is writing. */
  private void search(Location folder, @Nullable Location realParent, String prefix, boolean hidden)
      throws IOException {
    Location real = folder.real();
    if (realParent != null && realParent.equals(real.parent())) {
      searchEntries(folder, real, prefix, hidden);
      return;
    }
    int filesBefore = files.size();
    // Before the listing too, as a job that ends during that leaves no sign.
    Location sign = selection.allowIncomplete() ? null : staging.signAbove(real, List.of());
    // A failure's flag stays, and is held against the files.
    if (sign != null && !Staging.FAILURES.contains(sign.name())) {
      throw Staging.arriving(sign);
    }
    searchEntries(folder, real, prefix, hidden);
    refuseIfStagedAbove(real, files.subList(filesBefore, files.size()));
  }

  private void searchEntries(Location folder, Location real, String prefix, boolean hidden)
      throws IOException {
    if (!entered.add(real)) {
      throw new FileSystemLoopException(folder.toString());
    }
    folders.putIfAbsent(real, prefix);
    SortedMap<String, Location.Status> entries = folder.list("");
    if (entries.isEmpty() && folder.status() == null && !isPhantom(folder)) {
      throw new NoSuchFileException(folder.toString());
    }
    tables.refuseFolder(folder, real, entries.keySet());
    namesSeen.put(folder, entries.keySet());
    int filesBefore = files.size();
    int foundBefore = files.size() + folders.size();
    for (var entry : entries.entrySet()) {
      String name = entry.getKey();
      boolean hides = hidden || FileNames.isHidden(name);
      boolean isFolder = entry.getValue().kind() == Location.Kind.FOLDER;
      if (FileNames.isLeftover(name, entry.getValue())
          || (hides && selection.hidden() == Hidden.SKIP && !FileNames.isUnfinished(name))) {
        continue;
      }
      FileNames.checkDecoded(folder, name);
      if (FileNames.isUnfinished(name)) {
        refuseUnfinished(
            folder.resolve(name), entry.getValue(), entries.containsKey(Staging.SUCCESS));
      } else if (isFolder) {
        search(folder.resolve(name), real, prefix + name + "/", hides);
      } else if (!hides || entry.getValue().sizeBytes() > 0) {
        files.add(new Found(prefix + name, folder.resolve(name), hides, entry.getValue()));
      }
    }
    if (entries.containsKey(Staging.SUCCESS)) {
      hasSeenAJob = true;
      finished.add(real);
      if (!selection.allowIncomplete()) {
        Staging.checkNoJobSince(folder, entries, () -> files.subList(filesBefore, files.size()));
      }
    } else if (foundBefore == files.size() + folders.size()) {
      if (entries.values().stream().noneMatch(it -> it.kind() == Location.Kind.FILE)
          && isPhantom(folder)) {
        folders.remove(real);
      } else if (!hidden) {
        bare.add(real);
      }
    }
    entered.remove(real);
  }

  /** Whether a folder has come since, or a file that such a job may have been committing. */
  boolean hasMissed(boolean filesToo) throws IOException {
    for (var seen : namesSeen.entrySet()) {
      for (String name : seen.getKey().names()) {
        if (!seen.getValue().contains(name)
            && ((filesToo && !FileNames.isLeftover(name))
                || seen.getKey().resolve(name).isFolder())) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * The folders that Spark leaves when a write fails: empty, and in no finished job's, where others
   * have their {@code _SUCCESS}.
   */
  List<Location> aborted() {
    return finished.isEmpty()
        ? List.of()
        : bare.stream().filter(folder -> !isInFinished(folder)).toList();
  }

  private boolean isInFinished(@Nullable Location folder) {
    return folder != null && (finished.contains(folder) || isInFinished(folder.parent()));
  }

  private void refuseUnfinished(Location location, Location.Status status, boolean besideSuccess)
      throws IOException {
    hasSeenAJob = true;
    if (!selection.allowIncomplete()) {
      Staging.checkAbandoned(location, status, besideSuccess);
    }
  }

  /** Of a PATH with no known ending, which a shell's {@code folder/*} may have brought. */
  private boolean isHiddenData(String name, Location.Status status) {
    return status.sizeBytes() > 0
        && !FileNames.isLeftover(name)
        && selection.hidden() != Hidden.SKIP;
  }
}
