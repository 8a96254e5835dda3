package dev.permacode.pipeline.input;

import dev.permacode.pipeline.manifest.Claim;
import dev.permacode.pipeline.manifest.Sought;
import dev.permacode.store.Location;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;

/** Tells an input that is late from a PATH that was mistyped: only the first ever arrives. */
public final class Arrivals {
  private static final Pattern WILDCARD = Pattern.compile("[*?\\[]");

  private Arrivals() {}

  /** Whether there is no file at or below it that may be, or may become, data. */
  public static boolean holdsNothing(Location path) throws IOException {
    for (Location match : matchesOf(path)) {
      if (!match.isFolder()) {
        return false;
      }
      for (String name : match.names()) {
        if (!FileNames.isLeftover(name) && !holdsNothing(match.resolve(name))) {
          return false;
        }
      }
    }
    return true;
  }

  /** The real paths of the files that a reader of this PATH would take, once all have arrived. */
  public static Set<Location> dataAt(Location path) throws IOException {
    return dataAt(path, true);
  }

  /** A hidden name hides nothing in a PATH that was given. */
  private static Set<Location> dataAt(Location path, boolean given) throws IOException {
    Set<Location> files = new HashSet<>();
    for (Location match : matchesOf(path)) {
      String name = FileNames.onceWhole(match.name());
      boolean counts =
          FileNames.isPlain(name)
              || (given && !FileNames.isLeftover(name) && !FileNames.isUnfinished(name));
      if (counts && match.isFolder()) {
        for (String below : match.names()) {
          files.addAll(dataAt(match.resolve(below), false));
        }
      } else if (counts) {
        files.add(Objects.requireNonNull(match.parent()).resolve(name).real());
      }
    }
    // Hive's files have no ending, but nor have the notes that lie beside other programs'.
    if (files.stream().anyMatch(file -> FileNames.hasKnownEnding(file.name()))) {
      files.removeIf(file -> !FileNames.hasKnownEnding(file.name()));
    }
    return files;
  }

  /** Whether it is where a program keeps data that will have another name, which it doesn't say. */
  public static boolean isStaging(Location path) {
    return FileNames.isUnfinished(FileNames.onceWhole(path.name()));
  }

  /** Whether data at or below the PATH has yet to be given its name. */
  public static boolean holdsUnfinished(Location path) throws IOException {
    for (String name : path.isFolder() ? path.names() : List.<String>of()) {
      Location below = path.resolve(name);
      if (FileNames.isUnfinished(name)
          ? !holdsNothing(below)
          : FileNames.isPlain(name) && holdsUnfinished(below)) {
        return true;
      }
    }
    return false;
  }

  /** Where the data that is awaited at a PATH will be found. */
  public static Location destinationOf(Location path) {
    return isStaging(path) ? Objects.requireNonNull(path.parent()) : path;
  }

  /**
   * A shell passes on a pattern that matches nothing, so that stands for whatever matches later.
   */
  private static List<Location> matchesOf(Location path) throws IOException {
    Location parent = path.parent();
    if (path.status() != null) {
      return List.of(path);
    } else if (parent == null || !WILDCARD.matcher(path.toString()).find()) {
      return List.of();
    }
    Predicate<String> fits = fitting(path.name());
    List<Location> matches = new ArrayList<>();
    for (Location folder : matchesOf(parent)) {
      if (folder.isFolder()) {
        folder.names().stream().filter(fits).map(folder::resolve).forEach(matches::add);
      }
    }
    return matches;
  }

  private static Predicate<String> fitting(String pattern) {
    try {
      PathMatcher glob = FileSystems.getDefault().getPathMatcher("glob:" + pattern);
      return name -> name.startsWith(".") == pattern.startsWith(".") && glob.matches(Path.of(name));
    } catch (PatternSyntaxException noPattern) {
      return pattern::equals;
    }
  }

  /** Whether readers of the folder must wait for the claim's job. */
  static boolean isAwaited(Location folder, Claim claim) throws IOException {
    Sought sought = claim.sought().filter(Sought::passedOver).orElse(null);
    return sought == null || haveCome(folder, sought);
  }

  /** Whether any PATH that held nothing now holds something. */
  public static boolean haveCome(Location folder, Sought sought) throws IOException {
    for (String path : sought.absent()) {
      try {
        if (!holdsNothing(destinationOf(folder.resolve(path)))) {
          return true;
        }
      } catch (FileSystemException notThisUsers) {
        // Nothing shows that it has come.
      }
    }
    return false;
  }
}
