package dev.permacode.pipeline.folders.input;

import dev.permacode.core.PermacodeException;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.IntStream;

/**
 * One name of a pattern, in which {@code *}, {@code ?} and {@code [a-z]} match as in a shell. They
 * match a leading dot too, so that {@link Hidden} alone decides about hidden names.
 */
record NamePattern(String text, Predicate<String> matcher) {
  private static final Pattern WILDCARD = Pattern.compile("[*?\\[]");

  static boolean hasWildcard(String text) {
    return WILDCARD.matcher(text).find();
  }

  static NamePattern literal(String name) {
    return new NamePattern(name, name::equals);
  }

  static NamePattern of(String text) {
    if (!hasWildcard(text)) {
      return literal(text);
    } else if (text.contains("**")) {
      throw PermacodeException.invalid(
          "** is not supported in a pattern. Name the folder, which is searched at every depth.");
    }
    try {
      // Braces are the shell's. As a pattern, they would pass over a name that is missing.
      String glob = text.replaceAll("[{}\\\\]", "\\\\$0").replace("[^", "[!");
      PathMatcher matcher = FileSystems.getDefault().getPathMatcher("glob:" + glob);
      return new NamePattern(text, name -> matcher.matches(Path.of(name)));
    } catch (PatternSyntaxException noPattern) {
      return literal(text);
    }
  }

  boolean admits(String name) {
    return matcher.test(name);
  }

  /** Whether it asks for this hidden name, and doesn't just happen to match it. */
  boolean spellsOut(String hiddenName) {
    return text.startsWith(hiddenName.substring(0, 1)) && admits(hiddenName);
  }

  boolean isOfPartitions() {
    return text.contains("=");
  }

  /** Whether the patterns admit a path such as {@code day=1/hour=7/}, as far as both go. */
  static boolean agree(List<NamePattern> patterns, String path) {
    List<String> names = path.isEmpty() ? List.of() : List.of(path.split("/"));
    return IntStream.range(0, Math.min(names.size(), patterns.size()))
        .allMatch(i -> patterns.get(i).admits(names.get(i)));
  }
}
