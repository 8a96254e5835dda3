package dev.permacode.pipeline.counts;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.Strings;
import dev.permacode.formats.ValueNumbering;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Numbers one column's groups from 0 as they are met. Finding one that is known takes no lock. */
final class Groups implements ValueNumbering {
  /** Each may be a file. */
  static final int MOST = 1_000_000;

  private final Synonyms synonyms;
  private final String option;
  private final NameTable bySpelling = new NameTable();

  /** Only where a group may have several spellings. */
  private final Map<String, Integer> byName = new HashMap<>();

  private final List<byte @Nullable []> names = new ArrayList<>();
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
    int known = bySpelling.find(values, row);
    return known != NameTable.ABSENT ? known : add(values, row);
  }

  @Override
  public void numberAll(Strings values, int[] into, int at) {
    bySpelling.findAll(values, into, at);
    for (int row = 0; row < values.count(); row++) {
      if (values.isNull(row)) {
        into[at + row] = NULL;
      } else if (into[at + row] == NameTable.ABSENT) {
        addAbsent(values, row, into, at);
      }
    }
  }

  /** At first all threads meet many new names, so each takes the lock once for its batch. */
  private synchronized void addAbsent(Strings values, int from, int[] into, int at) {
    for (int row = from; row < values.count(); row++) {
      if (into[at + row] == NameTable.ABSENT && !values.isNull(row)) {
        into[at + row] = add(values, row);
      }
    }
  }

  private synchronized int add(Strings values, int row) {
    int number = bySpelling.find(values, row);
    if (number == NameTable.ABSENT) {
      int start = values.start(row);
      number = addSpelling(Arrays.copyOfRange(values.bytes(), start, start + values.length(row)));
      bySpelling.put(values, row, number);
    }
    return number;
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
    if (names.size() == MOST) {
      throw PermacodeException.invalid(
          "There are over %,d groups in one column. Check --by.".formatted(MOST));
    }
    names.add(name);
    return names.size() - 1;
  }

  synchronized void checkSpellings() {
    synonyms.checkNames(names, option);
  }

  synchronized void checkIntegers() {
    synonyms.checkIntegers(names, option);
  }

  /** As hours and postal codes are written. */
  synchronized boolean hasDigitsOfOneWidth() {
    List<String> texts =
        names.stream()
            .<byte[]>flatMap(Stream::ofNullable)
            .map(name -> new String(name, StandardCharsets.ISO_8859_1))
            .toList();
    return texts.stream()
        .allMatch(
            text ->
                text.length() == texts.getFirst().length()
                    && text.chars().allMatch(Character::isDigit));
  }

  /** By number. */
  synchronized List<GroupLabel> labels() {
    return GroupLabel.ranked(names);
  }

  synchronized int count() {
    return names.size();
  }
}
