package dev.permacode.pipeline.counts;

import dev.permacode.formats.bitmap.LargeBitmap;
import java.io.IOException;
import java.util.Map;
import java.util.function.Function;

/** A set of codes for each group, made from input that has been read. */
public interface GroupedSets {
  long rows();

  /** The rows that had no code, or no bitmap. */
  long nulls();

  /**
   * Makes each group's set, several at once, and keeps only what {@code use} makes of it. Gives
   * that by the groups' numbers. It can be called once.
   */
  <R> Map<Integer, R> build(Function<LargeBitmap, R> use) throws IOException, InterruptedException;
}
