package dev.permacode.core.env;

import dev.permacode.core.Bytes;
import dev.permacode.core.PermacodeException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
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
    if (memory.grow(8L * values.length)) {
      return () -> values;
    }
    byte[] bytes = new byte[8 * values.length];
    ByteBuffer.wrap(bytes).asLongBuffer().put(values);
    return spill(
        bytes,
        stored -> {
          long[] read = new long[stored.length / 8];
          ByteBuffer.wrap(stored).asLongBuffer().get(read);
          return read;
        });
  }

  private <T> Supplier<T> spill(byte[] bytes, Function<byte[], T> parse) {
    int length = bytes.length;
    int checksum = Bytes.checksum(bytes, 0, length);
    Disk.File target;
    long position;
    synchronized (this) {
      Stripe stripe = nextStripe();
      target = stripe.file;
      position = stripe.size;
      stripe.size += length;
      spilledBytes += length;
    }
    target.write(position, bytes, 0, length);
    return () -> {
      byte[] stored = new byte[length];
      target.read(position, stored, 0, length);
      if (Bytes.checksum(stored, 0, length) != checksum) {
        throw PermacodeException.damaged("A temporary file was damaged. Check the disk.");
      }
      return parse.apply(stored);
    };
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
