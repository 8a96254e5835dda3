package dev.permacode.pipeline.folders.input;

import dev.permacode.core.PermacodeException;
import dev.permacode.formats.Formats;
import dev.permacode.pipeline.folders.manifest.OutputFolder;
import dev.permacode.pipeline.folders.manifest.Revision;
import dev.permacode.store.Location;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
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
 * A shell's glob finds nothing in the folder of an hour that failed before it had a file, nor in
 * one that spells a name otherwise. So this looks at the folders beside those of the PATHs. It is a
 * guess, and is not to grow: a quoted pattern is a {@link Glob}, which is exact.
 */
public final class Globs {
  private static final Pattern NUMBER = Pattern.compile("[0-9]+");

  /** A partition, a number or a date. Other folders side by side may have nothing in common. */
  private static final Pattern ONE_OF_MANY = Pattern.compile("(?s).+=.*|[0-9][0-9T_.:-]*");

  /** Of folders between a glob's wildcards. */
  private static final int MOST_FIXED_NAMES = 1;

  /** The PATHs, and the folders above them, from the PATHs up to the one that has them all. */
  private final List<Set<Location>> levels;

  private final Predicate<Unfinished> isAwaited;
  private final SortedMap<String, Unfinished> unfinished = new TreeMap<>();

  /** The folders that are like those of the PATHs, and those themselves. */
  private final List<Location> alike = new ArrayList<>();

  /**
   * Whether the PATHs are files below one of these folders, as a glob's are if no other has a
   * match.
   */
  private final boolean alone;

  private final TreeSet<String> named;

  /** Whether the PATHs lack one that a glob over all the folders would have found. */
  private boolean chosen;

  private Globs(List<Set<Location>> levels, boolean alone, Predicate<Unfinished> isAwaited)
      throws IOException {
    this.levels = List.copyOf(levels);
    this.alone = alone;
    this.isAwaited = isAwaited;
    named = new TreeSet<>();
    levels.get(1).forEach(each -> named.add(sortKey(each)));
    List<Location> folders = List.copyOf(levels.getLast());
    for (int level = levels.size() - 2; level >= 0; level--) {
      folders = visit(folders, level);
    }
  }

  /**
   * Of the folder that has all of the PATHs, and then of each above that their glob may have had.
   */
  private static List<Globs> widening(Set<Location> paths, Predicate<Unfinished> isAwaited)
      throws IOException {
    List<Set<Location>> levels = new ArrayList<>(List.of(paths));
    boolean files = !paths.iterator().next().isFolder();
    while (levels.getLast().size() > 1 || (files && levels.size() < 2)) {
      levels.add(parentsOf(levels.getLast()));
    }
    List<Globs> globs = new ArrayList<>();
    if (levels.size() >= 3) {
      globs.add(new Globs(levels, false, isAwaited));
    }
    int fixedNames = 0;
    while (files
        && (globs.isEmpty() || !globs.getLast().chosen)
        && fixedNames <= MOST_FIXED_NAMES) {
      Location folder = levels.getLast().iterator().next();
      Location parent = folder.parent();
      if (parent == null) {
        break;
      }
      levels.add(Set.of(parent));
      if (isOneOfMany(folder.name())) {
        globs.add(new Globs(levels, true, isAwaited));
      } else {
        fixedNames++;
      }
    }
    return globs;
  }

  public static boolean isOneOfMany(String folder) {
    return ONE_OF_MANY.matcher(folder).matches();
  }

  /** Whether these are all that the folder has with their ending, as a glob's files are. */
  static boolean areAllOfTheirKind(Location folder, Set<String> named) throws IOException {
    String one = named.iterator().next();
    Set<String> entries = Denials.ask(folder.resolve(one), folder::names, Set.of());
    return !entries.isEmpty()
        && entries.stream()
            .filter(name -> FileNames.isPlain(name) && endingOf(name).equals(endingOf(one)))
            .allMatch(named::contains);
  }

  private static String endingOf(String name) {
    return name.contains(".") ? name.substring(name.lastIndexOf('.')) : "";
  }

  private static Set<Location> parentsOf(Set<Location> locations) {
    return locations.stream()
        .map(each -> Objects.requireNonNull(each.parent()))
        .collect(Collectors.toSet());
  }

  private static List<Globs> of(List<Location> paths, Predicate<Unfinished> isAwaited)
      throws IOException {
    record Level(Location top, int depth) {}
    Map<Level, Set<Location>> byDepth = new HashMap<>();
    for (Location path : paths.stream().filter(each -> !OutputFolder.isInRecords(each)).toList()) {
      Location spelled = path.aliases().getFirst();
      Location top = spelled;
      int depth = 0;
      for (Location above = spelled.parent(); above != null; above = above.parent()) {
        top = above;
        depth++;
      }
      byDepth.computeIfAbsent(new Level(top, depth), _ -> new HashSet<>()).add(spelled);
    }
    List<Globs> globs = new ArrayList<>();
    for (Set<Location> some : byDepth.values()) {
      globs.addAll(widening(some, isAwaited));
    }
    return globs;
  }

  /** Refuses PATHs that pass over an unfinished job, or a restated one. */
  static void checkNoneSkipped(Selection selection, Predicate<Unfinished> isAwaited)
      throws IOException {
    for (Globs glob : of(selection.literals(), isAwaited)) {
      for (Unfinished skipped : glob.unfinished.values()) {
        if (glob.covers(skipped.folder().location())) {
          throw glob.alone ? skipped.refusalBeside() : skipped.refusal();
        }
      }
      glob.checkNoneRestated();
    }
    checkNoneRestatedBeside(
        selection.literals().stream()
            .filter(path -> Formats.knows(path.name()))
            .collect(Collectors.toSet()));
  }

  private void checkNoneRestated() throws IOException {
    Predicate<String> isAlike = likenessTo(levels.getFirst(), true);
    for (Location folder : alike) {
      if (!levels.get(1).contains(folder) && covers(folder)) {
        checkNoneRenamed(folder, namesIn(folder), _ -> true, isAlike);
      }
    }
  }

  /** In the files' own folders, if they are all that one pattern finds there. */
  private static void checkNoneRestatedBeside(Set<Location> files) throws IOException {
    if (files.size() < 2) {
      return;
    }
    Map<Location, Set<String>> leftOut = new HashMap<>();
    for (Location file : files) {
      Location folder = Objects.requireNonNull(file.parent());
      Set<String> names = leftOut.get(folder);
      if (names == null) {
        names = new TreeSet<>(Denials.ask(file, folder::names, Set.of()));
        leftOut.put(folder, names);
      }
      names.remove(file.name());
    }
    // Hours 10 and 11 have a digit in common that their pattern need not have had.
    List<String> given = files.stream().map(Location::name).toList();
    for (UnaryOperator<String> blur :
        List.of(UnaryOperator.<String>identity(), name -> NUMBER.matcher(name).replaceAll("0"))) {
      Predicate<String> narrowest = narrowestPattern(given.stream().map(blur).toList());
      Predicate<String> admits = name -> narrowest.test(blur.apply(name));
      if (leftOut.values().stream()
          .flatMap(Set::stream)
          .filter(FileNames::isPlain)
          .noneMatch(admits)) {
        for (var folder : leftOut.entrySet()) {
          checkNoneRenamed(folder.getKey(), folder.getValue(), _ -> true, admits);
        }
      }
    }
  }

  /** With the start and the end that all of the names have. */
  private static Predicate<String> narrowestPattern(List<String> names) {
    String start = commonStart(names);
    String end = reversed(commonStart(names.stream().map(Globs::reversed).toList()));
    return name -> name.startsWith(start) && name.endsWith(end);
  }

  private static String commonStart(List<String> names) {
    String least = Collections.min(names);
    int differsAt = Arrays.mismatch(least.toCharArray(), Collections.max(names).toCharArray());
    return differsAt < 0 ? least : least.substring(0, differsAt);
  }

  private static String reversed(String name) {
    return new StringBuilder(name).reverse().toString();
  }

  /** A pattern that ends in {@code events.csv} doesn't match {@code events.r2.csv}. */
  static void checkNoneRenamed(
      Location folder, Set<String> names, Predicate<String> isLeftOut, Predicate<String> isMeant)
      throws IOException {
    for (String name : names) {
      String before = Revision.nameBefore(name);
      if (Formats.knows(name)
          && !before.equals(name)
          && isMeant.test(before)
          && isLeftOut.test(name)
          && new OutputFolder(folder).hasRecords()) {
        throw PermacodeException.invalid(
            "These PATHs pass over %s, which a revision has renamed from %s."
                    .formatted(folder.resolve(name), before)
                + " Name the folders themselves, or leave it out with --allow-incomplete.");
      }
    }
  }

  /** Where it is denied, the shell could not have looked either. */
  private <R> R ask(Denials.Question<R> question, R ifShut) throws IOException {
    return Denials.ask(levels.getFirst().iterator().next(), question, ifShut);
  }

  private Set<String> namesIn(Location folder) throws IOException {
    return ask(folder::names, Set.of());
  }

  /** Is given the names in a folder that the PATHs leave out, and those of theirs that it lacks. */
  @FunctionalInterface
  public interface Misses {
    void check(Location folder, Set<String> leftOut, Set<String> lacking);
  }

  /** For each folder that a glob of such files has looked in, or would have. */
  public static void forEachFolder(Selection selection, Predicate<Location> such, Misses misses)
      throws IOException {
    Set<Location> all = Set.copyOf(selection.paths());
    for (Glob glob : selection.globs()) {
      Set<String> wanted =
          glob.matches.keySet().stream()
              .filter(such)
              .map(Location::name)
              .collect(Collectors.toSet());
      for (Glob.Folder folder : glob.folders.stream().filter(Glob.Folder::isLast).toList()) {
        compare(folder.location(), folder.location()::names, wanted, all, misses);
      }
    }
    for (Globs glob : of(selection.literals().stream().filter(such).toList(), _ -> false)) {
      Set<Location> paths = glob.levels.getFirst();
      Set<String> wanted = paths.stream().map(Location::name).collect(Collectors.toSet());
      for (Location folder : glob.alike.stream().filter(glob::covers).toList()) {
        compare(folder, () -> glob.namesIn(folder), wanted, paths, misses);
      }
    }
  }

  private static void compare(
      Location folder,
      Denials.Question<Set<String>> names,
      Set<String> wanted,
      Set<Location> paths,
      Misses misses)
      throws IOException {
    Set<String> lacking = new HashSet<>(wanted);
    lacking.removeIf(name -> paths.contains(folder.resolve(name)));
    Set<String> leftOut = new TreeSet<>(lacking.isEmpty() ? Set.of() : names.ask());
    lacking.removeAll(leftOut);
    leftOut.removeIf(name -> paths.contains(folder.resolve(name)));
    misses.check(folder, leftOut, lacking);
  }

  /** Any folder, if the PATHs are all that there is, or else one that lies between theirs. */
  private boolean covers(Location folder) {
    String key = sortKey(folder);
    return !chosen || (named.floor(key) != null && named.ceiling(key) != null);
  }

  /** Spark and Hive write no leading zeros, and hour=9 comes before hour=10. */
  private static String sortKey(Location folder) {
    return NUMBER
        .matcher(folder.toString())
        .replaceAll(number -> "%20s".formatted(number.group()).replace(' ', '0'));
  }

  /** Returns the folders of that level, in those of the level above. */
  private List<Location> visit(List<Location> parents, int level) throws IOException {
    Set<Location> given = levels.get(level);
    Predicate<String> isAlike = likenessTo(given, level == 0);
    List<Location> found = new ArrayList<>();
    for (Location parent : parents) {
      if (alone && chosen) {
        break;
      }
      boolean isNamed = levels.get(level + 1).contains(parent);
      if (!isNamed) {
        for (Unfinished run :
            ask(() -> Unfinished.awaitedIn(new OutputFolder(parent)), List.<Unfinished>of())) {
          // A folder that is only being written again had no match when it was whole.
          if (isAwaited.test(run)
              && (!alone || run.failed() || run.folder().manifestFiles().isEmpty())) {
            unfinished.put(parent.toString(), run);
          }
        }
      }
      if (level == 0) {
        alike.add(parent);
        if (isNamed || chosen || unfinished.containsKey(parent.toString())) {
          continue;
        }
      }
      for (String name : namesIn(parent)) {
        Location below = parent.resolve(name);
        if (given.contains(below) || (isAlike.test(name) && FileNames.isPlain(name))) {
          chosen |= level == 0;
          if (level > 0 && ask(below::isFolder, false)) {
            found.add(below);
          }
        }
      }
    }
    return found;
  }

  /** What one pattern for all of these names would also match. */
  private Predicate<String> likenessTo(Set<Location> named, boolean last) {
    Set<String> names = named.stream().map(Location::name).collect(Collectors.toSet());
    // A group has the same name in each folder. A table's file may be alone in its own.
    if (last && names.size() == 1 && !(alone && names.stream().allMatch(Formats::knows))) {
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
