package dev.permacode.client;

import dev.permacode.core.MarkKeys;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Lineage;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Says which dictionary, and which history of it, some codes are from. Keep it with the codes.
 *
 * <p>A history is a series of <em>eras</em>, each with a random id. One process commits all of an
 * era's versions, so a cluster that is restored or copied goes on in an era of its own. That lets
 * two marks be compared without a cluster: they mix if the later one has the earlier one's version
 * in the same era.
 *
 * @param dictionary its {@linkplain Dictionary#identity identity}
 * @param size the version's highest code, or 0 if that is not known
 * @param eras those that have begun by the version. Versions before the first are in era 0.
 */
public record Mark(String dictionary, long version, long size, List<Era> eras)
    implements Serializable {
  /** The name under which files and columns keep a mark's {@linkplain #toString text}. */
  public static final String KEY = MarkKeys.OF_COLUMN;

  private static final int ABRIDGED_ERAS = 12;

  /** Stands for all the eras that an abridged mark leaves out. Leaders draw only odd ids. */
  private static final long LEFT_OUT = Long.MIN_VALUE;

  private static final String LEFT_OUT_TEXT = "...";

  private static final Pattern HEAD = Pattern.compile("([0-9a-f]{16}):([0-9]{1,18}):([0-9]{1,19})");
  private static final Pattern ERA = Pattern.compile("([0-9a-f]{16}|\\.{3})@([0-9]{1,18})");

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
        boolean leftOut = i == 1 && parts.length > 2 && era.group(1).equals(LEFT_OUT_TEXT);
        eras.add(new Era(leftOut ? LEFT_OUT : Long.parseUnsignedLong(era.group(1), 16), first));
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

  /**
   * The mark with only its newest eras, for the many copies of one that is kept whole elsewhere. It
   * can be compared with any later mark that is whole, and with earlier ones from those eras.
   */
  public Mark abridged() {
    int leftOut = eras.size() - ABRIDGED_ERAS;
    return leftOut <= 1
        ? this
        : withEras(Stream.of(new Era(LEFT_OUT, eras.get(0).firstVersion)), leftOut);
  }

  private Mark withEras(Stream<Era> older, int ownFrom) {
    return new Mark(
        dictionary, version, size, Stream.concat(older, eras.stream().skip(ownFrom)).toList());
  }

  /** Whether a code is known to mean the same under both: one's version leads to the other's. */
  public boolean mixesWith(Mark other) {
    long earlier = Math.min(version, other.version);
    return dictionary.equals(other.dictionary) && eraOf(earlier) == other.eraOf(earlier);
  }

  private boolean isTooFarFrom(Mark earlier) {
    return dictionary.equals(earlier.dictionary) && eraOf(earlier.version) == LEFT_OUT;
  }

  private long eraOf(long version) {
    for (int i = eras.size() - 1; i >= 0; i--) {
      if (eras.get(i).firstVersion <= version) {
        return eras.get(i).id;
      }
    }
    return 0;
  }

  /**
   * The mark of both sets of codes together, which is the later one. Fails with {@code INVALID}
   * unless they mix.
   *
   * @param mine what has this mark, such as a file, for the message
   * @param theirs what has the other
   */
  public Mark merge(String mine, Mark other, String theirs) {
    if (other.version > version) {
      return other.merge(theirs, this, mine);
    } else if (mixesWith(other)) {
      return filledInFrom(other);
    } else if (isTooFarFrom(other)) {
      throw PermacodeException.invalid(tooFar(mine, theirs));
    } else if (!dictionary.equals(other.dictionary)) {
      throw PermacodeException.invalid(
          "The codes of %s and of %s are from different dictionaries (%s and %s)."
              .formatted(mine, theirs, dictionary, other.dictionary));
    }
    throw PermacodeException.invalid(
        ("The codes of %s and of %s are from different histories of one dictionary, which part"
                + " after version %d. A cluster was restored or copied, or lost versions, so one"
                + " value can have two codes. Load the values of the abandoned history again.")
            .formatted(mine, theirs, lastSharedVersion(other)));
  }

  /**
   * The mark of all the codes together. An abridged mark reaches back through those before it.
   *
   * @param holders one or more marks, each with what has it
   * @param unproven is told of marks that are too far apart to compare. They are taken to mix, if
   *     it returns.
   */
  public static Mark mergeAll(Map<Mark, String> holders, Consumer<String> unproven) {
    List<Mark> newestFirst = new ArrayList<>(holders.keySet());
    newestFirst.sort(Comparator.comparingLong(Mark::version).reversed());
    List<Mark> chains = new ArrayList<>();
    Mark chain = newestFirst.get(0);
    String holder = holders.getOrDefault(chain, "");
    for (Mark next : newestFirst) {
      String nextHolder = holders.getOrDefault(next, "");
      if (chain.isTooFarFrom(next)) {
        unproven.accept(tooFar(holder, nextHolder));
        chains.add(chain);
        chain = next;
        holder = nextHolder;
      } else {
        chain = chain.merge(holder, next, nextHolder);
      }
    }
    return chains.isEmpty() ? chain : chains.get(0);
  }

  /** With the eras that it leaves out, as far as a mark that leads to it has them. */
  private Mark filledInFrom(Mark earlier) {
    if (eras.size() < 2 || eras.get(0).id != LEFT_OUT || earlier.eras.isEmpty()) {
      return this;
    }
    long known = eras.get(1).firstVersion;
    return withEras(earlier.eras.stream().filter(era -> era.firstVersion < known), 1);
  }

  /** As far as the marks show. Two histories part where an era of one of them begins. */
  private long lastSharedVersion(Mark earlier) {
    return Stream.concat(eras.stream(), earlier.eras.stream())
        .mapToLong(era -> era.firstVersion - 1)
        .filter(last -> last <= earlier.version)
        .filter(last -> eraOf(last) == earlier.eraOf(last) && eraOf(last) != LEFT_OUT)
        .max()
        .orElse(0);
  }

  private static String tooFar(String later, String earlier) {
    return ("The codes of %1$s and of %2$s are not known to be from one history: the mark of %1$s"
            + " is abridged, and does not reach back so far. A whole one is in the manifest of the"
            + " output that the codes were copied from, and `permacode mark` makes another.")
        .formatted(later, earlier);
  }

  /** {@code DICTIONARY:VERSION:SIZE}, and then {@code ,ERA@FIRST_VERSION} for each era. */
  @Override
  public String toString() {
    StringBuilder text = new StringBuilder(dictionary);
    text.append(':').append(version).append(':').append(size);
    for (Era era : eras) {
      text.append(',')
          .append(era.id == LEFT_OUT ? LEFT_OUT_TEXT : HexFormat.of().toHexDigits(era.id));
      text.append('@').append(era.firstVersion);
    }
    return text.toString();
  }
}
