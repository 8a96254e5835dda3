package dev.permacode.formats;

import org.jspecify.annotations.Nullable;

/** Rows in order, a batch at a time, for one thread at a time. */
@FunctionalInterface
public interface Batches<T> extends AutoCloseable {
  /** A reader's batch ends at this many rows, so that it stays in the processor's cache. */
  int ROWS = 8192;

  /** A reader's batch also ends once its values take this many bytes. */
  int BYTES = 1 << 20;

  /**
   * A loop that does much for each row runs in pieces of this many, which divides {@link #ROWS}.
   * The JIT compiles a method that is called often sooner.
   */
  int STRIDE = 64;

  /** The next batch, or null at the end. The next call may overwrite it. */
  @Nullable T next();

  @Override
  default void close() {}
}
