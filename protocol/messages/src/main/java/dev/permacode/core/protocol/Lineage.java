package dev.permacode.core.protocol;

import dev.permacode.core.wire.Tag;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One history of a dictionary, up to a head, in a few words.
 *
 * @param eras oldest first. Versions before the first are in era 0.
 * @param resumptions oldest first
 * @param imports oldest first
 */
public record Lineage(
    @Tag(1) Head head,
    @Tag(2) List<Era> eras,
    @Tag(3) List<Resumption> resumptions,
    @Tag(400) List<Import> imports) {
  /** Codes stay below this, so that one fits a word with 16 bits to spare. */
  public static final long CODE_LIMIT = 1L << 47;

  /**
   * Consecutive versions that one leader committed. A leader never goes back, so two histories that
   * have a version in the same era are the same up to it.
   */
  public record Era(@Tag(1) long id, @Tag(2) long firstVersion) {}

  /** A version by which an operator retired the codes above {@code sizeBefore}, up to its size. */
  public record Resumption(@Tag(1) long version, @Tag(2) long sizeBefore, @Tag(3) long size) {
    public long retired() {
      return size - sizeBefore;
    }
  }

  /**
   * A version whose {@code count} strings came with codes of their own, above {@code sizeBefore}
   * and up to its size. Their positions follow {@code sizeBefore} with no gap.
   */
  public record Import(
      @Tag(1) long version, @Tag(2) long sizeBefore, @Tag(3) long size, @Tag(4) long count) {
    /** How many codes in its range no string has. Only the nodes can tell which. */
    public long retired() {
      return size - sizeBefore - count;
    }
  }

  public Lineage(Head head, List<Era> eras, List<Resumption> resumptions) {
    this(head, eras, resumptions, List.of());
  }

  public static Lineage empty(DictionarySpec spec) {
    return new Lineage(spec.emptyHead(), List.of(), List.of());
  }

  public long eraOf(long version) {
    for (int i = eras.size() - 1; i >= 0; i--) {
      if (eras.get(i).firstVersion() <= version) {
        return eras.get(i).id();
      }
    }
    return 0;
  }

  /** Whether the version is the head, or leads to it. */
  public boolean contains(Head version) {
    return version.version() < head.version()
        ? version.era() == eraOf(version.version())
        : version.equals(head);
  }

  /** Whether an operator has said that codes up to this one may be in use elsewhere. */
  public boolean isResumedAfter(long code) {
    return !resumptions.isEmpty() && code <= resumptions.get(resumptions.size() - 1).size();
  }

  /** Whether the version is in this history, or was given up on an operator's word. */
  public boolean accountsFor(Head version) {
    return contains(version) || isResumedAfter(version.size());
  }

  /** Of the versions that this history doesn't account for, the one with the highest code. */
  public Optional<Head> highestLostOf(List<Head> seen) {
    return seen.stream()
        .filter(version -> !accountsFor(version))
        .max(Comparator.comparingLong(Head::size));
  }

  public long retired() {
    return resumptions.stream().mapToLong(Resumption::retired).sum()
        + imports.stream().mapToLong(Import::retired).sum();
  }

  /** The import whose range has this code or position. */
  public @Nullable Import importOf(long code) {
    int low = 0;
    for (int high = imports.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (imports.get(middle).size() < code) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low < imports.size() && code > imports.get(low).sizeBefore() ? imports.get(low) : null;
  }

  /** How many strings the head has. */
  public long count(DictionarySpec spec) {
    return head.size() - spec.emptyHead().size() - retired();
  }

  /** By a resumption. An import's gaps are not known here. */
  public boolean isRetired(long code) {
    for (int i = 0; i < resumptions.size(); i++) {
      if (code > resumptions.get(i).sizeBefore() && code <= resumptions.get(i).size()) {
        return true;
      }
    }
    return false;
  }

  /** Gives the position in use that would be its argument, if no code had been retired. */
  public LongUnaryOperator passingRetired() {
    NavigableMap<Long, Long> retiredAfter = new TreeMap<>();
    resumptions.forEach(each -> retiredAfter.merge(each.sizeBefore(), each.retired(), Long::sum));
    imports.forEach(
        each -> retiredAfter.merge(each.sizeBefore() + each.count(), each.retired(), Long::sum));
    retiredAfter.values().removeIf(retired -> retired == 0);
    long[] after = retiredAfter.keySet().stream().mapToLong(Long::longValue).toArray();
    long[] counts = retiredAfter.values().stream().mapToLong(Long::longValue).toArray();
    return dense -> {
      long position = dense;
      for (int i = 0; i < after.length && position > after[i]; i++) {
        position += counts[i];
      }
      return position;
    };
  }

  /** The next code that is not retired. It may be beyond the head. */
  public long firstInUseAbove(long code) {
    long last = code;
    for (Resumption each : resumptions) {
      if (last >= each.sizeBefore()) {
        last = Math.max(last, each.size());
      }
    }
    return last + 1;
  }

  /** This history with one more version. */
  public Lineage then(Version version) {
    return then(version.head(), version.kind(), version.added());
  }

  public Lineage then(Head next, Version.Kind kind, long added) {
    return new Lineage(
        next,
        next.era() == head.era() ? eras : plus(eras, new Era(next.era(), next.version())),
        kind == Version.Kind.RESUME
            ? plus(resumptions, new Resumption(next.version(), head.size(), next.size()))
            : resumptions,
        kind == Version.Kind.IMPORT
            ? plus(imports, new Import(next.version(), head.size(), next.size(), added))
            : imports);
  }

  private static <T> List<T> plus(List<T> list, T last) {
    return Stream.concat(list.stream(), Stream.of(last)).toList();
  }

  /** This history as it was at one of its versions. */
  public Lineage through(Head version) {
    return version.equals(head)
        ? this
        : new Lineage(
            version,
            eras.stream().filter(era -> era.firstVersion() <= version.version()).toList(),
            resumptions.stream().filter(each -> each.version() <= version.version()).toList(),
            imports.stream().filter(each -> each.version() <= version.version()).toList());
  }
}
