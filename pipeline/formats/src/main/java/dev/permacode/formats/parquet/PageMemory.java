package dev.permacode.formats.parquet;

import dev.permacode.formats.Source;
import java.io.InterruptedIOException;
import java.util.concurrent.Semaphore;

/** One reader's share of the heap for large pages, which a file may have on every core at once. */
final class PageMemory implements AutoCloseable {
  private static final int ALLOWANCE_MIB = (int) (Runtime.getRuntime().maxMemory() >> 20) / 4;

  /** Most writers' pages take less. It is part of what every core is given. */
  private static final int UNCOUNTED_MIB = 4;

  private static final Semaphore FREE = new Semaphore(ALLOWANCE_MIB, true);

  private final Source source;
  private int heldMib;

  PageMemory(Source source) {
    this.source = source;
  }

  /** Only the first large page counts, so that no reader waits while it holds a share. */
  void reserve(long bytes) {
    int mib = Math.clamp(Math.ceilDiv(bytes, 1 << 20), 0, ALLOWANCE_MIB);
    if (heldMib > 0 || mib <= UNCOUNTED_MIB) {
      return;
    }
    try {
      FREE.acquire(mib);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw source.unreadable(new InterruptedIOException("reading was interrupted"));
    }
    heldMib = mib;
  }

  @Override
  public void close() {
    FREE.release(heldMib);
    heldMib = 0;
  }
}
