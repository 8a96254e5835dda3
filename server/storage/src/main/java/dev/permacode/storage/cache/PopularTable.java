package dev.permacode.storage.cache;

import static dev.permacode.core.env.Memory.PAGE_BYTES;

import dev.permacode.core.Bytes;
import dev.permacode.core.Digests;
import dev.permacode.core.env.Memory;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The short strings that small reads keep asking about, with their codes. A pair takes one line of
 * the processor's cache, where a search reads about thirty. There are no locks: a line that two
 * threads have torn fails its checksum. Only a hit means anything (R4).
 *
 * <pre>
 * checksum   of the next three (u32)
 * owner      u32
 * code       u56, and then the string's length (u8)
 * string     padded with zeros
 * sightings  the checksums of two pairs that have been found once (u32 each)
 * </pre>
 */
public final class PopularTable {
  public static final int MOST_STRING_BYTES = 40;

  private static final int LINE_BYTES = 64;
  private static final int OWNER_AT = Integer.BYTES;
  private static final int CODE_AT = OWNER_AT + Integer.BYTES;
  private static final int STRING_AT = CODE_AT + Long.BYTES;
  private static final int LENGTH_AT = STRING_AT - 1;
  private static final int SIGHTINGS_AT = STRING_AT + MOST_STRING_BYTES;
  private static final long MAX_CODE = Bytes.lowBytes(LENGTH_AT - CODE_AT);
  private static final byte[] ZEROS = new byte[PAGE_BYTES];

  /** Smaller caches are on machines that are many, and so share the popular strings out. */
  private static final long LARGE_CACHE_BYTES = 4L << 30;

  private final Memory memory;
  private final long start;
  private final long lines;
  private final AtomicInteger owners = new AtomicInteger();

  /** Takes the last pages of a cache's memory. */
  PopularTable(Memory memory) {
    long pages = memory.size() / PAGE_BYTES;
    long own = pages / (memory.size() > LARGE_CACHE_BYTES ? 32 : 512);
    this.memory = memory;
    this.start = (pages - own) * PAGE_BYTES;
    this.lines = own * PAGE_BYTES / LINE_BYTES;
  }

  /** Where in the memory its part begins. */
  long start() {
    return start;
  }

  public boolean hasMemory() {
    return lines > 0;
  }

  public Owner newOwner() {
    return new Owner();
  }

  /** Pairs that no other owner ever sees. */
  public final class Owner implements AutoCloseable {
    private final int number = owners.incrementAndGet();
    private volatile boolean hasPairs;
    private volatile boolean closed;

    private Owner() {}

    /** Fetches the lines of some keys, which are all hashes or all codes. */
    public Lines linesOf(long[] keys) {
      return new Lines(this, keys);
    }

    /** Overwrites its pairs, and with them all others. */
    @Override
    public void close() {
      closed = true;
      for (long at = 0; hasPairs && at < lines * LINE_BYTES; at += PAGE_BYTES) {
        memory.write(start + at, ZEROS, 0, PAGE_BYTES);
      }
    }
  }

  /** One request's lines, by the index of their key. Not thread-safe. */
  public final class Lines {
    private final Owner owner;
    private final long[] positions;
    private final byte[] line = new byte[LINE_BYTES];

    @SuppressWarnings("unused") // Reads whose result went nowhere would be optimized away.
    private final int sink;

    private Lines(Owner owner, long[] keys) {
      this.owner = owner;
      this.positions = new long[keys.length];
      int[] lengths = new int[keys.length];
      for (int i = 0; i < keys.length; i++) {
        long mixed = Digests.mix(keys[i] + ((long) owner.number << 40));
        positions[i] = start + Math.unsignedMultiplyHigh(mixed, lines) * LINE_BYTES;
        lengths[i] = 1;
      }
      this.sink = memory.prefetch(positions, lengths, keys.length);
    }

    /** The code of the string with the key's index, or {@link Codes#NONE} if it is not here. */
    public long codeOf(int key, Strings strings) {
      memory.read(positions[key], line, 0, LINE_BYTES);
      int length = strings.length(key);
      boolean same =
          line[LENGTH_AT] == length
              && length <= MOST_STRING_BYTES
              && Bytes.equal(line, STRING_AT, strings.bytes(), strings.start(key), length);
      return same && isOwnAndSound() ? code() : Codes.NONE;
    }

    /** Adds the code's string to a list, and returns whether it is here. */
    public boolean addStringOf(int key, long code, Strings into) {
      memory.read(positions[key], line, 0, LINE_BYTES);
      boolean found = code() == code && isOwnAndSound();
      if (found) {
        into.add(line, STRING_AT, line[LENGTH_AT]);
      }
      return found;
    }

    private long code() {
      return Bytes.getLong(line, CODE_AT) & MAX_CODE;
    }

    private boolean isOwnAndSound() {
      return Bytes.getInt(line, OWNER_AT) == owner.number && Bytes.getInt(line, 0) == checksum();
    }

    private int checksum() {
      return Bytes.checksum(line, OWNER_AT, SIGHTINGS_AT - OWNER_AT);
    }

    /**
     * A pair is taken in only once two searches have found it alike. So a bit that flips in one is
     * not repeated (R4), and rare strings push out nothing.
     */
    public void noteFound(int key, Strings strings, long code) {
      int length = strings.length(key);
      if (length > MOST_STRING_BYTES || code > MAX_CODE) {
        return;
      }
      memory.read(positions[key], line, 0, LINE_BYTES);
      Bytes.setInt(line, OWNER_AT, owner.number);
      Bytes.setLong(line, CODE_AT, code);
      line[LENGTH_AT] = (byte) length;
      Arrays.fill(line, STRING_AT + length, SIGHTINGS_AT, (byte) 0);
      Bytes.copy(strings.bytes(), strings.start(key), line, STRING_AT, length);
      int checksum = checksum();
      int sighting = SIGHTINGS_AT + (checksum & 1) * Integer.BYTES;
      Bytes.setInt(line, 0, checksum);
      if (Bytes.getInt(line, sighting) == checksum) {
        takeIn(positions[key]);
      } else {
        memory.write(positions[key] + sighting, line, 0, Integer.BYTES);
      }
    }

    private void takeIn(long position) {
      if (!owner.hasPairs) {
        owner.hasPairs = true;
      }
      memory.write(position, line, 0, SIGHTINGS_AT);
      // Either this sees the closing, or the closing comes later and overwrites this.
      VarHandle.fullFence();
      if (owner.closed) {
        memory.write(position, ZEROS, 0, LINE_BYTES);
      }
    }
  }
}
