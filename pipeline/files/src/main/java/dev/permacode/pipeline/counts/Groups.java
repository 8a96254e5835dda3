package dev.permacode.pipeline.counts;

import dev.permacode.core.Bytes;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.KeyedHash;
import dev.permacode.core.strings.Strings;
import dev.permacode.formats.Numbering;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Numbers one column's groups from 0 as they are met. Finding one that is known takes no lock. */
final class Groups implements Numbering {
  /** Each may be a file. */
  static final int MOST = 1_000_000;

  /** Its fields are final, so a thread that finds it in the table sees all of it. */
  private record Group(long hash, byte[] name, int number) {}

  private final KeyedHash hasher = new KeyedHash(ThreadLocalRandom.current().nextLong(), Long.SIZE);
  private final Synonyms synonyms;
  private final String option;
  private final Map<String, Integer> numbers = new LinkedHashMap<>();
  private final Map<String, byte[]> namesByStem = new HashMap<>();
  private int namesInTable;
  private volatile @Nullable Group[] table = new Group[4096];
  private volatile int nullNumber = -1;

  Groups(Synonyms synonyms, String option) {
    this.option = option;
    this.synonyms = synonyms;
  }

  int numberOfNull() {
    return nullNumber >= 0 ? nullNumber : addNull();
  }

  @Override
  public int numberOf(Strings names, int row) {
    long hash = hasher.of(names, row);
    Group known = find(hash, names, row);
    return known != null ? known.number() : add(hash, names, row);
  }

  private @Nullable Group find(long hash, Strings names, int row) {
    @Nullable Group[] slots = table;
    int length = names.length(row);
    for (int slot = (int) hash; ; slot++) {
      Group group = slots[slot & (slots.length - 1)];
      if (group == null
          || (group.hash() == hash
              && group.name().length == length
              && Bytes.equal(group.name(), 0, names.bytes(), names.start(row), length))) {
        return group;
      }
    }
  }

  private int add(long hash, Strings names, int row) {
    int start = names.start(row);
    byte[] name = Arrays.copyOfRange(names.bytes(), start, start + names.length(row));
    byte[] nameOfGroup = synonyms.nameOfGroup(name);
    String stem = nameOfGroup == null ? GroupName.NULL : GroupName.stem(nameOfGroup);
    synchronized (this) {
      int number = add(stem);
      if (nameOfGroup != null) {
        namesByStem.put(stem, nameOfGroup);
      }
      if (find(hash, names, row) == null) {
        if (2 * namesInTable++ > table.length) {
          grow();
        }
        place(new Group(hash, name, number), table);
      }
      return number;
    }
  }

  private synchronized int addNull() {
    if (nullNumber < 0) {
      nullNumber = add(GroupName.NULL);
    }
    return nullNumber;
  }

  private synchronized int add(String stem) {
    int number = numbers.computeIfAbsent(stem, _ -> numbers.size());
    if (number >= MOST) {
      throw PermacodeException.invalid(
          "There are over %,d groups in one column. Check --by.".formatted(MOST));
    }
    return number;
  }

  private void grow() {
    @Nullable Group[] larger = new Group[2 * table.length];
    for (Group group : table) {
      if (group != null) {
        place(group, larger);
      }
    }
    table = larger;
  }

  private static void place(Group group, @Nullable Group[] slots) {
    int slot = (int) group.hash();
    while (slots[slot & (slots.length - 1)] != null) {
      slot++;
    }
    slots[slot & (slots.length - 1)] = group;
  }

  synchronized void checkSpellings() {
    synonyms.check(List.copyOf(numbers.keySet()), namesByStem::get, option);
  }

  /** By number. */
  synchronized List<Label> labels() {
    return Label.ranked(List.copyOf(numbers.keySet()), namesByStem);
  }

  synchronized int count() {
    return numbers.size();
  }
}
