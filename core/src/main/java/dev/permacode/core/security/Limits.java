package dev.permacode.core.security;

import dev.permacode.core.PermacodeException;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a credential may not do, although its role may.
 *
 * @param dictionaries the names of the only ones that it may use, or empty for all
 * @param roots the only folders and prefixes that workers may use for it. With none, it has all of
 *     theirs, unless it is limited to some dictionaries.
 */
public record Limits(List<String> dictionaries, boolean noDecode, List<String> roots) {
  public static final Limits NONE = new Limits(List.of(), false);

  private static final int MOST_DICTIONARIES = 100;
  private static final String DICTIONARY = "dictionary:";
  private static final String ROOT = "root:";
  private static final int MOST_CHARACTERS_OF_ROOTS = 2048;
  private static final String NO_DECODE = "no-decode";

  public Limits {
    dictionaries = dictionaries.stream().distinct().sorted().toList();
    if (dictionaries.size() > MOST_DICTIONARIES) {
      throw PermacodeException.invalid(
          "A credential names at most " + MOST_DICTIONARIES + " dictionaries.");
    }
    roots = roots.stream().distinct().sorted().toList();
    if (String.join(" ", roots).length() > MOST_CHARACTERS_OF_ROOTS) {
      throw PermacodeException.invalid(
          "A credential's roots have at most " + MOST_CHARACTERS_OF_ROOTS + " characters in all.");
    }
  }

  public Limits(List<String> dictionaries, boolean noDecode) {
    this(dictionaries, noDecode, List.of());
  }

  /** Passes over the units that are no limits. */
  static Limits ofUnits(List<String> units) {
    return new Limits(
        namesAfter(DICTIONARY, units), units.contains(NO_DECODE), namesAfter(ROOT, units));
  }

  private static List<String> namesAfter(String prefix, List<String> units) {
    return units.stream()
        .filter(unit -> unit.startsWith(prefix))
        .map(unit -> unit.substring(prefix.length()))
        .toList();
  }

  /** As OUs of a certificate's subject. A release that knows no limits refuses a second OU. */
  public List<String> units() {
    return Stream.of(
            dictionaries.stream().map(DICTIONARY::concat),
            Stream.of(NO_DECODE).filter(unit -> noDecode),
            roots.stream().map(ROOT::concat))
        .flatMap(units -> units)
        .toList();
  }

  public boolean hasEveryRoot() {
    return roots.isEmpty() && dictionaries.isEmpty();
  }

  public void requireDictionary(String name) {
    if (!dictionaries.contains(name)) {
      requireWholeCluster();
    }
  }

  public void requireWholeCluster() {
    if (!dictionaries.isEmpty()) {
      throw PermacodeException.denied(
          "The credential given is only for these dictionaries: "
              + String.join(", ", dictionaries)
              + ".");
    }
  }

  public void requireDecoding() {
    if (noDecode) {
      throw PermacodeException.denied(
          "This reads stored values, and the credential given was issued with --no-decode.");
    }
  }
}
