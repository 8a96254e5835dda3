package dev.permacode.pipeline.counts;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.Strings;
import dev.permacode.formats.Numbering;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Numbers one column's groups from 0 as they are met. Finding one that is known takes no lock. */
final class Groups implements Numbering {
  /** Each may be a file. */
  static final int MOST = 1_000_000;

  private static final int PAGE_NAMES = 1 << 13;

  private final Synonyms synonyms;
  private final String option;
  private final NameTable bySpelling = new NameTable(this::addSpelling);

  /** Only where a group may have several spellings. */
  private final Map<String, Integer> byName = new ConcurrentHashMap<>();

  /** Names by number, in pages. They are read only once the threads that add them have ended. */
  private final Map<Integer, byte[] @Nullable []> pages = new ConcurrentHashMap<>();

  private final AtomicInteger count = new AtomicInteger();
  private volatile int nullNumber = -1;

  Groups(Synonyms synonyms, String option) {
    this.option = option;
    this.synonyms = synonyms;
  }

  int numberOfNull() {
    return nullNumber >= 0 ? nullNumber : addNull();
  }

  @Override
  public int numberOf(Strings values, int row) {
    return bySpelling.numberOf(values, row);
  }

  @Override
  public void numberAll(Strings values, int[] into, int at) {
    bySpelling.numberAll(values, into, at);
  }

  private int addSpelling(byte[] spelling) {
    if (!synonyms.joinsSpellings()) {
      return addGroup(spelling);
    }
    byte[] name = synonyms.nameOfGroup(spelling);
    return name == null
        ? addNull()
        : byName.computeIfAbsent(
            new String(name, StandardCharsets.ISO_8859_1), _ -> addGroup(name));
  }

  private synchronized int addNull() {
    if (nullNumber < 0) {
      nullNumber = addGroup(null);
    }
    return nullNumber;
  }

  private int addGroup(byte @Nullable [] name) {
    int number = count.getAndIncrement();
    if (number >= MOST) {
      throw PermacodeException.invalid(
          "There are over %,d groups in one column. Check --by.".formatted(MOST));
    }
    pageOf(number)[number % PAGE_NAMES] = name;
    return number;
  }

  private List<byte @Nullable []> names() {
    List<byte @Nullable []> names = new ArrayList<>(count());
    for (int number = 0; number < count(); number++) {
      names.add(pageOf(number)[number % PAGE_NAMES]);
    }
    return names;
  }

  private byte[] @Nullable [] pageOf(int number) {
    return pages.computeIfAbsent(number / PAGE_NAMES, _ -> new byte[PAGE_NAMES][]);
  }

  void checkSpellings() {
    synonyms.checkNames(names(), option);
  }

  /** By number. */
  List<Label> labels() {
    return Label.ranked(names());
  }

  int count() {
    return count.get();
  }
}
