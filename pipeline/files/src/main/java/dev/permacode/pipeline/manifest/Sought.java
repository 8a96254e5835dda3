package dev.permacode.pipeline.manifest;

import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * The PATHs of a job that has no id to be known by, and whose rows are missed if it fails.
 *
 * @param paths the {@linkplain PathDigests digests} of their real paths, but for the absent
 * @param absent the real paths of those that held nothing when it failed
 * @param passedOver whether a job has since finished without them. They may have been mistyped, so
 *     its rows are then missed only once one of them holds something.
 * @param outputs a digest of the names of the files that it was to write, or else empty
 * @param found the digests of the files at the other PATHs, if one was a program's staging folder.
 *     A glob gave that, and will give other PATHs to the retry.
 * @param staged if some of its data had no name yet, the digests of all the places that it read
 */
public record Sought(
    Set<String> paths,
    Set<String> absent,
    boolean passedOver,
    String outputs,
    Optional<Set<String>> found,
    Optional<Set<String>> staged) {
  public Sought {
    paths = new TreeSet<>(paths);
    absent = new TreeSet<>(absent);
    found = Optional.of(new TreeSet<>(found.orElse(Set.of())));
    staged = staged.map(TreeSet::new);
  }

  public static Sought of(Set<String> realPaths, String outputs) {
    return new Sought(
        PathDigests.of(realPaths), Set.of(), false, outputs, Optional.empty(), Optional.empty());
  }

  public Sought lacking(Set<String> realPaths, Set<String> filesBeside) {
    Set<String> present = new TreeSet<>(paths);
    present.removeAll(PathDigests.of(realPaths));
    return new Sought(
        present, realPaths, false, outputs, Optional.of(PathDigests.of(filesBeside)), staged);
  }

  public Sought stagedAt(Set<String> realPaths) {
    return new Sought(
        paths, absent, passedOver, outputs, found, Optional.of(PathDigests.of(realPaths)));
  }

  public boolean hasPath(String realPath) {
    return PathDigests.has(paths, realPath);
  }

  public Sought asPassedOver() {
    return new Sought(paths, absent, true, outputs, found, staged);
  }
}
