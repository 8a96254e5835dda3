package dev.permacode.pipeline.folders.input;

import dev.permacode.core.TableSigns;
import dev.permacode.pipeline.folders.manifest.OutputFolder;
import dev.permacode.store.Location;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * A pattern that the command has expanded itself, on a disk or in S3. It keeps what it saw in every
 * folder that it looked in, for {@link GlobCheck}. So {@link Globs} has nothing to guess.
 */
public final class Glob {
  /**
   * A folder that it has looked in.
   *
   * @param rest the names of the pattern that are still to be matched, from this folder down
   * @param signs those of its entries that may tell of a table, a job or hidden data
   */
  record Folder(
      Location location,
      List<NamePattern> rest,
      SortedMap<String, Location.Status> signs,
      boolean hasMatch) {
    boolean isLast() {
      return rest.size() == 1;
    }

    boolean isByPartition() {
      return rest.stream().anyMatch(NamePattern::isOfPartitions);
    }

    boolean isAnOutput() {
      return signs.keySet().stream().anyMatch(OutputFolder::isBookkeeping);
    }
  }

  private static final Set<String> NO_ENTRIES = Set.of(".", "..");

  private final Location pattern;
  private final boolean onlyFolders;
  private final Hidden hidden;

  /** In order, with their statuses. */
  final Map<Location, Location.Status> matches = new LinkedHashMap<>();

  /** Each comes after those below it, so the first that it looked in is the last. */
  final List<Folder> folders = new ArrayList<>();

  private Glob(Location pattern, boolean onlyFolders, Hidden hidden) {
    this.pattern = pattern;
    this.onlyFolders = onlyFolders;
    this.hidden = hidden;
  }

  /** Null if the path is no pattern. What exists as it is spelled stands for itself. */
  static @Nullable Glob expand(Location path, boolean onlyFolders, Hidden hidden)
      throws IOException {
    List<String> names = new ArrayList<>();
    Location top = path;
    while (isBelowTheTop(top)) {
      names.addFirst(top.name());
      top = Objects.requireNonNull(top.parent());
    }
    if (names.stream().noneMatch(NamePattern::hasWildcard)) {
      return null;
    }
    Glob glob = new Glob(path, onlyFolders, hidden);
    glob.lookIn(top, names.stream().map(NamePattern::of).toList());
    return glob;
  }

  /** The first folder that a pattern looks in, or null if the path is no pattern. */
  public static @Nullable Location topOf(Location path) throws IOException {
    boolean isPattern = false;
    Location top = path;
    while (isBelowTheTop(top)) {
      isPattern |= NamePattern.hasWildcard(top.name());
      top = Objects.requireNonNull(top.parent());
    }
    return isPattern ? top : null;
  }

  private static boolean isBelowTheTop(Location path) throws IOException {
    return NamePattern.hasWildcard(path.toString()) && path.status() == null;
  }

  public Location pattern() {
    return pattern;
  }

  private void lookIn(Location folder, List<NamePattern> rest) throws IOException {
    NamePattern next = rest.getFirst();
    List<NamePattern> below = rest.subList(1, rest.size());
    if (NO_ENTRIES.contains(next.text()) && !below.isEmpty()) {
      lookIn(folder.resolve(next.text()), below);
      return;
    }
    SortedMap<String, Location.Status> entries =
        SomeEntries.named(folder, name -> next.admits(name) || isSign(name));
    boolean isAnOutput = entries.keySet().stream().anyMatch(OutputFolder::isBookkeeping);
    int matchesBefore = matches.size();
    for (var entry : entries.entrySet()) {
      String name = entry.getKey();
      Location.Status status = entry.getValue();
      if (next.admits(name)
          && !(onlyFolders && status.kind() == Location.Kind.FILE)
          && !isPassedOver(name, status, rest, isAnOutput)) {
        FileNames.checkDecoded(folder, name);
        // A link that leads nowhere may be a folder's. As a match, it is refused as a PATH is.
        if (below.isEmpty() || status.kind() == Location.Kind.OTHER) {
          matches.put(folder.resolve(name), status);
        } else if (status.kind() == Location.Kind.FOLDER) {
          lookIn(folder.resolve(name), below);
        }
      }
    }
    entries.keySet().removeIf(name -> !isSign(name));
    folders.add(new Folder(folder, rest, entries, matches.size() > matchesBefore));
  }

  /**
   * The folders below the first in which there is nothing for the pattern to choose from. They are
   * {@linkplain Search searched} as PATHs are.
   */
  List<Location> bareFolders() throws IOException {
    List<Location> bare = new ArrayList<>();
    for (Folder folder : folders.subList(0, folders.size() - 1)) {
      boolean mayChooseStaged =
          folder.isByPartition()
              && folder.signs.keySet().stream().anyMatch(FileNames::isUnfinished);
      if (!folder.hasMatch
          && !mayChooseStaged
          && folder.location.names().stream().noneMatch(FileNames::isPlain)) {
        bare.add(folder.location);
      }
    }
    return bare;
  }

  private static boolean isSign(String name) {
    return TableSigns.mayBeOne(name)
        || FileNames.isUnfinished(name)
        || (FileNames.isHidden(name) && !name.endsWith(".crc"));
  }

  /** A wildcard takes just what a search of the folder would. */
  private boolean isPassedOver(
      String name, Location.Status status, List<NamePattern> rest, boolean isAnOutput) {
    NamePattern next = rest.getFirst();
    if (name.equals(next.text())) {
      return false;
    } else if (OutputFolder.isBookkeeping(name)) {
      // As a PATH, a manifest stands for all of its files.
      return rest.size() > 1 || (name.startsWith(".") && !next.spellsOut(name));
    }
    boolean isEmpty = status.kind() != Location.Kind.FOLDER && status.sizeBytes() == 0;
    return FileNames.isUnfinished(name)
        || FileNames.isLeftover(name, status)
        || ((hidden != Hidden.READ || isEmpty) && isStrayHidden(name, status, next, isAnOutput));
  }

  /**
   * An output's own files may have such names, as a group's bitmap may. Its manifests judge them.
   */
  static boolean isStrayHidden(
      String name, Location.Status status, NamePattern next, boolean isInAnOutput) {
    return FileNames.isHidden(name)
        && !next.spellsOut(name)
        && !(isInAnOutput && status.kind() == Location.Kind.FILE && FileNames.hasKnownEnding(name));
  }
}
