package dev.permacode.client;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Lineage;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Says which dictionary, and which history of it, some codes are from. Keep it with the codes.
 *
 * <p>A history is a series of <em>eras</em>, each with a random id. One process commits all of an
 * era's versions, so a cluster that is restored or copied goes on in an era of its own. That lets
 * two marks be compared without a cluster.
 *
 * @param dictionary its {@linkplain Dictionary#identity identity}
 * @param size the version's highest code, or 0 if that is not known
 * @param eras those that have begun by the version. Versions before the first are in era 0.
 */
public record Mark(String dictionary, long version, long size, List<Era> eras)
    implements Serializable {
  /** The name under which files and columns keep a mark's {@linkplain #toString text}. */
  public static final String KEY = "permacode.mark";

  private static final Pattern HEAD = Pattern.compile("([0-9a-f]{16}):([0-9]{1,18}):([0-9]{1,19})");
  private static final Pattern ERA = Pattern.compile("([0-9a-f]{16})@([0-9]{1,18})");

  public record Era(long id, long firstVersion) implements Serializable {}

  public Mark {
    eras = List.copyOf(eras);
  }

  static Mark of(DictionarySpec spec, Lineage lineage) {
    return new Mark(
        spec.identity(),
        lineage.head().version(),
        lineage.head().size(),
        lineage.eras().stream().map(era -> new Era(era.id(), era.firstVersion())).toList());
  }

  /** For codes that release 0.1.0 gave, which had no eras. An unknown version is 0. */
  public static Mark ofFirstRelease(String dictionary, long version) {
    return new Mark(dictionary, version, 0, List.of());
  }

  /** Reads what {@link #toString} wrote. Fails with {@code INVALID} on anything else. */
  public static Mark parse(String text) {
    String[] parts = text.split(",", -1);
    try {
      Matcher head = match(HEAD, parts[0]);
      long version = Long.parseLong(head.group(2));
      List<Era> eras = new ArrayList<>();
      for (int i = 1; i < parts.length; i++) {
        Matcher era = match(ERA, parts[i]);
        long first = Long.parseLong(era.group(2));
        if (first > version || first <= (i == 1 ? 0 : eras.get(i - 2).firstVersion())) {
          throw new IllegalArgumentException();
        }
        eras.add(new Era(Long.parseUnsignedLong(era.group(1), 16), first));
      }
      return new Mark(head.group(1), version, Long.parseLong(head.group(3)), eras);
    } catch (IllegalArgumentException e) {
      throw PermacodeException.invalid(
          "The mark that says where these codes are from is damaged, or from a later release.");
    }
  }

  private static Matcher match(Pattern pattern, String text) {
    Matcher matcher = pattern.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException();
    }
    return matcher;
  }

  /** Whether a code means the same under both marks: one's version leads to the other's. */
  public boolean mixesWith(Mark other) {
    return dictionary.equals(other.dictionary)
        && sharedVersions(other) == Math.min(version, other.version);
  }

  /** How many versions, from the first on, the two histories have in common. */
  private long sharedVersions(Mark other) {
    int same = 0;
    while (same < Math.min(eras.size(), other.eras.size())
        && eras.get(same).equals(other.eras.get(same))) {
      same++;
    }
    return Math.min(lastVersionBefore(same), other.lastVersionBefore(same));
  }

  private long lastVersionBefore(int era) {
    return era < eras.size() ? eras.get(era).firstVersion() - 1 : version;
  }

  /**
   * The mark of both sets of codes together, which is the later one. Fails with {@code INVALID} if
   * they don't mix.
   *
   * @param mine what has this mark, such as a file, for the message
   * @param theirs what has the other
   */
  public Mark merge(String mine, Mark other, String theirs) {
    if (mixesWith(other)) {
      return other.version > version ? other : this;
    } else if (!dictionary.equals(other.dictionary)) {
      throw PermacodeException.invalid(
          "The codes of %s and of %s are from different dictionaries (%s and %s)."
              .formatted(mine, theirs, dictionary, other.dictionary));
    }
    throw PermacodeException.invalid(
        ("The codes of %s and of %s are from different histories of one dictionary, which part"
                + " after version %d. A cluster was restored or copied, or lost versions, so one"
                + " value can have two codes. Load the values of the abandoned history again.")
            .formatted(mine, theirs, sharedVersions(other)));
  }

  /** {@code DICTIONARY:VERSION:SIZE}, and then {@code ,ERA@FIRST_VERSION} for each era. */
  @Override
  public String toString() {
    StringBuilder text = new StringBuilder(dictionary);
    text.append(':').append(version).append(':').append(size);
    for (Era era : eras) {
      text.append(',').append(HexFormat.of().toHexDigits(era.id()));
      text.append('@').append(era.firstVersion());
    }
    return text.toString();
  }
}
