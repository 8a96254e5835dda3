package dev.permacode.store.s3;

import dev.permacode.core.PermacodeException;
import dev.permacode.store.Location;
import dev.permacode.store.Location.Status;
import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;

/** Does for keys what a shell does for local paths with {@code *}, {@code ?} and {@code [a-z]}. */
final class Wildcards {
  private static final Pattern WILDCARD = Pattern.compile("[*?\\[]");

  private Wildcards() {}

  /** A path that exists as it is spelled, or that matches nothing, stands for itself. */
  static List<Location> expand(S3Location path) throws IOException {
    List<S3Location> found = WILDCARD.matcher(path.key).find() ? existing(path) : List.of();
    return found.isEmpty() ? List.of(path) : List.copyOf(found);
  }

  private static List<S3Location> existing(S3Location path) throws IOException {
    Status literal = path.status();
    if (literal != null) {
      return List.of(new S3Location(path.bucket, path.key, literal));
    } else if (!WILDCARD.matcher(path.key).find()) {
      return List.of();
    }
    String pattern = path.name();
    Matcher wildcard = WILDCARD.matcher(pattern);
    String start = wildcard.find() ? pattern.substring(0, wildcard.start()) : pattern;
    Predicate<String> wanted = namesOf(path);
    S3Location parent = Objects.requireNonNull(path.parent());
    List<S3Location> found = new ArrayList<>();
    for (S3Location folder :
        WILDCARD.matcher(parent.key).find() ? existing(parent) : List.of(parent)) {
      if (!folder.equals(parent) && !folder.isFolder()) {
        continue;
      }
      for (var entry : folder.list(start).entrySet()) {
        String name = entry.getKey();
        if (wanted.test(name)) {
          found.add(new S3Location(path.bucket, folder.resolve(name).key, entry.getValue()));
        }
      }
    }
    return found;
  }

  static Predicate<String> namesOf(S3Location pattern) {
    PathMatcher glob = globOf(pattern);
    return name ->
        name.startsWith(".") == pattern.name().startsWith(".") && glob.matches(Path.of(name));
  }

  private static PathMatcher globOf(S3Location path) {
    if (path.name().contains("**")) {
      throw PermacodeException.invalid(
          path + ": ** is not supported. Name the folder, which is searched at every depth.");
    }
    try {
      // Braces are the shell's. As a pattern, they would pass over a name that is missing.
      String glob = path.name().replaceAll("[{}\\\\]", "\\\\$0").replace("[^", "[!");
      return FileSystems.getDefault().getPathMatcher("glob:" + glob);
    } catch (PatternSyntaxException noPattern) {
      return name -> name.toString().equals(path.name());
    }
  }
}
