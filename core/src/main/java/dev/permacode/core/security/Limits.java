package dev.permacode.core.security;

import dev.permacode.core.PermacodeException;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a credential may not do, although its role may.
 *
 * @param dictionaries the names of the only ones that it may use, or empty for all
 */
public record Limits(List<String> dictionaries, boolean noDecode) {
  public static final Limits NONE = new Limits(List.of(), false);

  private static final int MOST_DICTIONARIES = 100;
  private static final String DICTIONARY = "dictionary:";
  private static final String NO_DECODE = "no-decode";

  public Limits {
    dictionaries = dictionaries.stream().distinct().sorted().toList();
    if (dictionaries.size() > MOST_DICTIONARIES) {
      throw PermacodeException.invalid(
          "A credential names at most " + MOST_DICTIONARIES + " dictionaries.");
    }
  }

  /** Passes over the units that are no limits. */
  static Limits ofUnits(List<String> units) {
    return new Limits(
        units.stream()
            .filter(unit -> unit.startsWith(DICTIONARY))
            .map(unit -> unit.substring(DICTIONARY.length()))
            .toList(),
        units.contains(NO_DECODE));
  }

  /** As OUs of a certificate's subject. A release that knows no limits refuses a second OU. */
  public List<String> units() {
    return Stream.concat(
            dictionaries.stream().map(DICTIONARY::concat),
            noDecode ? Stream.of(NO_DECODE) : Stream.empty())
        .toList();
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
