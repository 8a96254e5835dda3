package dev.permacode.core.env;

import dev.permacode.core.Bytes;
import dev.permacode.core.PermacodeException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;

/**
 * Keeps arrays for later: in memory while a budget lasts, and then in nameless files, which no
 * crash can leave behind.
 */
public final class Spool implements AutoCloseable {
  /** A file takes one write at a time, so a large spool has several. */
  private static final int MAX_FILES = 8;

  private static final long BYTES_PER_NEW_FILE = 32 << 20;

  private static final class Stripe {
    final Disk.File file;
    long size;

    Stripe(Disk.File file) {
      this.file = file;
    }
  }

  /** Where an array was spilled. */
  private record Place(Disk.File file, long position) {
    byte[] read(int offset, int length, int checksum) {
      byte[] stored = new byte[length];
      file.read(position + offset, stored, 0, length);
      if (Bytes.checksum(stored, 0, length) != checksum) {
        throw PermacodeException.damaged("A temporary file was damaged. Check the disk.");
      }
      return stored;
    }
  }

  private final Scheduler scheduler;
  private final Disk disk;
  private final Budget.Lease memory;
  private final List<Stripe> stripes = new ArrayList<>();
  private long spilledBytes;
  private long spills;

  public Spool(Scheduler scheduler, Disk disk, Budget budget) {
    this.scheduler = scheduler;
    this.disk = disk;
    this.memory = budget.lease();
  }

  public Supplier<byte[]> keep(byte[] bytes) {
    return memory.grow(bytes.length) ? () -> bytes : spill(bytes, Function.identity());
  }

  public Supplier<int[]> keep(int[] values) {
    if (memory.grow(4L * values.length)) {
      return () -> values;
    }
    byte[] bytes = new byte[4 * values.length];
    ByteBuffer.wrap(bytes).asIntBuffer().put(values);
    return spill(
        bytes,
        stored -> {
          int[] read = new int[stored.length / 4];
          ByteBuffer.wrap(stored).asIntBuffer().get(read);
          return read;
        });
  }

  public Supplier<long[]> keep(long[] values) {
    return memory.grow(8L * values.length) ? () -> values : spill(bytesOf(values), Spool::longsOf);
  }

  /** For values that are read a page at a time, by its number. A spilled page takes four bytes. */
  public IntFunction<long[]> keepInPages(long[] values, int perPage) {
    int count = values.length;
    if (memory.grow(8L * count)) {
      return inPages(values, perPage);
    }
    byte[] bytes = bytesOf(values);
    IntUnaryOperator lengthOf = page -> 8 * Math.min(perPage, count - page * perPage);
    int[] checksums = new int[(count + perPage - 1) / perPage];
    Arrays.setAll(
        checksums, page -> Bytes.checksum(bytes, 8 * page * perPage, lengthOf.applyAsInt(page)));
    Place place = write(bytes);
    return page ->
        longsOf(place.read(8 * page * perPage, lengthOf.applyAsInt(page), checksums[page]));
  }

  /** Like {@link #keepInPages}, but always in memory, and in no budget. */
  public static IntFunction<long[]> inPages(long[] values, int perPage) {
    long[][] pages = new long[(values.length + perPage - 1) / perPage][];
    Arrays.setAll(
        pages,
        page ->
            Arrays.copyOfRange(
                values, page * perPage, Math.min(values.length, (page + 1) * perPage)));
    return page -> pages[page];
  }

  private static byte[] bytesOf(long[] values) {
    byte[] bytes = new byte[8 * values.length];
    ByteBuffer.wrap(bytes).asLongBuffer().put(values);
    return bytes;
  }

  private static long[] longsOf(byte[] bytes) {
    long[] values = new long[bytes.length / 8];
    ByteBuffer.wrap(bytes).asLongBuffer().get(values);
    return values;
  }

  private <T> Supplier<T> spill(byte[] bytes, Function<byte[], T> parse) {
    int length = bytes.length;
    int checksum = Bytes.checksum(bytes, 0, length);
    Place place = write(bytes);
    return () -> parse.apply(place.read(0, length, checksum));
  }

  private Place write(byte[] bytes) {
    Place place;
    synchronized (this) {
      Stripe stripe = nextStripe();
      place = new Place(stripe.file, stripe.size);
      stripe.size += bytes.length;
      spilledBytes += bytes.length;
    }
    place.file.write(place.position, bytes, 0, bytes.length);
    return place;
  }

  private Stripe nextStripe() {
    if (memory.isClosed()) {
      throw PermacodeException.unavailable("The load has ended.");
    }
    if (stripes.size() < MAX_FILES && spilledBytes >= stripes.size() * BYTES_PER_NEW_FILE) {
      String name = "permacode-spool-" + Long.toHexString(scheduler.randomLong()) + ".tmp";
      stripes.add(new Stripe(disk.create(name)));
      disk.delete(name);
    }
    return stripes.get((int) (spills++ % stripes.size()));
  }

  @Override
  public synchronized void close() {
    memory.close();
    stripes.forEach(stripe -> stripe.file.close());
    stripes.clear();
  }
}
