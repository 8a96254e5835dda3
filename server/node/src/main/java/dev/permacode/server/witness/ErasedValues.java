package dev.permacode.server.witness;

import dev.permacode.core.protocol.Reply;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.KeyedHash;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Prints;
import dev.permacode.core.values.Prints.Print;
import dev.permacode.core.values.ValueKind;
import dev.permacode.records.ErasureList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntToLongFunction;

/**
 * Erased values as one set, which never changes. A digest is dear, so a string is first held
 * against the prints' hints.
 */
public final class ErasedValues {
  public static final ErasedValues NONE = new ErasedValues(new int[0], new long[0], new long[0], 0);

  private static final ValueKind[] KINDS = ValueKind.values();

  /** An entry's words are its digest's two, and one with its code and its two kinds. */
  private static final int WORDS = 3;

  /**
   * One print of an erased value.
   *
   * @param listKind the kind of the history that erased it
   * @param code the one that it had there, or none
   */
  public record Entry(Print print, ValueKind listKind, long code) {
    /**
     * The one test, for hiding and for purging. Another spelling counts only if either history's
     * kind joins the two, or if it has the very code that was erased.
     *
     * @param seen one of the prints of a string that has {@code itsCode}
     */
    public boolean hits(Print seen, long itsCode, ValueKind ownKind) {
      ValueKind joining = seen.kind() == ValueKind.BYTES ? print.kind() : seen.kind();
      return seen.high() == print.high()
          && seen.low() == print.low()
          && (joining == ValueKind.BYTES
              || joining == ownKind
              || joining == listKind
              || (code != Codes.NONE && code == itsCode));
    }
  }

  /** Rising, and without their masks. */
  private final int[] hints;

  private final long[] words;
  private final long[] codes;

  /** A bit for each kind that a list has. */
  private final int listKinds;

  private ErasedValues(int[] hints, long[] words, long[] codes, int listKinds) {
    this.hints = hints;
    this.words = words;
    this.codes = codes;
    this.listKinds = listKinds;
  }

  /** Those of one value, in a list of format 7. */
  public static List<Entry> entriesOf(ErasureList list, int value) {
    ErasureList.Values all = list.values().orElseThrow();
    return entriesOf(all.prints().get(value), all.kind().toKind(), codeOf(list, value));
  }

  private static long codeOf(ErasureList list, int value) {
    return value < list.codes().length ? list.codes()[value] : Codes.NONE;
  }

  private static List<Entry> entriesOf(byte[] prints, ValueKind kind, long code) {
    return Prints.read(prints).all().stream().map(it -> new Entry(it, kind, code)).toList();
  }

  /** It is empty for a list of format 6. */
  public static ErasedValues of(KeyedHash hash, ErasureList list) {
    return list.values()
        .map(it -> of(hash, it.prints(), it.kind().toKind(), value -> codeOf(list, value)))
        .orElse(NONE);
  }

  public static ErasedValues of(KeyedHash hash, Reply.Awaited some) {
    return of(hash, some.prints(), some.kind(), _ -> Codes.NONE);
  }

  private static ErasedValues of(
      KeyedHash hash, List<byte[]> prints, ValueKind kind, IntToLongFunction codes) {
    record Hinted(int hint, Entry entry) {}
    List<Hinted> all = new ArrayList<>();
    for (int value = 0; value < prints.size(); value++) {
      for (Entry each : entriesOf(prints.get(value), kind, codes.applyAsLong(value))) {
        all.add(new Hinted(each.print.bareHint(hash), each));
      }
    }
    all.sort(Comparator.comparingInt(Hinted::hint));
    long[] words = new long[WORDS * all.size()];
    for (int i = 0; i < all.size(); i++) {
      Entry each = all.get(i).entry;
      words[WORDS * i] = each.print.high();
      words[WORDS * i + 1] = each.print.low();
      words[WORDS * i + 2] = each.code << 16 | numberOf(each.print.kind()) << 8 | numberOf(kind);
    }
    return new ErasedValues(
        all.stream().mapToInt(Hinted::hint).toArray(),
        words,
        all.stream()
            .mapToLong(it -> it.entry.code)
            .filter(it -> it != Codes.NONE)
            .sorted()
            .toArray(),
        1 << numberOf(kind));
  }

  @SuppressWarnings("EnumOrdinal") // It is never stored.
  private static int numberOf(ValueKind kind) {
    return kind.ordinal();
  }

  private Entry entry(int index) {
    long rest = words[WORDS * index + 2];
    return new Entry(
        new Print(KINDS[(byte) (rest >> 8)], 0, words[WORDS * index], words[WORDS * index + 1]),
        KINDS[(byte) rest],
        rest >>> 16);
  }

  /** It merges them by halves, so that years of erasures are copied only a few times. */
  public static ErasedValues union(List<ErasedValues> sets) {
    int half = sets.size() / 2;
    if (half == 0) {
      return sets.isEmpty() ? NONE : sets.getFirst();
    }
    return union(sets.subList(0, half)).plus(union(sets.subList(half, sets.size())));
  }

  public ErasedValues plus(ErasedValues other) {
    if (isEmpty() || other.isEmpty()) {
      return isEmpty() ? other : this;
    }
    int[] allHints = new int[hints.length + other.hints.length];
    long[] allWords = new long[WORDS * allHints.length];
    for (int own = 0, others = 0; own + others < allHints.length; ) {
      boolean isOwn =
          others == other.hints.length || (own < hints.length && hints[own] <= other.hints[others]);
      int to = own + others;
      int from = isOwn ? own++ : others++;
      allHints[to] = (isOwn ? hints : other.hints)[from];
      System.arraycopy(isOwn ? words : other.words, WORDS * from, allWords, WORDS * to, WORDS);
    }
    long[] allCodes = Arrays.copyOf(codes, codes.length + other.codes.length);
    System.arraycopy(other.codes, 0, allCodes, codes.length, other.codes.length);
    Arrays.sort(allCodes);
    return new ErasedValues(allHints, allWords, allCodes, listKinds | other.listKinds);
  }

  public boolean isEmpty() {
    return hints.length == 0;
  }

  /** The most that it takes, which is while the next erasure makes a copy. */
  public long heapBytes() {
    return 2 * ((long) Integer.BYTES * hints.length + (long) Long.BYTES * words.length);
  }

  /** Whether the string, which has this code in a history of this kind, is one of them. */
  public boolean has(KeyedHash hash, Strings strings, int row, long code, ValueKind ownKind) {
    if (isEmpty()) {
      return false;
    }
    boolean isHinted = Arrays.binarySearch(hints, hash.hint(strings, row)) >= 0;
    boolean isListed = Arrays.binarySearch(codes, code) >= 0;
    for (ValueKind kind : Prints.KINDS) {
      if (!isHinted && (isListed || kind == ownKind || (listKinds >> numberOf(kind) & 1) != 0)) {
        Optional<Strings> text = Prints.respelled(kind, strings, row);
        isHinted = text.isPresent() && Arrays.binarySearch(hints, hash.hint(text.get(), 0)) >= 0;
      }
    }
    return isHinted
        && Prints.of(hash, strings, row).all().stream()
            .anyMatch(seen -> has(seen, seen.bareHint(hash), code, ownKind));
  }

  private boolean has(Print seen, int hint, long code, ValueKind ownKind) {
    int at = Arrays.binarySearch(hints, hint);
    while (at > 0 && hints[at - 1] == hint) {
      at--;
    }
    for (; at >= 0 && at < hints.length && hints[at] == hint; at++) {
      if (entry(at).hits(seen, code, ownKind)) {
        return true;
      }
    }
    return false;
  }
}
