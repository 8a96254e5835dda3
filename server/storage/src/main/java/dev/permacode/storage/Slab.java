package dev.permacode.storage;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Permits;
import dev.permacode.core.strings.PackedBlock;
import dev.permacode.core.wire.ByteReader;
import dev.permacode.storage.cache.Ranges;
import java.lang.ref.SoftReference;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Immutable strings of one shard, in code order, with their index. Once a read has failed its
 * checksum, the slab stays marked as damaged until it is replaced, or reads well again.
 */
final class Slab {
  private static final AtomicLong MARKINGS = new AtomicLong();

  /** Held through its first {@link SlabCheck}. */
  final Permits checking;

  private final PackFile file;
  private final SlabHeader header;
  private final long[] extents;
  private volatile boolean damaged;

  /** What a {@link SlabCheck} found under sound checksums. No later read can undo it. */
  private volatile boolean wrongStrings;

  private volatile boolean wrongIndex;

  /** Whether it has passed a {@link SlabCheck}, here or on the node that it was copied from. */
  private volatile boolean checked;

  /** Set for a slab that was found on disk, until this process has read all of its pages. */
  private volatile boolean unread;

  private final Cache cache = new Cache();
  private final Cache secondCache = new Cache();

  private final class Cache {
    /** Soft, so that the heap does not grow with the dictionary (R12). */
    volatile @Nullable SoftReference<Opened> opened;

    Opened get() {
      SoftReference<Opened> reference = opened;
      Opened cached = reference == null ? null : reference.get();
      if (cached == null) {
        cached = readContents();
        opened = new SoftReference<>(cached);
      }
      return cached;
    }
  }

  /** The contents, and the headers of those blocks of strings that have been read. */
  record Opened(Contents contents, AtomicReferenceArray<@Nullable PackedBlock> blocks) {
    PackedBlock header(int block, PageWindow window) {
      PackedBlock header = blocks.get(block);
      if (header == null) {
        header = contents.guide().header(block, window, contents.blockOffsets()[block]);
        blocks.set(block, header);
      }
      return header;
    }
  }

  Slab(PackFile file, SlabHeader header, long[] extents) {
    this.checking = new Permits(file.scheduler(), 1);
    this.file = file;
    this.header = header;
    this.extents = extents;
  }

  SlabHeader header() {
    return header;
  }

  boolean isDamaged() {
    return damaged;
  }

  boolean isChecked() {
    return checked;
  }

  void markChecked() {
    checked = true;
  }

  boolean isUnread() {
    return unread;
  }

  void setUnread(boolean value) {
    unread = value;
  }

  /** While this stays the same, no slab anywhere has been found damaged. */
  static long markings() {
    return MARKINGS.get();
  }

  PackFile file() {
    return file;
  }

  long[] extents() {
    return extents;
  }

  Opened open() {
    return cache.get();
  }

  /** A copy of its own for a {@link SecondSearch}, so that no one bit misleads both searches. */
  Opened openAgain() {
    return secondCache.get();
  }

  void forgetContents() {
    cache.opened = null;
    secondCache.opened = null;
  }

  private Opened readContents() {
    PageWindow window = new PageWindow();
    window.moveTo(this);
    int length = (int) (header.length() - header.contentsOffset());
    int start = window.show(header.contentsOffset(), length);
    Contents contents = Contents.read(new ByteReader(window.bytes(), start, start + length));
    return new Opened(contents, new AtomicReferenceArray<>(contents.blockOffsets().length));
  }

  /** Reads a page and its checksum, and checks it. */
  void readPage(long page, byte[] into, int start) {
    try {
      read(positionOf(page), into, start, Pages.STORED_BYTES);
      if (!Pages.isSound(into, start, header.salt(), page)) {
        throw markDamaged("has a bad page");
      }
    } catch (InternalError lateWordOfAFailedRead) {
      throw markDamaged("can't be read");
    }
  }

  /** Reads a range without its checksums, so it may be anything. */
  void readUnchecked(long offset, byte[] into, int length) {
    for (int done = 0, step; done < length; done += step) {
      int inPage = (int) (offset + done) & (Pages.DATA_BYTES - 1);
      step = Math.min(length - done, Pages.DATA_BYTES - inPage);
      read(positionOf((offset + done) >>> Pages.SHIFT) + inPage, into, done, step);
    }
  }

  long positionOf(long page) {
    return extents[(int) (page >>> Pages.EXTENT_SHIFT)]
        + (page & (Pages.PER_EXTENT - 1)) * Pages.STORED_BYTES;
  }

  /** Adds the pages that hold a range of the slab's bytes, with their checksums. */
  void want(Ranges ranges, long offset, int length) {
    long end = Math.min(header.pages(), Math.ceilDiv(offset + length, Pages.DATA_BYTES));
    for (long page = offset >>> Pages.SHIFT, pages; page < end; page += pages) {
      pages = Math.min(end - page, Pages.PER_EXTENT - (page & (Pages.PER_EXTENT - 1)));
      ranges.add(file.bytes(), positionOf(page), (int) pages * Pages.STORED_BYTES);
    }
  }

  /** Hints that a range of the slab's bytes will soon be read. */
  void readAhead(long offset, long length) {
    long end = Math.min(header.pages(), Math.ceilDiv(offset + length, Pages.DATA_BYTES));
    for (long page = offset >>> Pages.SHIFT, pages; page < end; page += pages) {
      long inExtent = page & (Pages.PER_EXTENT - 1);
      pages = Math.min(end - page, Pages.PER_EXTENT - inExtent);
      file.readAhead(positionOf(page), pages * Pages.STORED_BYTES);
    }
  }

  /** Hints at the blocks that hold a run of strings, or at the first two if there are more. */
  void readBlocksAhead(int ordinal, int count) {
    Contents contents = open().contents();
    int[] firsts = contents.blockOrdinals();
    int first = Spans.floor(Arrays.binarySearch(firsts, ordinal));
    for (int b = first;
        b < Math.min(first + 2, firsts.length) && firsts[b] - ordinal < count;
        b++) {
      readAhead(contents.blockOffsets()[b], contents.blockLengths()[b]);
    }
  }

  /** An extent as it is stored, checked. */
  byte[] readExtent(int extent) {
    byte[] pages = new byte[header.extentBytes(extent)];
    file.readAhead(extents[extent], pages.length);
    read(extents[extent], pages, 0, pages.length);
    if (!Pages.isSoundExtent(pages, header.salt(), extent)) {
      throw markDamaged("has a bad page");
    }
    return pages;
  }

  private void read(long position, byte[] into, int start, int length) {
    try {
      file.read(position, into, start, length);
    } catch (PermacodeException e) {
      throw e.kind() == PermacodeException.Kind.DAMAGED ? markDamaged("can't be read") : e;
    }
  }

  /** Whether it is damaged in a way that reading well again would disprove. */
  boolean mayRecover() {
    return damaged && !wrongStrings && !wrongIndex;
  }

  void recover() {
    damaged = wrongStrings || wrongIndex;
  }

  boolean hasWrongStrings() {
    return wrongStrings;
  }

  PermacodeException markWrongStrings() {
    wrongStrings = true;
    checked = false;
    return markDamaged("has strings that do not match their digest");
  }

  PermacodeException markWrongIndex(String fault) {
    wrongIndex = true;
    checked = false;
    return markDamaged(fault);
  }

  /** For when what is kept of it in memory makes no sense. */
  PermacodeException markChanged() {
    forgetContents();
    return markWrongIndex("has changed in memory");
  }

  PermacodeException markDamaged(String fault) {
    damaged = true;
    MARKINGS.incrementAndGet();
    file.bytes().forget(0, 0);
    return PermacodeException.damaged(
        "Shard " + header.shard() + " in file " + file.name() + " " + fault + ".");
  }
}
