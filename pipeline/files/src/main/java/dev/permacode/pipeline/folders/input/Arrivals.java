package dev.permacode.pipeline.folders.input;

import dev.permacode.pipeline.folders.manifest.Claim;
import dev.permacode.store.Location;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;

/** For claims from before revisions, which wait for a PATH only if it was not mistyped. */
final class Arrivals {
  private static final Pattern WILDCARD = Pattern.compile("[*?\\[]");

  private Arrivals() {}

  /** Whether there is no file at or below it that may be, or may become, data. */
  private static boolean holdsNothing(Location path) throws IOException {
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

  /** Where the data that is awaited at a PATH will be found. */
  private static Location destinationOf(Location path) {
    return FileNames.isUnfinished(FileNames.onceWhole(path.name()))
        ? Objects.requireNonNull(path.parent())
        : path;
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
    Claim.Sought sought = claim.sought().filter(Claim.Sought::passedOver).orElse(null);
    if (sought == null) {
      return true;
    }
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
