package dev.permacode.storage.cache;

import static dev.permacode.core.env.Memory.PAGE_BYTES;

import dev.permacode.core.env.Disk;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One read of the disk: some wanted pages of a file, and the gaps between them. */
final class PageRead {
  private static final byte[] NOTHING = {};

  private final CachedFile file;

  /** In rising order. */
  final long[] keys;

  /** The wanted pages, end to end, from their reading until they enter the cache. */
  private byte[] held = NOTHING;

  PageRead(CachedFile file, long[] keys) {
    this.file = file;
    this.keys = keys;
  }

  int bytes() {
    return offsetOf(keys[keys.length - 1] + 1);
  }

  private int offsetOf(long key) {
    return (int) (key - keys[0]) * PAGE_BYTES;
  }

  /**
   * Does the reads together, but for those whose pages others have read. If one fails, the next
   * reader of its pages learns why.
   */
  static void readAll(List<PageRead> reads, Disk disk, PageTable pages, Tier tier) {
    // The gaps are worth their copying only while they push nothing out.
    boolean keepsGaps = pages.room(Tier.ASKED) > pages.share(Tier.ASKED) + ReadPlan.MAX_PAGES;
    List<PageRead> needed = new ArrayList<>(reads.size());
    List<Disk.Read> atDisk = new ArrayList<>(reads.size());
    for (PageRead read : reads) {
      Disk.Read its = read.isCached(pages, tier) ? null : read.atDisk(keepsGaps);
      if (its != null) {
        needed.add(read);
        atDisk.add(its);
      }
    }
    boolean[] done = disk.readTogether(atDisk);
    for (int i = 0; i < done.length; i++) {
      if (done[i]) {
        needed.get(i).hold(atDisk.get(i));
      }
    }
  }

  private boolean isCached(PageTable pages, Tier tier) {
    for (long key : keys) {
      if (!pages.use(key, tier)) {
        return false;
      }
    }
    return true;
  }

  private Disk.@Nullable Read atDisk(boolean keepsGaps) {
    long last = keys[keys.length - 1];
    long gaps = keepsGaps ? 0 : (1L << (last - keys[0])) - 1;
    for (long key : keys) {
      gaps &= ~(1L << (key - keys[0]));
    }
    return file.readOf(keys[0], last + 1, gaps);
  }

  private void hold(Disk.Read done) {
    byte[] all = done.into();
    int gapBytes = bytes() - keys.length * PAGE_BYTES;
    if (gapBytes == 0 || done.gaps() != 0) {
      held = all;
      return;
    }
    file.admit(keys[0], all, 0, all.length, Tier.SPARE);
    held = new byte[all.length - gapBytes];
    for (int i = 0, at = 0; i < keys.length; i++, at += PAGE_BYTES) {
      System.arraycopy(all, offsetOf(keys[i]), held, at, Math.min(PAGE_BYTES, held.length - at));
    }
  }

  void admit(Tier tier) {
    for (int from = 0, to = 1; held.length > 0 && from < keys.length; from = to++) {
      while (to < keys.length && keys[to] == keys[to - 1] + 1) {
        to++;
      }
      int at = from * PAGE_BYTES;
      file.admit(keys[from], held, at, Math.min(held.length, to * PAGE_BYTES) - at, tier);
    }
    held = NOTHING;
  }
}
