package dev.permacode.storage;

import dev.permacode.core.env.Disk;

/** A file that is open only for reading. */
interface FinishedFile extends Disk.File {
  @Override
  default void write(long position, byte[] from, int offset, int length) {
    throw new UnsupportedOperationException("A finished file never changes.");
  }

  @Override
  default void sync() {
    throw new UnsupportedOperationException("A finished file never changes.");
  }
}
