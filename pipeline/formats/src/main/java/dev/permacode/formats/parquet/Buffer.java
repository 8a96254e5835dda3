package dev.permacode.formats.parquet;

import dev.permacode.core.strings.SnappyBlock;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * A byte array that grows, borrowed from a pool. Pages take megabytes, and clearing fresh memory
 * for each would cost a good part of the time that decoding takes.
 */
final class Buffer implements AutoCloseable {
  /** Spare bytes after any size asked for: for moves of whole words, and for Snappy. */
  static final int SLACK = SnappyBlock.SLACK;

  /** A file can ask for any size, so one that would endanger the heap is refused. */
  private static final long MOST_BYTES = Math.min(1 << 30, Runtime.getRuntime().maxMemory() / 4);

  /** No budget counts what is pooled, or what a borrower has beyond its need. */
  private static final long MOST_POOLED_BYTES = Math.min(16 << 20, MOST_BYTES / 8);

  private static final byte[] EMPTY = new byte[0];

  /** Never holds more arrays than were once in use together. */
  private static final Deque<byte[]> POOL = new ConcurrentLinkedDeque<>();

  private byte[] bytes = EMPTY;

  /** An array of at least that size. If it isn't the last call's array, its content is unknown. */
  byte[] atLeast(int size) {
    if (bytes.length == 0) {
      byte[] pooled = POOL.pollFirst();
      bytes = pooled == null ? EMPTY : pooled;
    }
    if (size > bytes.length - SLACK) {
      if (size > MOST_BYTES) {
        throw new BadData(
            "it has a page or footer of %d MB, and the limit with this much memory is %d MB."
                    .formatted(size >> 20, MOST_BYTES >> 20)
                + " Unless it is damaged, write it with smaller pages or row groups.");
      }
      bytes = new byte[size + size / 16 + SLACK];
    }
    return bytes;
  }

  @Override
  public void close() {
    if (bytes.length > 0 && bytes.length <= MOST_POOLED_BYTES) {
      POOL.addFirst(bytes);
    }
    bytes = EMPTY;
  }
}
