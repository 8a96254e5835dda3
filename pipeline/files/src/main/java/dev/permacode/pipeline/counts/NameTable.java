package dev.permacode.pipeline.counts;

import dev.permacode.core.Bytes;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.KeyedHash;
import dev.permacode.core.strings.Strings;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * A number for each name, in two flat arrays, which miss the processor's cache far less than a
 * map's objects do. One thread at a time may put, while any others find.
 */
final class NameTable {
  static final int ABSENT = -2;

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
  private volatile Content content = new Content(new AtomicLongArray(4096), new byte[4096]);
  private int count;
  private int usedBytes;

  int find(Strings names, int row) {
    return find(content, hasher.of(names, row), names, row);
  }

  /** Writes each row's number from {@code at} on. Null rows are taken for empty ones. */
  void findAll(Strings names, int[] into, int at) {
    Content known = content;
    long[] hashes = hasher.ofAll(names);
    // These two loops only fetch what the third needs. With no branch, their misses overlap.
    for (int row = 0; row < hashes.length; row++) {
      into[at + row] = (int) known.slotOf(hashes[row], 0);
    }
    for (int row = 0; row < hashes.length; row++) {
      into[at + row] = known.entries[into[at + row]];
    }
    for (int row = 0; row < hashes.length; row++) {
      into[at + row] = find(known, hashes[row], names, row);
    }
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

  /** The name must be absent. */
  void put(Strings names, int row, int number) {
    int start = usedBytes + HEADER_BYTES;
    int length = names.length(row);
    makeRoom(start + length + 1);
    Content known = content;
    Bytes.setInt(known.entries, usedBytes, number);
    Bytes.setInt(known.entries, start - Integer.BYTES, length);
    System.arraycopy(names.bytes(), names.start(row), known.entries, start, length);
    known.place((hasher.of(names, row) & TOP_HALF) | start);
    usedBytes = start + length;
    count++;
  }

  /** Both arrays are replaced together, so that no reader has a slot without its entry. */
  private void makeRoom(int bytes) {
    if (bytes > MOST_BYTES) {
      throw PermacodeException.invalid(
          "The groups' names in one column take over 1 GiB. Check --by.");
    }
    Content old = content;
    int slots = old.slots.length();
    boolean isCrowded = 2 * count >= slots;
    boolean isFull = bytes > old.entries.length;
    if (isCrowded || isFull) {
      Content larger =
          new Content(
              new AtomicLongArray(isCrowded ? 2 * slots : slots),
              isFull
                  ? Arrays.copyOf(old.entries, (int) Math.min(MOST_BYTES, 2L * bytes))
                  : old.entries);
      for (int index = 0; index < slots; index++) {
        if (old.slots.get(index) != 0) {
          larger.place(old.slots.get(index));
        }
      }
      content = larger;
    }
  }
}
