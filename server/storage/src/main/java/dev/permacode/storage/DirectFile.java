package dev.permacode.storage;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Disk;
import dev.permacode.core.env.WorkQueue;
import dev.permacode.storage.BlockPool.Block;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * A new file whose whole blocks go straight to the disk, which then works while more are being
 * made. Through the page cache, one thread at a time would copy them into fresh pages, and that is
 * slower than the disk. The last, partial block is written in the ordinary way.
 */
final class DirectFile implements Disk.File {
  private final DirectDisk disk;
  private final String name;
  private final Disk.File ordinary;
  private final BlockPool pool;
  private final Map<Long, Block> blocks = new HashMap<>();
  private final Semaphore backlog;
  private final Semaphore sharedBacklog;
  private final Disk.Turns turns;
  private final WorkQueue storing;
  private @Nullable FileChannel direct;
  private long size;
  private long storedBlocks;
  private boolean closed;
  private volatile boolean synced;

  /** Why a block could not be stored. Every later write fails, and so does the sync. */
  private volatile @Nullable PermacodeException failure;

  DirectFile(
      DirectDisk disk,
      String name,
      Disk.File ordinary,
      BlockPool pool,
      Semaphore sharedBacklog,
      Disk.Turns turns) {
    this.disk = disk;
    this.name = name;
    this.ordinary = ordinary;
    this.pool = pool;
    this.sharedBacklog = sharedBacklog;
    this.turns = turns;
    this.backlog = new Semaphore(pool.backlog);
    this.storing = new WorkQueue(disk.threads, 1);
  }

  private interface Piece {
    void transfer(long block, int at, int offset, int length);
  }

  private void byBlock(long position, int offset, int length, Piece piece) {
    for (int done = 0, step; done < length; done += step) {
      int at = (int) ((position + done) % pool.blockBytes);
      step = Math.min(length - done, pool.blockBytes - at);
      piece.transfer((position + done) / pool.blockBytes, at, offset + done, step);
    }
  }

  @Override
  public synchronized long size() {
    return size;
  }

  @Override
  public void write(long position, byte[] from, int offset, int length) {
    throwAnyFailure();
    byBlock(
        position,
        offset,
        length,
        (number, at, start, count) -> {
          Block block = blockToFill(number, at + count);
          if (block.put(at, from, start, count)) {
            backlog.acquireUninterruptibly();
            sharedBacklog.acquireUninterruptibly();
            storeSoon(number, block);
          }
        });
  }

  private synchronized Block blockToFill(long number, int end) {
    checkOpen();
    size = Math.max(size, number * pool.blockBytes + end);
    return blocks.computeIfAbsent(number, _ -> pool.take());
  }

  private synchronized void storeSoon(long number, Block block) {
    boolean queued = false;
    try {
      if (!closed) {
        var _ = storing.submit(() -> store(number, block));
        queued = true;
      }
    } finally {
      if (!queued) {
        leaveBacklog();
      }
    }
  }

  private void leaveBacklog() {
    sharedBacklog.release();
    backlog.release();
  }

  private boolean store(long number, Block block) {
    try {
      turns.take(() -> writeAll(block.memory(), number * pool.blockBytes));
      noteStored(number, block);
      return true;
    } catch (PermacodeException e) {
      failure = e;
      return false;
    } finally {
      leaveBacklog();
    }
  }

  private void writeAll(ByteBuffer memory, long position) {
    while (memory.hasRemaining()) {
      disk.io(() -> direct().write(memory, position + memory.position()));
    }
  }

  private synchronized void noteStored(long number, Block block) {
    storedBlocks++;
    blocks.remove(number);
    pool.release(block);
  }

  private synchronized FileChannel direct() throws IOException {
    checkOpen();
    if (direct == null) {
      direct = disk.openDirect(name, READ, WRITE);
    }
    return direct;
  }

  @Override
  public void read(long position, byte[] into, int offset, int length) {
    byBlock(
        position,
        offset,
        length,
        (number, at, start, count) -> {
          Block block = blockWith(number, at + count);
          if (block != null && block.get(at, into, start, count)) {
            return;
          }
          if (synced) {
            ordinary.read(number * pool.blockBytes + at, into, start, count);
          } else {
            readStored(number, at, into, start, count);
          }
        });
  }

  private synchronized @Nullable Block blockWith(long number, int end) {
    checkOpen();
    if (number * pool.blockBytes + end > size) {
      throw cutShort();
    }
    return blocks.get(number);
  }

  /** Not through the page cache, which might keep a neighbour's bytes from before their write. */
  private void readStored(long number, int at, byte[] into, int offset, int length) {
    Block scratch = pool.take();
    try {
      int first = at & -pool.alignment;
      ByteBuffer memory =
          scratch.memory().limit((at + length + pool.alignment - 1) & -pool.alignment);
      memory.position(first);
      while (memory.hasRemaining()) {
        if (disk.io(() -> direct().read(memory, number * pool.blockBytes + memory.position()))
            < 0) {
          throw cutShort();
        }
      }
      memory.get(at, into, offset, length);
    } finally {
      pool.release(scratch);
    }
  }

  @Override
  public void sync() {
    backlog.acquireUninterruptibly(pool.backlog);
    backlog.release(pool.backlog);
    throwAnyFailure();
    long whole = size() / pool.blockBytes;
    byte[] rest = new byte[(int) (size() % pool.blockBytes)];
    checkWhole(whole, rest.length);
    read(whole * pool.blockBytes, rest, 0, rest.length);
    ordinary.write(whole * pool.blockBytes, rest, 0, rest.length);
    ordinary.sync();
    synced = true;
    releaseBlocks();
  }

  private synchronized void checkWhole(long whole, int rest) {
    Block last = blocks.get(whole);
    if (storedBlocks != whole || rest != (last == null ? 0 : last.filled())) {
      throw PermacodeException.unavailable("Part of " + name + " was never written.");
    }
  }

  private synchronized void releaseBlocks() {
    blocks.values().forEach(pool::release);
    blocks.clear();
  }

  private void throwAnyFailure() {
    PermacodeException first = failure;
    if (first != null) {
      throw first;
    }
  }

  private void checkOpen() {
    if (closed) {
      throw PermacodeException.unavailable("File " + name + " is closed.");
    }
  }

  private PermacodeException cutShort() {
    return PermacodeException.damaged("File " + name + " is cut short.");
  }

  @Override
  public synchronized void close() {
    closed = true;
    releaseBlocks();
    try (ordinary) {
      FileChannel channel = direct;
      if (channel != null) {
        disk.run(channel::close);
      }
    }
  }
}
