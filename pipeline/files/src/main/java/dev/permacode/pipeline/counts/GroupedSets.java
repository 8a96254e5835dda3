package dev.permacode.pipeline.counts;

import dev.permacode.formats.bitmap.LargeBitmap;
import dev.permacode.pipeline.columns.SoleDictionary;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;

/** A set of codes for each group, made from input that has been read. */
public abstract class GroupedSets {
  final LongAdder rows = new LongAdder();
  final LongAdder nulls = new LongAdder();
  private final SoleDictionary dictionary;

  GroupedSets(SoleDictionary dictionary) {
    this.dictionary = dictionary;
  }

  /** Whose codes the sets have. Every cell that is merged has been held against it. */
  public SoleDictionary dictionary() {
    return dictionary;
  }

  public long rows() {
    return rows.sum();
  }

  /** The rows that had no code, or no bitmap. */
  public long nulls() {
    return nulls.sum();
  }

  /**
   * Makes each group's set, several at once, and keeps only what {@code use} makes of it. Gives
   * that by the groups' numbers. It can be called once.
   */
  public abstract <R> Map<Integer, R> build(Function<LargeBitmap, R> use)
      throws IOException, InterruptedException;
}
