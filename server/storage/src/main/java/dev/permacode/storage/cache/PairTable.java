package dev.permacode.storage.cache;

import static dev.permacode.core.env.Memory.PAGE_BYTES;

import dev.permacode.core.Digests;
import dev.permacode.core.env.Memory;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import java.util.BitSet;
import java.util.function.IntPredicate;

/**
 * Strings that loads have lately found, with their codes. An old string that returns every day
 * takes 50 bytes here, where its page would take 4,096. Only a hit means anything, so no fault here
 * can make a string new (R4). It has memory only while the {@link Cache} lends it some.
 */
public final class PairTable {
  private static final int BUCKETS_IN_PAGE = PAGE_BYTES / PairBucket.BYTES;
  private static final int BUCKETS_PER_LOCKING = 64;
  private static final int NOBODY = 0;

  private final Memory memory;
  private final PairBucket bucket = new PairBucket();
  private final BitSet owners = new BitSet();

  /** Where its pages start in the memory. */
  private volatile long[] pages = {};

  private long hits;

  /** Takes the code of the string at an index. */
  public interface CodeConsumer {
    void accept(int index, long code);
  }

  PairTable(Memory memory) {
    this.memory = memory;
  }

  public boolean hasMemory() {
    return pages.length > 0;
  }

  /** Starts empty in these pages, and gives up those that it had. */
  long[] moveTo(long[] others) {
    byte[] zeros = new byte[PAGE_BYTES];
    for (long page : others) {
      memory.write(page, zeros, 0, PAGE_BYTES);
    }
    synchronized (this) {
      long[] old = pages;
      pages = others;
      return old;
    }
  }

  synchronized long hits() {
    return hits;
  }

  public Owner newOwner() {
    return new Owner();
  }

  private int buckets() {
    return pages.length * BUCKETS_IN_PAGE;
  }

  private void readBucket(int number) {
    long inPage = (long) (number % BUCKETS_IN_PAGE) * PairBucket.BYTES;
    bucket.read(memory, pages[number / BUCKETS_IN_PAGE] + inPage);
  }

  private void readBucketOf(long hash) {
    readBucket(Math.floorMod(Digests.mix(hash), buckets()));
  }

  /** Lets go of the lock often, so that a small read never waits for a load's whole batch. */
  private void forEach(int count, IntPredicate step) {
    for (int from = 0; from < count; from += BUCKETS_PER_LOCKING) {
      synchronized (this) {
        for (int i = from; i < Math.min(count, from + BUCKETS_PER_LOCKING); i++) {
          if (!hasMemory() || !step.test(i)) {
            return;
          }
        }
      }
    }
  }

  /** The pairs of one history of one dictionary. No other owner ever sees them. */
  public final class Owner implements AutoCloseable {
    private int number = NOBODY;
    private boolean closed;

    private Owner() {}

    /** Tells of each string that is here. */
    public void find(Strings strings, long[] hashes, CodeConsumer found) {
      forEach(
          hashes.length,
          i -> {
            if (number != NOBODY) {
              readBucketOf(hashes[i]);
              long code = bucket.codeOf(number, strings, i);
              if (code != Codes.NONE) {
                found.accept(i, code);
                hits++;
              }
            }
            return number != NOBODY;
          });
    }

    /**
     * Takes in the strings that have codes. Those that were added longest ago make way.
     *
     * @param check is told what each entry gives under its checksum, and throws to keep it out
     */
    public void add(Strings strings, long[] hashes, long[] codes, CodeConsumer check) {
      forEach(
          codes.length,
          i -> {
            if (PairBucket.canHold(strings.length(i), codes[i]) && takeNumber()) {
              readBucketOf(hashes[i]);
              bucket.putFirst(number, strings, i, codes[i]);
              check.accept(i, bucket.codeOf(number, strings, i));
              bucket.writeBack(memory);
            }
            return !closed;
          });
    }

    private boolean takeNumber() {
      if (number == NOBODY && !closed && owners.nextClearBit(1) < PairBucket.OWNERS) {
        number = owners.nextClearBit(1);
        owners.set(number);
      }
      return number != NOBODY;
    }

    /** Overwrites its pairs. A search that still has this owner finds and adds nothing. */
    @Override
    public void close() {
      int old;
      synchronized (PairTable.this) {
        old = number;
        number = NOBODY;
        closed = true;
      }
      if (old != NOBODY) {
        forEach(buckets(), i -> i < buckets() && remove(old, i));
        synchronized (PairTable.this) {
          owners.clear(old);
        }
      }
    }

    private boolean remove(int owner, int fromBucket) {
      readBucket(fromBucket);
      bucket.removeAll(owner);
      bucket.writeBack(memory);
      return true;
    }
  }
}
