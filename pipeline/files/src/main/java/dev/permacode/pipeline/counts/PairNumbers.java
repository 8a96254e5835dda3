package dev.permacode.pipeline.counts;

import dev.permacode.core.PermacodeException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Numbers pairs of numbers from 0 as they are met. The second is that of a name in {@link Groups}.
 * Finding a pair that is known takes no lock.
 *
 * <p>Each few neighbouring first numbers have a hash table of their own. Tables of bitmaps are in
 * the order of their groups, so the one in use is in the processor's cache, and threads seldom want
 * the same lock.
 */
final class PairNumbers {
  static final int MOST = 250_000_000;

  private static final int NEIGHBOURS = 16;
  private static final int SECOND_BITS = Integer.SIZE - Integer.numberOfLeadingZeros(Groups.MOST);
  private static final int FIRST_SLOTS = 32;

  private final long multiplier = ThreadLocalRandom.current().nextLong() | 1;
  private final AtomicInteger count = new AtomicInteger();

  private volatile AtomicReferenceArray<@Nullable Table> tables = new AtomicReferenceArray<>(1);

  int numberOf(int first, int second) {
    int index = first / NEIGHBOURS;
    AtomicReferenceArray<@Nullable Table> all = tables;
    Table known = index < all.length() ? all.get(index) : null;
    Table table = known == null ? tableAt(index) : known;
    AtomicLongArray slots = table.slots;
    int key = ((first % NEIGHBOURS) << SECOND_BITS | second) + 1;
    // Another thread may have filled an empty slot since.
    long found = slots.get(slotOf(key, slots));
    return keyIn(found) == key ? (int) found : table.add(key);
  }

  private synchronized Table tableAt(int index) {
    if (index >= tables.length()) {
      AtomicReferenceArray<@Nullable Table> more = new AtomicReferenceArray<>(2 * index);
      IntStream.range(0, tables.length()).forEach(it -> more.setPlain(it, tables.get(it)));
      tables = more;
    }
    Table table = tables.get(index);
    if (table == null) {
      table = new Table(index * NEIGHBOURS);
      tables.set(index, table);
    }
    return table;
  }

  /** The key's own, or else an empty one. */
  private int slotOf(int key, AtomicLongArray slots) {
    long hash = Long.reverseBytes(key * multiplier) * multiplier;
    int mask = slots.length() - 1;
    for (int slot = (int) (hash >>> Integer.SIZE) & mask; ; slot = (slot + 1) & mask) {
      long found = slots.get(slot);
      if (found == 0 || keyIn(found) == key) {
        return slot;
      }
    }
  }

  private static int keyIn(long entry) {
    return (int) (entry >>> Integer.SIZE);
  }

  private final class Table {
    private final int leastFirst;

    /** Each is 0, or a pair's key above its number. */
    volatile AtomicLongArray slots = new AtomicLongArray(FIRST_SLOTS);

    private int used;

    Table(int leastFirst) {
      this.leastFirst = leastFirst;
    }

    synchronized int add(int key) {
      if (2 * used >= slots.length()) {
        grow();
      }
      int slot = slotOf(key, slots);
      if (slots.get(slot) == 0) {
        int number = count.getAndIncrement();
        if (number >= MOST) {
          throw PermacodeException.invalid(
              "There are over %,d groups. Check --by.".formatted(MOST));
        }
        slots.setRelease(slot, (long) key << Integer.SIZE | number);
        used++;
      }
      return (int) slots.get(slot);
    }

    private void grow() {
      AtomicLongArray larger = new AtomicLongArray(2 * slots.length());
      for (int slot = 0; slot < slots.length(); slot++) {
        long entry = slots.getPlain(slot);
        if (entry != 0) {
          larger.setPlain(slotOf(keyIn(entry), larger), entry);
        }
      }
      slots = larger;
    }

    void listIn(long[] pairs) {
      AtomicLongArray own = slots;
      for (int slot = 0; slot < own.length(); slot++) {
        long entry = own.getPlain(slot);
        if (entry != 0) {
          int pair = keyIn(entry) - 1;
          long first = (long) leastFirst + (pair >>> SECOND_BITS);
          pairs[(int) entry] = first << Integer.SIZE | (pair & ((1 << SECOND_BITS) - 1));
        }
      }
    }
  }

  int count() {
    return count.get();
  }

  /** By their numbers, with the first of each in the top half. No more may be added meanwhile. */
  long[] pairs() {
    long[] pairs = new long[count()];
    IntStream.range(0, tables.length())
        .parallel()
        .boxed()
        .<Table>flatMap(it -> Stream.ofNullable(tables.get(it)))
        .forEach(it -> it.listIn(pairs));
    return pairs;
  }
}
