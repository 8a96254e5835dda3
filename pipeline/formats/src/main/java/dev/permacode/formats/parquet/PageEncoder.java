package dev.permacode.formats.parquet;

import org.jspecify.annotations.Nullable;

/** Turns batches of a new column into pages. Closing it closes the batches. */
interface PageEncoder extends AutoCloseable {
  /** A page of at least one row and at most that many, or null if no rows are left. */
  @Nullable Page next(long mostRows);

  @Override
  void close();
}
