package dev.permacode.pipeline.input;

import dev.permacode.pipeline.manifest.OutputFolder;
import dev.permacode.store.Location;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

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

  /** Refuses a pattern that would match files which are still arriving. */
  static void checkNoneStaged(Location pattern, List<Location> matches, Staging staging)
      throws IOException {
    Set<Location> read = matches.stream().map(Location::parent).collect(Collectors.toSet());
    List<Location> rest = new ArrayList<>();
    for (Location each = pattern;
        WILDCARD.matcher(each.toString()).find() || each.name().contains("="); ) {
      rest.addFirst(each);
      each = Objects.requireNonNull(each.parent());
      for (Location folder : foldersOf(each)) {
        Location sign = staging.stagedFor(folder.real(), rest);
        if (sign == null && rest.size() == 1 && !read.contains(folder)) {
          Location job = staging.firstJobIn(folder.real(), pattern);
          sign = job == null ? beingCopied(folder, pattern) : job;
        }
        if (sign != null) {
          throw Staging.arriving(sign);
        }
      }
    }
  }

  private static @Nullable Location beingCopied(Location folder, Location pattern)
      throws IOException {
    return Denials.ask(pattern, folder::names, Set.<String>of()).stream()
        .filter(name -> !FileNames.onceWhole(name).equals(name))
        .filter(name -> pattern.admits(FileNames.onceWhole(name)))
        .findFirst()
        .map(folder::resolve)
        .orElse(null);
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
