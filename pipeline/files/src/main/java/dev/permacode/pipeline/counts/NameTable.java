package dev.permacode.pipeline.counts;

import dev.permacode.core.Bytes;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.KeyedHash;
import dev.permacode.core.strings.Strings;
import dev.permacode.formats.Numbering;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * A number for each name, in flat arrays, which miss the processor's cache far less than a map's
 * objects do. Finding takes no lock. At first all threads meet many new names, so the table is in
 * stripes, which each have their own.
 */
final class NameTable {
  private static final int ABSENT = -2;
  private static final int STRIPES = 64;

  private static final int MOST_BYTES = 1 << 30;
  private static final int HEADER_BYTES = 2 * Integer.BYTES;
  private static final long TOP_HALF = -1L << Integer.SIZE;

  /**
   * @param slots each is 0, or the top half of a name's hash and then where the name starts
   * @param entries for each name its number, its length and its bytes
   */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Content(AtomicLongArray slots, byte[] entries) {
    int indexOf(long hash, int step) {
      return ((int) (hash >>> Integer.SIZE) + step) & (slots.length() - 1);
    }

    long slotOf(long hash, int step) {
      return slots.get(indexOf(hash, step));
    }

    void place(long slot) {
      int step = 0;
      while (slotOf(slot, step) != 0) {
        step++;
      }
      slots.setRelease(indexOf(slot, step), slot);
    }
  }

  private final KeyedHash hasher = new KeyedHash(ThreadLocalRandom.current().nextLong(), Long.SIZE);
  private final Stripe[] stripes =
      Stream.generate(Stripe::new).limit(STRIPES).toArray(Stripe[]::new);
  private final AtomicLong totalBytes = new AtomicLong();
  private final ToIntFunction<byte[]> numberOfNew;

  /** {@code numberOfNew} is asked once for each name, by any thread. */
  NameTable(ToIntFunction<byte[]> numberOfNew) {
    this.numberOfNew = numberOfNew;
  }

  int numberOf(Strings names, int row) {
    long hash = hasher.of(names, row);
    Stripe stripe = stripeOf(hash);
    int number = find(stripe.content, hash, names, row);
    return number != ABSENT ? number : stripe.add(hash, names, row);
  }

  /** Writes each row's number from {@code at} on. */
  void numberAll(Strings names, int[] into, int at) {
    long[] hashes = hasher.ofAll(names);
    // These two loops only fetch what the third needs. With no branch, their misses overlap.
    for (int row = 0; row < hashes.length; row++) {
      into[at + row] = (int) stripeOf(hashes[row]).content.slotOf(hashes[row], 0);
    }
    for (int row = 0; row < hashes.length; row++) {
      into[at + row] = stripeOf(hashes[row]).content.entries[into[at + row]];
    }
    for (int row = 0; row < hashes.length; row++) {
      into[at + row] = find(stripeOf(hashes[row]).content, hashes[row], names, row);
    }
    numberNewAndNull(hashes, names, into, at);
  }

  private void numberNewAndNull(long[] hashes, Strings names, int[] into, int at) {
    for (int row = 0; row < hashes.length; row++) {
      if (names.isNull(row)) {
        into[at + row] = Numbering.NULL;
      } else if (into[at + row] == ABSENT) {
        into[at + row] = stripeOf(hashes[row]).add(hashes[row], names, row);
      }
    }
  }

  private Stripe stripeOf(long hash) {
    return stripes[(int) hash & (STRIPES - 1)];
  }

  private static int find(Content known, long hash, Strings names, int row) {
    int length = names.length(row);
    long slot;
    for (int step = 0; (slot = known.slotOf(hash, step)) != 0; step++) {
      int start = (int) slot;
      if (((slot ^ hash) & TOP_HALF) == 0
          && Bytes.getInt(known.entries, start - Integer.BYTES) == length
          && Bytes.equal(known.entries, start, names.bytes(), names.start(row), length)) {
        return Bytes.getInt(known.entries, start - HEADER_BYTES);
      }
    }
    return ABSENT;
  }

  private final class Stripe {
    volatile Content content = new Content(new AtomicLongArray(64), new byte[64]);
    private int count;
    private int usedBytes;

    synchronized int add(long hash, Strings names, int row) {
      int number = find(content, hash, names, row);
      if (number == ABSENT) {
        int start = names.start(row);
        byte[] name = Arrays.copyOfRange(names.bytes(), start, start + names.length(row));
        number = numberOfNew.applyAsInt(name);
        put(hash, name, number);
      }
      return number;
    }

    private void put(long hash, byte[] name, int number) {
      if (totalBytes.addAndGet(HEADER_BYTES + name.length) > MOST_BYTES) {
        throw PermacodeException.invalid(
            "The groups' names in one column take over 1 GiB. Check --by.");
      }
      int start = usedBytes + HEADER_BYTES;
      makeRoom(start + name.length + 1);
      Content known = content;
      Bytes.setInt(known.entries, usedBytes, number);
      Bytes.setInt(known.entries, start - Integer.BYTES, name.length);
      System.arraycopy(name, 0, known.entries, start, name.length);
      known.place((hash & TOP_HALF) | start);
      usedBytes = start + name.length;
      count++;
    }

    /** Both arrays are replaced together, so that no reader has a slot without its entry. */
    private void makeRoom(int bytes) {
      Content old = content;
      int slots = old.slots.length();
      boolean isCrowded = 2 * count >= slots;
      boolean isFull = bytes > old.entries.length;
      if (isCrowded || isFull) {
        Content larger =
            new Content(
                new AtomicLongArray(isCrowded ? 2 * slots : slots),
                isFull ? Arrays.copyOf(old.entries, 2 * bytes) : old.entries);
        for (int index = 0; index < slots; index++) {
          if (old.slots.get(index) != 0) {
            larger.place(old.slots.get(index));
          }
        }
        content = larger;
      }
    }
  }
}
