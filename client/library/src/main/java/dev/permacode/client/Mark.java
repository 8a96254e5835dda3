package dev.permacode.client;

import dev.permacode.core.MarkKeys;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Lineage;
import dev.permacode.core.strings.Codes;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/**
 * Says which dictionary, and which history of it, some codes are from. Keep it with the codes.
 *
 * <p>A history is a series of <em>eras</em>, each with a random id. One process commits all of an
 * era's versions, so a cluster that is restored or copied goes on in an era of its own. That lets
 * two marks be compared without a cluster: they mix if the later one has the earlier one's version
 * in the same era.
 *
 * @param dictionary its {@linkplain Dictionary#identity identity}
 * @param size the version's highest code. After version 0 and with no eras, 0 means that it is not
 *     known.
 * @param eras those that have begun by the version, as in {@link #toString}. Versions before the
 *     first are in era 0.
 */
public record Mark(String dictionary, long version, long size, String eras)
    implements Serializable {
  /** The name under which files and columns keep a mark's {@linkplain #toString text}. */
  public static final String KEY = MarkKeys.OF_COLUMN;

  private static final Pattern HEAD = Pattern.compile("([0-9a-f]{16}):([0-9]{1,18}):([0-9]{1,19})");

  /** Of marks that mix, the last vouches for the codes of all. */
  public static final Comparator<Mark> ORDER =
      Comparator.comparingLong(Mark::version).thenComparingLong(Mark::vouchesUpTo);

  public Mark {
    Eras.check(eras, version);
    eras = eras.intern();
  }

  static Mark of(DictionarySpec spec, Lineage lineage) {
    Head head = lineage.head();
    return new Mark(spec.originalIdentity(), head.version(), head.size(), Eras.of(lineage.eras()));
  }

  /** That of version 0, which mixes with every history of the dictionary. */
  public static Mark ofNoCode(String dictionary) {
    return new Mark(dictionary, 0, 0, "");
  }

  /** The highest code that it can be the mark of. */
  public long vouchesUpTo() {
    return version > 0 && size == 0 && eras.isEmpty() ? MarkKeys.UNKNOWN_SIZE : size;
  }

  /** For codes that the first release gave, which had no eras. An unknown version is 0. */
  public static Mark ofFirstRelease(String dictionary, long version) {
    return new Mark(dictionary, version, version == 0 ? MarkKeys.UNKNOWN_SIZE : 0, "");
  }

  /** Reads what {@link #toString} wrote. Fails with {@code INVALID} on anything else. */
  public static Mark parse(String text) {
    Matcher head = HEAD.matcher(text);
    try {
      if (!head.lookingAt()) {
        throw new IllegalArgumentException();
      }
      return new Mark(
          head.group(1),
          Long.parseLong(head.group(2)),
          Long.parseLong(head.group(3)),
          text.substring(head.end()));
    } catch (IllegalArgumentException e) {
      throw PermacodeException.invalid(
          "The mark that says where these codes are from is damaged, or from a later release.");
    }
  }

  /**
   * The mark with only its newest eras, for the many copies of one that is kept whole elsewhere. It
   * can be compared with any later mark that is whole, and with earlier ones from those eras.
   */
  public Mark abridged() {
    return withEras(Eras.abridged(eras));
  }

  private Mark withEras(String others) {
    return others.equals(eras) ? this : new Mark(dictionary, version, size, others);
  }

  /** Whether a code is known to mean the same under both: one's version leads to the other's. */
  public boolean mixesWith(Mark other) {
    return dictionary.equals(other.dictionary) && shares(Math.min(version, other.version), other);
  }

  private boolean shares(long some, Mark other) {
    String era = Eras.idAt(eras, some);
    return !era.equals(Eras.LEFT_OUT) && era.equals(Eras.idAt(other.eras, some));
  }

  private boolean isTooFarFrom(Mark earlier) {
    return dictionary.equals(earlier.dictionary)
        && Eras.idAt(eras, earlier.version).equals(Eras.LEFT_OUT);
  }

  /**
   * The mark of both sets of codes together, which is the later one. Fails with {@code INVALID}
   * unless they mix.
   *
   * @param mine what has this mark, such as a file, for the message
   * @param theirs what has the other
   */
  public Mark merge(String mine, Mark other, String theirs) {
    if (ORDER.compare(other, this) > 0) {
      return other.merge(theirs, this, mine);
    } else if (mixesWith(other)) {
      return withEras(Eras.filledIn(eras, other.eras));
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
    newestFirst.sort(ORDER.reversed());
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

  /** Of one column's marks, which must also mix, the one that vouches for the most codes. */
  public static Optional<Mark> latest(Collection<Mark> marks) {
    return marks.stream().max(ORDER);
  }

  /**
   * Fails with {@code INVALID} if a code is beyond this mark's size. Programs that append to a
   * table, or merge files, keep the first mark for codes of any later version or history.
   *
   * @param holder what has the codes and the mark, for the message
   * @param advice says how to go on
   */
  public void checkVouchesFor(Codes codes, String holder, String advice) {
    long highest = vouchesUpTo();
    for (long code : codes.array()) {
      if (code > highest && equals(ofNoCode(dictionary))) {
        throw PermacodeException.invalid(
            ("The mark of %s vouches for no code. Its codes were not verified when they were"
                    + " written, or have been in a table such as Delta's, which gives one mark to"
                    + " all. They may be from another dictionary or history. %s")
                .formatted(holder, advice));
      } else if (code > highest) {
        throw PermacodeException.invalid(
            ("The mark of %s is for codes up to %d, but it has the code %d. Rows were added after"
                    + " it was marked, and may be from another dictionary or history. %s")
                .formatted(holder, highest, code, advice));
      }
    }
  }

  /** As far as the marks show. Two histories part where an era of one of them begins. */
  private long lastSharedVersion(Mark earlier) {
    return LongStream.concat(Eras.firstVersions(eras), Eras.firstVersions(earlier.eras))
        .map(first -> first - 1)
        .filter(last -> last <= earlier.version && shares(last, earlier))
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
    return dictionary + ":" + version + ":" + size + eras;
  }
}
