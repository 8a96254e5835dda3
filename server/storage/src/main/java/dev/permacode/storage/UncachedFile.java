package dev.permacode.storage;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.storage.BlockPool.Block;
import java.io.IOException;
import java.nio.channels.FileChannel;

/**
 * A finished file that is read around the page cache, by one thread. Each read takes in what
 * follows too, so that small reads in rising order cost the disk few operations.
 */
final class UncachedFile implements FinishedFile {
  private final MappedDisk disk;
  private final String name;
  private final FileChannel channel;
  private final BlockPool pool;
  private final Block window;
  private long windowStart;
  private long windowEnd;

  UncachedFile(MappedDisk disk, String name, FileChannel channel, BlockPool pool) {
    this.disk = disk;
    this.name = name;
    this.channel = channel;
    this.pool = pool;
    this.window = pool.take();
  }

  @Override
  public long size() {
    return disk.io(channel::size);
  }

  @Override
  public void read(long position, byte[] into, int offset, int length) {
    for (int done = 0, step; done < length; done += step) {
      long at = position + done;
      if (at < windowStart || at >= windowEnd) {
        moveWindowTo(at);
      }
      step = (int) Math.min(length - done, windowEnd - at);
      window.memory().get((int) (at - windowStart), into, offset + done, step);
    }
  }

  private void moveWindowTo(long position) {
    windowStart = position & -pool.alignment;
    windowEnd = windowStart;
    try {
      windowEnd += Math.max(0, channel.read(window.memory(), windowStart));
    } catch (IOException e) {
      throw new PermacodeException(Kind.DAMAGED, "File " + name + " can't be read: " + e, e);
    }
    if (position >= windowEnd) {
      throw PermacodeException.damaged("File " + name + " is cut short.");
    }
  }

  @Override
  public void close() {
    pool.release(window);
    disk.run(channel::close);
  }
}
