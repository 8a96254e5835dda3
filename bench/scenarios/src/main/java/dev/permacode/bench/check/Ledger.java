package dev.permacode.bench.check;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.permacode.bench.BenchException;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/**
 * The code that each id was first seen with, in a mapped file of four bytes an id. Every later
 * answer is held against it. It knows id numbers only: nothing of hashes, shards or order.
 */
public final class Ledger implements Closeable {
  private static final long MAX_IDS = 0xffff_ffffL;
  private static final VarHandle SLOT = JAVA_INT.arrayElementVarHandle();

  private final FileChannel file;
  private MemorySegment codes = MemorySegment.NULL;
  private long size;

  /** Opens a ledger whose first {@code size} ids have codes, and forgets any others. */
  public Ledger(Path path, long size) throws IOException {
    this.file = FileChannel.open(path, CREATE, READ, WRITE).truncate(size * Integer.BYTES);
    this.size = size;
    makeRoom(size);
  }

  /** Forgets every code. */
  public void clear() {
    codes.fill((byte) 0);
    size = 0;
  }

  /** How many ids have codes, which is also the highest code. */
  public long size() {
    return size;
  }

  /** The id's code, or 0 if it has none. */
  public long code(long id) {
    return Integer.toUnsignedLong(codes.getAtIndex(JAVA_INT, id));
  }

  /** Fails unless the id already has this code. */
  public void expect(long id, long code) {
    if (code == 0 || code(id) != code) {
      throw new BenchException("Id " + id + " got code " + code + ", but has " + code(id) + ".");
    }
  }

  /** Starts on the answers of a version that claims codes up to {@code newSize}. */
  public Version nextVersion(long idLimit, long newSize) throws IOException {
    if (newSize < size || newSize - size > idLimit) {
      throw new BenchException("A dictionary of " + size + " can't have grown to " + newSize + ".");
    }
    makeRoom(idLimit);
    return new Version(newSize);
  }

  private void makeRoom(long ids) throws IOException {
    if (ids > MAX_IDS) {
      throw new BenchException("The checker holds at most " + MAX_IDS + " ids.");
    }
    if (ids * Integer.BYTES > codes.byteSize()) {
      codes = file.map(FileChannel.MapMode.READ_WRITE, 0, ids * Integer.BYTES, Arena.ofAuto());
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  /** Checks that a version's new ids get each of its new codes once. For many threads. */
  public final class Version {
    private final long newSize;
    private final AtomicBits taken;

    private Version(long newSize) {
      this.newSize = newSize;
      this.taken = new AtomicBits(newSize - size);
    }

    public void record(long id, long code) {
      if (code(id) == 0) {
        if (code <= size || code > newSize) {
          throw new BenchException(
              "New id %d got code %d, outside %d..%d.".formatted(id, code, size + 1, newSize));
        }
        boolean first = SLOT.compareAndSet(codes, 0L, id, 0, (int) code);
        if (first && !taken.add(code - size - 1)) {
          throw new BenchException("Code " + code + " went to two ids.");
        }
      }
      expect(id, code);
    }

    /** Call when every row is recorded. */
    public void finish() {
      if (taken.count() != newSize - size) {
        throw new BenchException(
            "The version claims %d new codes, but has %d new ids."
                .formatted(newSize - size, taken.count()));
      }
      size = newSize;
      codes.force();
    }
  }
}
