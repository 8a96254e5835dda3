package dev.permacode.pipeline.counts;

import dev.permacode.formats.bitmap.Bitmap;
import java.nio.ByteBuffer;

/** Reads and checks the cells of one file. Any number of threads may use it. */
interface CellReader {
  Bitmap read(ByteBuffer cell);

  /** For the greatest member of a cell that was read in another way. */
  default void checkHighest(long code) {}
}
