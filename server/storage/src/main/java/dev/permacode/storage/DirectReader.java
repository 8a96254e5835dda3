package dev.permacode.storage;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.storage.BlockPool.Block;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;

/** A finished file that many threads read around the page cache, each just what it asks for. */
record DirectReader(DirectDisk disk, String name, FileChannel channel, BlockPool pool)
    implements FinishedFile {
  @Override
  public long size() {
    return disk.io(channel::size);
  }

  @Override
  public void read(long position, byte[] into, int offset, int length) {
    Block block = pool.take();
    try {
      for (int done = 0, step; done < length; done += step) {
        int skipped = (int) (position + done) & (pool.alignment - 1);
        step = Math.min(length - done, pool.blockBytes - skipped);
        ByteBuffer memory =
            block.memory().limit((skipped + step + pool.alignment - 1) & -pool.alignment);
        fill(memory, position + done - skipped, skipped + step);
        memory.get(skipped, into, offset + done, step);
      }
    } finally {
      pool.release(block);
    }
  }

  /** Reads from an aligned position, and returns how many bytes there were. */
  int fill(ByteBuffer memory, long position, int atLeast) {
    try {
      int read = channel.read(memory, position);
      if (read < atLeast) {
        throw PermacodeException.damaged("File " + name + " is cut short.");
      }
      return read;
    } catch (ClosedChannelException e) {
      throw new PermacodeException(Kind.UNAVAILABLE, "File " + name + " was replaced.", e);
    } catch (IOException e) {
      throw new PermacodeException(Kind.DAMAGED, "File " + name + " can't be read: " + e, e);
    }
  }

  @Override
  public void close() {
    disk.run(channel::close);
  }
}
