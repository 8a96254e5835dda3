package dev.permacode.pipeline.manifest;

import dev.permacode.formats.Formats;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * What stands for real paths in a file that anyone may read. Each is a digest of the folder, one of
 * the path without its ending, and one of the whole path.
 */
public final class PathDigests {
  private static final int DIGITS = 16;
  private static final Pattern OTHER_ENDING = Pattern.compile("\\.\\p{Alpha}{2,4}$");

  private PathDigests() {}

  public static Set<String> of(Set<String> paths) {
    return paths.stream().map(PathDigests::ofFile).collect(Collectors.toSet());
  }

  private static String ofFile(String path) {
    String folder = path.substring(0, Math.max(1, path.lastIndexOf('/')));
    String stem =
        Formats.knows(path) ? Formats.stem(path) : OTHER_ENDING.matcher(path).replaceFirst("");
    return digest(folder) + digest(stem) + digest(path);
  }

  private static String digest(String text) {
    return Job.digest(List.of(text)).substring(0, DIGITS);
  }

  public static boolean has(Set<String> digests, String path) {
    return digests.contains(ofFile(path));
  }

  public static boolean isIn(String folder, String digest) {
    return digest.startsWith(digest(folder));
  }

  /**
   * Whether a run that had listed those, or none yet, may have had one of these files. A file may
   * have been compressed or converted since.
   */
  public static boolean mayShare(Set<String> listed, Set<String> paths) {
    return listed.isEmpty() || paths.stream().anyMatch(among(listed));
  }

  /** Whether it had listed every one of them, with the same allowance. */
  public static boolean hasAll(Set<String> listed, Set<String> paths) {
    return paths.stream().allMatch(among(listed));
  }

  /** Tells whether it had listed a file, with the same allowance. */
  public static Predicate<String> among(Set<String> listed) {
    Set<String> stems = stemsOf(listed);
    return path -> stems.contains(stemOf(ofFile(path)));
  }

  private static Set<String> stemsOf(Set<String> digests) {
    return digests.stream().map(PathDigests::stemOf).collect(Collectors.toSet());
  }

  private static String stemOf(String digest) {
    return digest.substring(0, Math.min(digest.length(), 2 * DIGITS));
  }
}
