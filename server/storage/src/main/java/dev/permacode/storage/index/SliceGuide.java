package dev.permacode.storage.index;

import dev.permacode.core.env.Memory;
import dev.permacode.storage.cache.Ranges;

/**
 * What follows a slice's pages: the lowest fingerprint of each <em>block</em> of them, which is
 * what one read of the disk brings. The page in the block is guessed. Not thread-safe.
 */
final class SliceGuide implements PageGuide {

  private static final int PAGES_IN_BLOCK = Memory.PAGE_BYTES / RunPage.BYTES;

  final WordTable table;

  private final int pages;
  private final int blocks;
  private final WordTable.Cursor starts;

  SliceGuide(IndexRun slice) {
    this.pages = slice.header.pages();
    this.blocks = Math.ceilDiv(pages, PAGES_IN_BLOCK);
    this.table =
        new WordTable(
            slice.file().orElseThrow(),
            slice.position() + (long) pages * RunPage.BYTES,
            blocks,
            saltFor(slice.header.salt()));
    this.starts = table.new Cursor();
  }

  private static long saltFor(long saltOfPages) {
    return ~saltOfPages;
  }

  /** Writes the guide to pages that start at these fingerprints, and returns its bytes. */
  static int write(int[] pageStarts, long salt, RunOutput output) {
    WordTable.Writer writer = new WordTable.Writer(output, saltFor(salt));
    for (int page = 0; page < pageStarts.length; page += PAGES_IN_BLOCK) {
      writer.add(pageStarts[page]);
    }
    writer.finish();
    return (int) WordTable.bytesFor(Math.ceilDiv(pageStarts.length, PAGES_IN_BLOCK));
  }

  /** Adds what {@link #pageOf} will most likely read. */
  void want(long fingerprint, Ranges ranges) {
    table.want(ranges, Fences.guess(blocks, fingerprint));
  }

  @Override
  public int pageOf(long fingerprint) {
    int block = Math.max(0, Fences.lastBelow(blocks, starts::get, fingerprint));
    int first = block * PAGES_IN_BLOCK;
    long lowest = starts.get(block);
    long highest = block + 1 < blocks ? starts.get(block + 1) : RunPage.MAX_FINGERPRINT;
    int count = Math.min(PAGES_IN_BLOCK, pages - first);
    return first
        + Math.clamp((fingerprint - lowest) * count / (highest - lowest + 1), 0, count - 1);
  }

  @Override
  public int mostError() {
    return PAGES_IN_BLOCK - 1;
  }

  @Override
  public boolean allowsStart(int page, long lowest) {
    return page % PAGES_IN_BLOCK != 0 || starts.get(page / PAGES_IN_BLOCK) == lowest;
  }
}
