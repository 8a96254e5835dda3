package dev.permacode.formats.text;

import dev.permacode.formats.Source;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;

/** One reader's share of the memory for the windows of Zstandard and xz, which can be huge. */
final class WindowMemory {
  /** The heap is three quarters of --memory, and this is the rest. */
  private static final long ALLOWANCE_BYTES = Runtime.getRuntime().maxMemory() / 3;

  /** The largest window without --long or --ultra. It is part of what every core is given. */
  private static final long UNCOUNTED_BYTES = 8 << 20;

  private static final int BUDGET_PER_WINDOW = 5;
  private static final List<WindowMemory> HOLDERS = new ArrayList<>();

  private final Source source;
  private long heldBytes;

  WindowMemory(Source source) {
    this.source = source;
  }

  /** Waits for other files. A second reader of one file doesn't, as it may be the same thread. */
  void reserve(long windowBytes) {
    long bytes = Math.min(windowBytes, ALLOWANCE_BYTES);
    if (bytes <= Math.max(heldBytes, UNCOUNTED_BYTES)) {
      return;
    }
    synchronized (HOLDERS) {
      release();
      while (HOLDERS.stream().noneMatch(other -> other.source.name().equals(source.name()))
          && HOLDERS.stream().mapToLong(other -> other.heldBytes).sum() + bytes > ALLOWANCE_BYTES) {
        try {
          HOLDERS.wait();
        } catch (InterruptedException _) {
          Thread.currentThread().interrupt();
          throw source.unreadable(new InterruptedIOException("reading was interrupted"));
        }
      }
      heldBytes = bytes;
      HOLDERS.add(this);
      HOLDERS.notifyAll();
    }
  }

  void release() {
    synchronized (HOLDERS) {
      if (HOLDERS.remove(this)) {
        heldBytes = 0;
        HOLDERS.notifyAll();
      }
    }
  }

  /** Refuses the file once more of its window is in use than all readers may have. */
  void checkFits(long usedBytes, long windowBytes) {
    if (usedBytes <= ALLOWANCE_BYTES) {
      return;
    }
    long mebibytes = Math.ceilDiv(windowBytes, 1 << 20);
    throw source.invalid(
        "it was compressed with a window of %d MiB, which this much memory can't hold. Use --memory %dm, or compress it with a smaller one."
            .formatted(mebibytes, BUDGET_PER_WINDOW * mebibytes));
  }
}
