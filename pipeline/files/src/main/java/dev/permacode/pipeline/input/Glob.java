package dev.permacode.pipeline.input;

import dev.permacode.pipeline.manifest.OutputFolder;
import dev.permacode.store.Location;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A pattern that the command has expanded itself, so that {@link Globs} has nothing to guess. */
final class Glob {
  private static final Pattern WILDCARD = Pattern.compile("[*?\\[]");

  private final Location pattern;
  private final Selection selection;

  /** Those that its last name is looked for in. */
  final List<Location> folders;

  private Glob(Location pattern, Selection selection) throws IOException {
    this.pattern = pattern;
    this.selection = selection;
    folders = foldersOf(Objects.requireNonNull(pattern.parent()));
  }

  static List<Glob> in(Selection selection) throws IOException {
    List<Glob> globs = new ArrayList<>();
    for (Location pattern : selection.patterns()) {
      globs.add(new Glob(pattern, selection));
    }
    return globs;
  }

  private static List<Location> foldersOf(Location pattern) throws IOException {
    List<Location> folders = new ArrayList<>();
    for (Location match : pattern.matches()) {
      if (match.equals(pattern)
          || (!OutputFolder.isInRecords(match.resolve("_")) && match.isFolder())) {
        folders.add(match);
      }
    }
    return folders;
  }

  /** Refuses a pattern that finds nothing in a folder for which a job is staging files. */
  static void checkNoneStaged(Location pattern, List<Location> matches, Staging staging)
      throws IOException {
    Set<Location> withMatches = new HashSet<>();
    for (Location match : matches) {
      Stream.iterate(match, Objects::nonNull, Location::parent).forEach(withMatches::add);
    }
    for (Location each = pattern; WILDCARD.matcher(each.toString()).find(); ) {
      each = Objects.requireNonNull(each.parent());
      for (Location folder : foldersOf(each)) {
        Location sign =
            withMatches.contains(folder) ? null : staging.signAround(folder.real(), List.of());
        if (sign != null) {
          throw Staging.arriving(sign);
        }
      }
    }
  }

  Set<Location> matches() {
    Set<Location> parents = Set.copyOf(folders);
    return selection.paths().stream()
        .filter(
            path ->
                path.parent() != null
                    && parents.contains(path.parent())
                    && pattern.admits(path.name()))
        .collect(Collectors.toSet());
  }

  /** Refuses it if it passes over an unfinished job, or a restated one. */
  void checkNoneSkipped(Predicate<Unfinished> isAwaited) throws IOException {
    Set<Location> matches = matches();
    Set<Location> read = matches.stream().map(Location::parent).collect(Collectors.toSet());
    List<Location> skipped = new ArrayList<>(folders);
    skipped.removeAll(read);
    for (Location folder : folders) {
      Globs.checkNoneRenamed(
          folder,
          folder.names(),
          name -> !pattern.admits(name) && !selection.paths().contains(folder.resolve(name)),
          pattern::admits);
    }
    for (Location above = Objects.requireNonNull(pattern.parent()).parent();
        above != null;
        above = above.parent()) {
      List<Location> passed = foldersOf(above);
      if (passed.contains(above)) {
        break;
      }
      skipped.addAll(passed);
    }
    for (Location folder : skipped) {
      boolean hasMatch = read.stream().anyMatch(each -> folder.nameOf(each).isPresent());
      for (Unfinished run :
          hasMatch ? List.<Unfinished>of() : Unfinished.awaitedIn(new OutputFolder(folder))) {
        if (isAwaited.test(run)) {
          throw run.refusal();
        }
      }
    }
  }
}
