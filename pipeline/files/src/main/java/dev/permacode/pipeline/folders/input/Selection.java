package dev.permacode.pipeline.folders.input;

import dev.permacode.pipeline.dataset.DatasetSource;
import dev.permacode.pipeline.dataset.InputFile;
import dev.permacode.pipeline.dataset.Inputs;
import dev.permacode.pipeline.dataset.Part;
import dev.permacode.store.Location;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Which files a task is to read.
 *
 * @param given the PATHs, of which some may be patterns
 * @param onlyFolders those of them that ended in a slash. As patterns, they match no files.
 * @param paths the files and folders that those stood for when they were last {@link #expanded}
 * @param globs what each pattern saw then. One with no match is among the paths as it is.
 * @param piped a copy of standard input, if that is read too
 * @param format the ending for files that have no known one, as Hive's have none. If all have one,
 *     it overrules theirs.
 * @param allowIncomplete whether to take what there is of an output or an input that is not whole
 * @param reader {@linkplain Unfinished#writerOf stands for} the command that reads them, if that
 *     has left a note
 */
public record Selection(
    List<Location> given,
    Set<Location> onlyFolders,
    List<Location> paths,
    List<Glob> globs,
    @Nullable InputFile piped,
    @Nullable String format,
    Hidden hidden,
    boolean allowIncomplete,
    String reader)
    implements DatasetSource {

  public Selection(
      List<Location> paths,
      @Nullable InputFile piped,
      @Nullable String format,
      Hidden hidden,
      boolean allowIncomplete) {
    this(paths, Set.of(), paths, List.of(), piped, format, hidden, allowIncomplete, "");
  }

  @Override
  public Inputs values(Part part) throws IOException {
    return FolderSearch.ofValues(this, part);
  }

  @Override
  public Inputs valuesOrNone(Part part) throws IOException {
    return FolderSearch.ofValuesOrNone(this, part);
  }

  @Override
  public Inputs codes() throws IOException {
    return FolderSearch.ofCodes(this);
  }

  /** With what its patterns match now. */
  public Selection expanded() throws IOException {
    List<Location> all = new ArrayList<>();
    List<Glob> patterns = new ArrayList<>();
    for (Location path : given) {
      Glob glob = Glob.expand(path, onlyFolders.contains(path), hidden);
      if (glob != null) {
        patterns.add(glob);
      }
      all.addAll(glob == null || glob.matches.isEmpty() ? List.of(path) : glob.matches.keySet());
    }
    return new Selection(
        given, onlyFolders, all, patterns, piped, format, hidden, allowIncomplete, reader);
  }

  /**
   * Takes from the PATHs' texts what a location doesn't keep: a last slash.
   *
   * @param texts one for each of {@link #given}
   */
  public Selection spelled(List<String> texts) {
    Set<Location> folders = new HashSet<>(given);
    for (int i = 0; i < given.size(); i++) {
      if (!texts.get(i).endsWith("/") && !texts.get(i).endsWith("/.")) {
        folders.remove(given.get(i));
      }
    }
    return new Selection(
        given, folders, paths, globs, piped, format, hidden, allowIncomplete, reader);
  }

  /** The paths that patterns have found, with the statuses that they were listed with. */
  Map<Location, Location.Status> matched() {
    Map<Location, Location.Status> matched = new HashMap<>();
    globs.forEach(glob -> matched.putAll(glob.matches));
    return matched;
  }

  /** The folders that its patterns have looked in, if it has nothing else, and none has a match. */
  public Set<Location> foldersIfUnmatched() {
    return piped != null || globs.size() < given.size() || !matched().isEmpty()
        ? Set.of()
        : globs.stream()
            .flatMap(glob -> glob.folders.stream())
            .map(Glob.Folder::location)
            .collect(Collectors.toSet());
  }

  /** The PATHs that came as they are, perhaps from a shell's glob, or that match nothing. */
  List<Location> literals() {
    return given.stream().filter(Set.copyOf(paths)::contains).toList();
  }

  Selection without(Set<Location> some) {
    List<Glob> kept = globs.stream().filter(glob -> !some.contains(glob.pattern())).toList();
    return new Selection(
        except(given, some),
        onlyFolders,
        except(paths, some),
        kept,
        piped,
        format,
        hidden,
        allowIncomplete,
        reader);
  }

  private static List<Location> except(List<Location> all, Set<Location> some) {
    return all.stream().filter(path -> !some.contains(path)).toList();
  }

  public Selection readBy(String request) {
    return new Selection(
        given, onlyFolders, paths, globs, piped, format, hidden, allowIncomplete, request);
  }

  public static Selection of(Location... paths) {
    return new Selection(List.of(paths), null, null, Hidden.REFUSE, false);
  }
}
