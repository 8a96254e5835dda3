package dev.permacode.pipeline.counts;

import dev.permacode.core.PermacodeException;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLongArray;

/** Numbers pairs of numbers from 0 as they are met. Finding one that is known takes no lock. */
final class PairNumbers {
  static final int MOST = 250_000_000;

  private final long multiplier = ThreadLocalRandom.current().nextLong() | 1;
  private long[] byNumber = new long[1];
  private int count;

  /** Each slot is two entries: a pair plus one, which is set last, and its number. */
  private volatile AtomicLongArray table = new AtomicLongArray(4096);

  int numberOf(int first, int second) {
    long pair = (long) first << Integer.SIZE | second;
    AtomicLongArray slots = table;
    int slot = slotOf(pair, slots);
    return slots.get(slot) == pair + 1 ? (int) slots.get(slot + 1) : add(pair);
  }

  /** The pair's own, or else an empty one. */
  private int slotOf(long pair, AtomicLongArray slots) {
    long hash = Long.reverseBytes(pair * multiplier) * multiplier;
    int mask = slots.length() - 2;
    for (int slot = (int) (hash >>> Integer.SIZE) & mask; ; slot = (slot + 2) & mask) {
      long found = slots.get(slot);
      if (found == 0 || found == pair + 1) {
        return slot;
      }
    }
  }

  private synchronized int add(long pair) {
    int slot = slotOf(pair, table);
    if (table.get(slot) != 0) {
      return (int) table.get(slot + 1);
    }
    if (count == MOST) {
      throw PermacodeException.invalid("There are over %,d groups. Check --by.".formatted(MOST));
    }
    byNumber = count < byNumber.length ? byNumber : Arrays.copyOf(byNumber, 2 * count);
    byNumber[count] = pair;
    if (4 * count >= table.length()) {
      AtomicLongArray larger = new AtomicLongArray(2 * table.length());
      for (int number = 0; number < count; number++) {
        place(number, larger);
      }
      table = larger;
    }
    place(count, table);
    return count++;
  }

  private void place(int number, AtomicLongArray slots) {
    int slot = slotOf(byNumber[number], slots);
    slots.setPlain(slot + 1, number);
    slots.setRelease(slot, byNumber[number] + 1);
  }

  synchronized int count() {
    return count;
  }

  /** By their numbers, with the first of each in the top half. There may be room after the last. */
  synchronized long[] pairs() {
    return byNumber;
  }
}
