package dev.permacode.pipeline.input;

import dev.permacode.formats.store.Location;
import dev.permacode.pipeline.manifest.Claim;
import dev.permacode.pipeline.manifest.Ledger;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * A shell's glob finds nothing in the folder of an hour that failed before it had a file. So where
 * PATHs lie in several folders side by side, this looks for claims in the folders beside those.
 */
final class Globs {
  private static final Pattern NUMBER = Pattern.compile("[0-9]+");

  /** The PATHs, and the folders above them, from the PATHs up to the one that has them all. */
  private final List<Set<Location>> levels = new ArrayList<>();

  private final Predicate<Claim> isAwaited;
  private final SortedMap<String, Unfinished> unfinished = new TreeMap<>();

  /** Whether the PATHs lack one that a glob over all the folders would have found. */
  private boolean chosen;

  private record Unfinished(Location folder, Claim claim) {}

  private Globs(Set<Location> paths, Predicate<Claim> isAwaited) {
    this.isAwaited = isAwaited;
    levels.add(paths);
    while (levels.getLast().size() > 1) {
      levels.add(
          levels.getLast().stream()
              .map(each -> Objects.requireNonNull(each.parent()))
              .collect(Collectors.toSet()));
    }
  }

  /**
   * Refuses PATHs that pass over an unfinished job: any, if they are all that there is, or else one
   * whose folder lies between theirs.
   */
  static void checkNoneSkipped(List<Location> paths, Predicate<Claim> isAwaited)
      throws IOException {
    Map<Integer, Set<Location>> byDepth = new HashMap<>();
    for (Location path : paths) {
      Location spelled = path.aliases().getFirst();
      int depth = 0;
      for (Location above = spelled.parent(); above != null; above = above.parent()) {
        depth++;
      }
      byDepth.computeIfAbsent(depth, _ -> new HashSet<>()).add(spelled);
    }
    for (Set<Location> alike : byDepth.values()) {
      new Globs(alike, isAwaited).check();
    }
  }

  private void check() throws IOException {
    if (levels.size() < 3) {
      return;
    }
    List<Location> folders = List.copyOf(levels.getLast());
    for (int level = levels.size() - 2; level >= 0; level--) {
      folders = visit(folders, level);
    }
    TreeSet<String> named =
        levels.get(1).stream().map(Globs::sortKey).collect(Collectors.toCollection(TreeSet::new));
    for (Unfinished skipped : unfinished.values()) {
      String key = sortKey(skipped.folder);
      if (!chosen || (named.floor(key) != null && named.ceiling(key) != null)) {
        throw Outputs.unfinished(skipped.folder, skipped.claim);
      }
    }
  }

  /** Spark and Hive write no leading zeros, and hour=9 comes before hour=10. */
  private static String sortKey(Location folder) {
    return NUMBER
        .matcher(folder.toString())
        .replaceAll(number -> "%20s".formatted(number.group()).replace(' ', '0'));
  }

  /** Returns the folders of that level, in those of the level above. */
  private List<Location> visit(List<Location> parents, int level) throws IOException {
    Set<Location> named = levels.get(level);
    Predicate<String> isAlike = likenessTo(named, level == 0);
    List<Location> found = new ArrayList<>();
    for (Location parent : parents) {
      try {
        boolean isNamed = levels.get(level + 1).contains(parent);
        if (!isNamed) {
          for (Claim claim : new Ledger(parent).claims()) {
            if (isAwaited.test(claim) && Arrivals.isAwaited(parent, claim)) {
              unfinished.put(parent.toString(), new Unfinished(parent, claim));
            }
          }
        }
        if (level == 0 && (isNamed || chosen || unfinished.containsKey(parent.toString()))) {
          continue;
        }
        for (var entry : parent.list("").entrySet()) {
          Location below = parent.resolve(entry.getKey());
          if (named.contains(below)
              || (FileNames.isPlain(entry.getKey()) && isAlike.test(entry.getKey()))) {
            chosen |= level == 0;
            if (entry.getValue().kind() == Location.Kind.FOLDER) {
              found.add(below);
            }
          }
        }
      } catch (AccessDeniedException soNoGlob) {
        // The shell could not have looked there either.
      }
    }
    return found;
  }

  /** What one pattern for all of these names would also match. */
  private static Predicate<String> likenessTo(Set<Location> named, boolean last) {
    Set<String> names = named.stream().map(Location::name).collect(Collectors.toSet());
    if (last && names.size() == 1) {
      return names::contains;
    }
    UnaryOperator<String> kindOf =
        last
            ? name -> name.replaceFirst("^[^.]*", "")
            : name ->
                name.contains("=")
                    ? name.substring(0, name.indexOf('='))
                    : name.replaceFirst("[0-9].*", "");
    Set<String> kinds = names.stream().map(kindOf).collect(Collectors.toSet());
    return name -> kinds.size() > 1 || kinds.contains(kindOf.apply(name));
  }
}
