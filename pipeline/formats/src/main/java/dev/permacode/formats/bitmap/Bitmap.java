package dev.permacode.formats.bitmap;

import dev.permacode.core.DictionaryTag;
import dev.permacode.core.PermacodeException;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;

/**
 * A set of unsigned 64-bit numbers, in Roaring's containers. A container has the members that share
 * a key, which is their top 48 bits: as a sorted list of their low bits or, if that is longer, as
 * 65,536 bits. All lie end to end in one array, as in a file, because most have only a few members.
 * A bitmap that was read may have shorter containers of runs, so that it is no larger than its
 * file.
 */
public final class Bitmap {
  static final int LOW_BITS = 16;

  /** The length of a container of bits, and the most that a list may have. */
  static final int FULL_LENGTH = 4096;

  static final int MOST_BYTES = 2_000_000_000;

  /** Two lists with no more members between them are compared each with each. */
  private static final int SHORT_LISTS = 24;

  int containers;
  long[] keys = new long[1];
  int[] counts = new int[1];

  /** Where each container starts in {@link #data}, and then where the last ends. */
  int[] starts = new int[2];

  char[] data;

  boolean hasRuns;

  long dictionary = DictionaryTag.NONE;

  Bitmap(int expectedLength) {
    data = new char[expectedLength];
  }

  /** Takes numbers that are not negative, in any order and with repeats. Overwrites the array. */
  public static Bitmap of(long... numbers) {
    long[] sorted = RadixSort.sort(numbers);
    Bitmap bitmap = new Bitmap(sorted.length);
    bitmap.reserve(countKeys(sorted), 0);
    for (int next = 0; next < sorted.length; ) {
      next = bitmap.addContainer(sorted, next);
    }
    return bitmap;
  }

  private static int countKeys(long[] sorted) {
    long count = 1;
    for (int i = 1; i < sorted.length; i++) {
      count += ((sorted[i - 1] >>> LOW_BITS) - (sorted[i] >>> LOW_BITS)) >>> (Long.SIZE - 1);
    }
    return (int) count;
  }

  /** Adds the numbers that have the key of the first, and returns where they end. */
  private int addContainer(long[] sorted, int from) {
    long key = sorted[from] >>> LOW_BITS;
    char[] lows = data;
    int start = starts[containers];
    int last = start;
    char previous = (char) sorted[from];
    lows[last] = previous;
    int next = from + 1;
    for (; next < sorted.length && sorted[next] >>> LOW_BITS == key; next++) {
      char low = (char) sorted[next];
      last += (previous - low) >>> 31; // A repeat overwrites itself, with no branch to guess.
      lows[last] = low;
      previous = low;
    }
    int count = last - start + 1;
    if (count <= FULL_LENGTH) {
      append(key, count);
    } else {
      Block block = Block.borrow();
      block.addList(key, lows, start, start + count);
      block.moveTo(() -> this, key);
      block.giveBack();
    }
    return next;
  }

  public static Bitmap union(List<Bitmap> parts) {
    return Union.of(parts);
  }

  Bitmap withoutRuns() {
    return hasRuns ? Union.copyOf(this) : this;
  }

  /** Adds a container after the others, and returns where the caller is to put its data. */
  int append(long key, int count) {
    return append(key, count, Math.min(count, FULL_LENGTH));
  }

  /** Adds a container of the first {@code count} sorted lows, unless that is none. */
  void appendList(long key, char[] lows, int count) {
    if (count > 0) {
      int start = append(key, count);
      System.arraycopy(lows, 0, data, start, count);
    }
  }

  boolean isList(int container) {
    return starts[container + 1] - starts[container] == counts[container];
  }

  /** Whether it is pairs of a first member and a last. */
  boolean isRuns(int container) {
    return starts[container + 1] - starts[container] < Math.min(counts[container], FULL_LENGTH);
  }

  int append(long key, int count, int length) {
    int start = starts[containers];
    int end = start + length;
    if (containers == keys.length || end > data.length) {
      reserve(1, end - start);
    }
    hasRuns |= length < Math.min(count, FULL_LENGTH);
    keys[containers] = key;
    counts[containers] = count;
    starts[++containers] = end;
    return start;
  }

  /** Adds a range of another bitmap's containers after this one's. */
  void append(Bitmap other, int from, int to) {
    int length = other.starts[to] - other.starts[from];
    reserve(to - from, length);
    System.arraycopy(other.data, other.starts[from], data, starts[containers], length);
    for (int i = from; i < to; i++) {
      append(other.keys[i], other.counts[i], other.starts[i + 1] - other.starts[i]);
    }
  }

  void reserve(int moreContainers, int moreData) {
    if (containers + moreContainers > keys.length) {
      keys = Arrays.copyOf(keys, Math.max(containers + moreContainers, 2 * containers));
      counts = Arrays.copyOf(counts, keys.length);
      starts = Arrays.copyOf(starts, keys.length + 1);
    }
    long needed = (long) starts[containers] + moreData;
    if (needed > data.length) {
      checkSize(Character.BYTES * needed);
      data = Arrays.copyOf(data, (int) Math.max(needed, data.length * 3L / 2));
    }
  }

  /** Gives back the room that it has not used, if that is much. */
  Bitmap trim() {
    if (starts[containers] < data.length * 3L / 4) {
      data = Arrays.copyOf(data, starts[containers]);
    }
    return this;
  }

  /** The first container whose key is at least this one, or their count. */
  int firstFrom(long key) {
    int found = Arrays.binarySearch(keys, 0, containers, key);
    return found < 0 ? ~found : found;
  }

  static void checkSize(long bytes) {
    if (bytes > MOST_BYTES) {
      throw PermacodeException.invalid("A bitmap would take over 2 GB, which is the most allowed.");
    }
  }

  public long count() {
    long count = 0;
    for (int i = 0; i < containers; i++) {
      count += counts[i];
    }
    return count;
  }

  /** How many members both have. */
  long countShared(Bitmap other) {
    long count = 0;
    for (int own = 0, theirs = 0; own < containers && theirs < other.containers; ) {
      long difference = keys[own] - other.keys[theirs];
      if (difference == 0) {
        count += countShared(own, other, theirs);
      }
      // Each moves on unless it is ahead, with no branch to guess.
      own += (int) ((difference - 1) >>> (Long.SIZE - 1));
      theirs += (int) (~difference >>> (Long.SIZE - 1));
    }
    return count;
  }

  private int countShared(int own, Bitmap other, int theirs) {
    if (counts[own] + other.counts[theirs] > SHORT_LISTS || !isList(own) || !other.isList(theirs)) {
      Block block = Block.borrow();
      Block second = Block.borrow();
      block.add(this, own);
      second.add(other, theirs);
      block.combine(Combination.Operator.AND, second);
      int count = block.countAndClear();
      second.giveBack();
      block.giveBack();
      return count;
    }
    int count = 0;
    for (int at = starts[own]; at < starts[own + 1]; at++) {
      for (int next = other.starts[theirs]; next < other.starts[theirs + 1]; next++) {
        count += data[at] == other.data[next] ? 1 : 0;
      }
    }
    return count;
  }

  /** The {@link DictionaryTag} that it was read with. Of a file's pieces, the last has it. */
  public long dictionary() {
    return dictionary;
  }

  public boolean isEmpty() {
    return containers == 0;
  }

  /** The least member. There must be one. */
  public long first() {
    return members(0)[0];
  }

  /** The greatest member, unsigned. There must be one. */
  public long last() {
    int last = containers - 1;
    int at = starts[containers] - 1;
    if (isList(last) || isRuns(last)) {
      return keys[last] << LOW_BITS | data[at];
    }
    while (data[at] == 0) {
      at--;
    }
    int bit = Integer.SIZE - 1 - Integer.numberOfLeadingZeros(data[at]);
    return keys[last] << LOW_BITS | ((at - starts[last]) * Character.SIZE + bit);
  }

  /** It must have no runs. */
  boolean contains(long member) {
    int container = Arrays.binarySearch(keys, 0, containers, member >>> LOW_BITS);
    if (container < 0) {
      return false;
    }
    char low = (char) member;
    return isList(container)
        ? Arrays.binarySearch(data, starts[container], starts[container + 1], low) >= 0
        : (data[starts[container] + low / Character.SIZE] >>> (low % Character.SIZE) & 1) != 0;
  }

  /** In rising order. */
  public LongStream members() {
    return LongStream.range(0, containers).flatMap(index -> LongStream.of(members((int) index)));
  }

  Bitmap keeping(LongPredicate kept) {
    Bitmap some = new Bitmap(0);
    for (int container = 0; container < containers; container++) {
      long[] members = members(container);
      int count = 0;
      for (long member : members) {
        members[count] = member;
        count += kept.test(member) ? 1 : 0;
      }
      if (count > 0) {
        some.reserve(1, count);
        some.addContainer(Arrays.copyOf(members, count), 0);
      }
    }
    return some;
  }

  private long[] members(int container) {
    long[] members = new long[counts[container]];
    long base = keys[container] << LOW_BITS;
    int start = starts[container];
    if (isRuns(container)) {
      for (int run = start, found = 0; run < starts[container + 1]; run += 2) {
        for (int low = data[run]; low <= data[run + 1]; low++) {
          members[found++] = base | low;
        }
      }
      return members;
    } else if (members.length <= FULL_LENGTH) {
      Arrays.setAll(members, i -> base | data[start + i]);
      return members;
    }
    for (int word = 0, found = 0; word < FULL_LENGTH; word++) {
      for (int bits = data[start + word]; bits != 0; bits &= bits - 1) {
        members[found++] = base | (word * Character.SIZE + Integer.numberOfTrailingZeros(bits));
      }
    }
    return members;
  }
}
