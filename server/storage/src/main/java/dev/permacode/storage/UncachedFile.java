package dev.permacode.storage;

import dev.permacode.storage.BlockPool.Block;

/**
 * A finished file that is read around the page cache, by one thread. Each read takes in what
 * follows too, so that small reads in rising order cost the disk few operations.
 */
final class UncachedFile implements FinishedFile {
  private final DirectReader file;
  private final BlockPool pool;
  private final Block window;
  private long windowStart;
  private long windowEnd;

  UncachedFile(DirectReader file, BlockPool pool) {
    this.file = file;
    this.pool = pool;
    this.window = pool.take();
  }

  @Override
  public long size() {
    return file.size();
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
    windowEnd += file.fill(window.memory(), windowStart, (int) (position - windowStart) + 1);
  }

  @Override
  public void close() {
    pool.release(window);
    file.close();
  }
}
