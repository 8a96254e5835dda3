package dev.permacode.pipeline.input;

import dev.permacode.core.PermacodeException;
import dev.permacode.pipeline.manifest.OutputFolder;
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

  /** What a listing puts in the place of a byte that is not UTF-8. */
  private static final String UNDECODED = "\uFFFD";

  final Location path;
  final List<Found> files = new ArrayList<>();

  /** Each folder that was searched, by its real location, with what its files' names start with. */
  final Map<Location, String> folders = new LinkedHashMap<>();

  /** The folders with no data and no folder in them. */
  private final List<Location> bare = new ArrayList<>();

  /** Those in which a job of Spark's or Hadoop's has finished. */
  private final Set<Location> finished = new HashSet<>();

  private static final String SUCCESS = "_SUCCESS";

  private final Map<Location, Set<String>> namesSeen = new LinkedHashMap<>();
  private final Selection selection;
  private final Set<Location> entered = new HashSet<>();

  /** The searches of one selection share the folders above them that are known to be no tables. */
  Search(Location path, Selection selection, Set<Location> noTables) throws IOException {
    this.path = path;
    this.selection = selection;
    Tables.refuseIfMarker(path);
    Location.Status status = path.status();
    if (OutputFolder.isInRecords(path)) {
      return;
    } else if (status != null && FileNames.isUnfinished(path.name())) {
      refuseUnfinished(path, status);
    } else if (status != null && status.kind() == Location.Kind.FOLDER) {
      if (!FileNames.isLeftoverFolder(path.name())) {
        Tables.refuseAbove(path.real(), noTables);
        search(path, "", false);
      }
    } else if (isWanted(path.name()) || (status == null && !FileNames.isLeftover(path.name()))) {
      files.add(new Found(path.name(), path, false, status));
    }
  }

  /** A shell's {@code folder/*} brings markers, manifests and leftovers with it. */
  private boolean isWanted(String name) {
    if (FileNames.hasKnownEnding(name)) {
      return !OutputFolder.isBookkeeping(name);
    }
    return FileNames.isPlain(name) || (selection.format() != null && !FileNames.isLeftover(name));
  }

  private void search(Location folder, String prefix, boolean hidden) throws IOException {
    Location real = folder.real();
    if (!entered.add(real)) {
      throw new FileSystemLoopException(folder.toString());
    }
    folders.putIfAbsent(real, prefix);
    SortedMap<String, Location.Status> entries = folder.list("");
    if (entries.isEmpty() && folder.status() == null) {
      throw new NoSuchFileException(folder.toString());
    }
    Tables.refuse(folder, entries.keySet());
    namesSeen.put(folder, entries.keySet());
    int foundBefore = files.size() + folders.size();
    for (var entry : entries.entrySet()) {
      String name = entry.getKey();
      boolean hides = hidden || FileNames.isHidden(name);
      boolean isFolder = entry.getValue().kind() == Location.Kind.FOLDER;
      boolean leftover = isFolder ? FileNames.isLeftoverFolder(name) : FileNames.isLeftover(name);
      if (leftover
          || (hides && selection.hidden() == Hidden.SKIP && !FileNames.isUnfinished(name))) {
        continue;
      }
      if (name.contains(UNDECODED) && folder.resolve(name).status() == null) {
        throw PermacodeException.invalid(
            folder.resolve(name) + " has a name that is not UTF-8. Rename it, as convmv does.");
      }
      if (FileNames.isUnfinished(name)) {
        refuseUnfinished(folder.resolve(name), entry.getValue());
      } else if (isFolder) {
        search(folder.resolve(name), prefix + name + "/", hides);
      } else if (!hides || mayBeData(name, entry.getValue())) {
        files.add(new Found(prefix + name, folder.resolve(name), hides, entry.getValue()));
      }
    }
    if (entries.containsKey(SUCCESS)) {
      finished.add(real);
    } else if (!hidden && foundBefore == files.size() + folders.size()) {
      bare.add(real);
    }
    entered.remove(real);
  }

  /** Whether a folder has come since, with records of its own or for the one that it is in. */
  boolean hasMissedAFolder() throws IOException {
    for (var seen : namesSeen.entrySet()) {
      for (String name : seen.getKey().names()) {
        if (!seen.getValue().contains(name) && seen.getKey().resolve(name).isFolder()) {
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

  /** Some jobs leave their staging folders behind, with nothing but folders in them. */
  private void refuseUnfinished(Location location, Location.Status status) throws IOException {
    if (selection.allowIncomplete()) {
      return;
    }
    // Hadoop's is empty between two tasks.
    boolean running =
        location.name().equals("_temporary")
            && Objects.requireNonNull(location.parent()).resolve(SUCCESS).status() == null;
    if (running || status.kind() != Location.Kind.FOLDER) {
      throw PermacodeException.invalid(
          location
              + " shows that data is still arriving, or that its writer failed. Try again once it"
              + " is whole, remove it if it is stale, or pass over it with --allow-incomplete.");
    }
    for (var entry : location.list("").entrySet()) {
      if (!FileNames.isLeftover(entry.getKey())) {
        refuseUnfinished(location.resolve(entry.getKey()), entry.getValue());
      }
    }
  }

  /** Of a file whose own name, or whose folder's, is hidden. */
  private boolean mayBeData(String name, Location.Status status) {
    return status.sizeBytes() > 0
        && (FileNames.hasKnownEnding(name)
            || (selection.format() != null && !name.startsWith(".")));
  }
}
