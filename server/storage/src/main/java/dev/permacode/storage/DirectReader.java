package dev.permacode.storage;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.storage.BlockPool.Block;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Optional;

/** A finished file that many threads read around the page cache, each just what it asks for. */
final class DirectReader implements FinishedFile {
  private final DirectDisk disk;
  private final FileChannel channel;
  private final BlockPool pool;
  private final Optional<Object> identity;

  /** A file is opened before it gets its lasting name. */
  volatile String name;

  /** A second descriptor, from when the file is first among {@link ReadsTogether}. */
  private int descriptor = KernelReads.NO_FILE;

  private int borrowers;
  private boolean closed;

  DirectReader(DirectDisk disk, String name, FileChannel channel, BlockPool pool) {
    this.disk = disk;
    this.name = name;
    this.channel = channel;
    this.pool = pool;
    this.identity = identityOf(disk.pathOf(name));
  }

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

  /** The number stays this file's until it is returned. It may be {@link KernelReads#NO_FILE}. */
  synchronized int borrowDescriptor() {
    if (descriptor == KernelReads.NO_FILE && !closed) {
      descriptor = openAgain();
    }
    borrowers++;
    return closed ? KernelReads.NO_FILE : descriptor;
  }

  /** Another file may have taken the name, and its bytes must not pass for this one's. */
  private int openAgain() {
    Path path = disk.pathOf(name);
    int opened = KernelReads.open(path);
    if (opened == KernelReads.NO_FILE
        || (identity.isPresent() && identity.equals(identityOf(path)))) {
      return opened;
    }
    KernelReads.close(opened);
    return KernelReads.NO_FILE;
  }

  private static Optional<Object> identityOf(Path file) {
    try {
      return Optional.ofNullable(Files.readAttributes(file, BasicFileAttributes.class).fileKey());
    } catch (IOException gone) {
      return Optional.empty();
    }
  }

  synchronized void returnDescriptor() {
    borrowers--;
    closeDescriptorIfDue();
  }

  private void closeDescriptorIfDue() {
    if (closed && borrowers == 0 && descriptor != KernelReads.NO_FILE) {
      KernelReads.close(descriptor);
      descriptor = KernelReads.NO_FILE;
    }
  }

  @Override
  public void close() {
    synchronized (this) {
      closed = true;
      closeDescriptorIfDue();
    }
    disk.noteClosed(this);
    disk.run(channel::close);
  }
}
