package dev.permacode.storage;

import dev.permacode.core.strings.BlockReader;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Shows a slab's bytes from a private, checked copy of their pages. Nothing is ever read from a
 * page that has not just passed its checksum; reads in rising order check each page once.
 */
final class PageWindow implements BlockReader.Window {
  private static final int SPARE_BYTES = 8;
  private static final int SPARE_PAGES = 32;

  private @Nullable Slab slab;
  private byte[] bytes = new byte[2 * SlabPages.STORED_BYTES + SPARE_BYTES];
  private long start;
  private long end;

  void moveTo(Slab next) {
    slab = next;
    start = 0;
    end = -1;
  }

  @Override
  public int show(long offset, int length) {
    if (offset < start || offset + length > end) {
      load(offset, length);
    }
    return (int) (offset - start);
  }

  @Override
  public byte[] bytes() {
    return bytes;
  }

  private void load(long offset, int length) {
    long firstPage = offset >>> SlabPages.SHIFT;
    int pages =
        (int) (((offset + length + SlabPages.DATA_BYTES - 1) >>> SlabPages.SHIFT) - firstPage);
    byte[] previous = bytes;
    if (bytes.length < pages * SlabPages.STORED_BYTES + SPARE_BYTES) {
      bytes =
          new byte[(pages + Math.min(pages, SPARE_PAGES)) * SlabPages.STORED_BYTES + SPARE_BYTES];
    }
    int page = 0;
    long firstByte = firstPage << SlabPages.SHIFT;
    if (firstByte >= start && firstByte < end) {
      int kept = (int) (end - firstByte);
      System.arraycopy(previous, (int) (firstByte - start), bytes, 0, kept);
      page = kept >>> SlabPages.SHIFT;
    }
    end = -1;
    Objects.requireNonNull(slab)
        .readPages(firstPage + page, pages - page, bytes, page << SlabPages.SHIFT);
    start = firstByte;
    end = firstByte + ((long) pages << SlabPages.SHIFT);
  }
}
