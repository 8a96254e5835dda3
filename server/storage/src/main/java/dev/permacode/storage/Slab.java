package dev.permacode.storage;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Permits;
import dev.permacode.core.strings.BlockReader;
import dev.permacode.core.wire.ByteReader;
import dev.permacode.storage.cache.Priority;
import dev.permacode.storage.cache.Ranges;
import dev.permacode.storage.index.DraftRun;
import java.lang.ref.SoftReference;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Immutable strings of one shard, in code order. Once a read has failed its checksum, the slab
 * stays marked as damaged until it is replaced, or reads well again.
 */
final class Slab {
  private static final AtomicLong MARKINGS = new AtomicLong();
  private static final SoftReference<byte[]> NO_DRAFT = new SoftReference<>(null);

  /** Divides an extent, and stays in the processor's cache while it is checked. */
  private static final int PAGES_PER_SCAN = SlabPages.PER_EXTENT / 2;

  /** Held through its first {@link SlabCheck}. */
  final Permits checking;

  private final PackFile file;
  private final SlabHeader header;
  private final long[] extents;
  private volatile boolean damaged;
  private volatile long lastMarking;

  /** What a {@link SlabCheck} found under sound checksums. No later read can undo it. */
  private volatile boolean wrongStrings;

  private volatile boolean misleading;

  /** Whether it has passed a {@link SlabCheck}, here or on the node that it was copied from. */
  private volatile boolean checked;

  /** Set for a slab that was found on disk, until this process has read all of its pages. */
  private volatile boolean unread;

  /** Soft, since its run can always be built from the strings (R12). */
  private volatile SoftReference<byte[]> draft = NO_DRAFT;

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

  /** The contents; and if they have no guide, the headers of the blocks that have been read. */
  record Opened(
      Contents contents, Segments segments, AtomicReferenceArray<@Nullable BlockReader> blocks) {
    BlockReader header(int block, PageWindow window) {
      if (!contents.guide().isEmpty()) {
        return contents.guide().header(block);
      }
      BlockReader header = blocks.get(block);
      if (header == null) {
        header = BlockReader.at(window, contents.blockOffsets()[block]);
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

  /** Whether it has been damaged since {@link #markings} gave this, even if it has recovered. */
  boolean wasDamagedSince(long markings) {
    return damaged || lastMarking > markings;
  }

  boolean isChecked() {
    return checked;
  }

  void markChecked() {
    checked = true;
  }

  /** A newly staged slab's {@link DraftRun}, until it is indexed. */
  Optional<byte[]> draft() {
    return Optional.ofNullable(draft.get());
  }

  void keepDraft(byte[] bytes) {
    draft = bytes.length == 0 ? NO_DRAFT : new SoftReference<>(bytes);
  }

  void forgetDraft() {
    draft = NO_DRAFT;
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

  /** Its next reads come from the disk. */
  void forgetPages() {
    for (int extent = 0; extent < extents.length; extent++) {
      file.bytes().forget(extents[extent], header.extentBytes(extent));
    }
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
    Segments segments =
        contents.spanGroups().spans() == 0
            ? contents.spans()
            : new PagedSpans(this, contents.spans(), contents.spanGroups());
    return new Opened(
        contents,
        segments,
        new AtomicReferenceArray<>(
            contents.guide().isEmpty() ? contents.blockOffsets().length : 0));
  }

  /** Reads a page and its checksum, and checks it. Only the disk's copy counts as damage. */
  void readPage(long page, byte[] into, int start) {
    if (!readsSoundly(page, into, start)) {
      file.bytes().forget(positionOf(page), SlabPages.STORED_BYTES);
      if (!readsSoundly(page, into, start)) {
        throw markDamaged("has a bad page");
      }
    }
  }

  /** The same for several, whose data it leaves end to end. It needs room for the checksums too. */
  void readPages(long first, int count, byte[] into, int start) {
    for (int done = 0, step; done < count; done += step) {
      step =
          (int)
              Math.min(
                  count - done,
                  SlabPages.PER_EXTENT - ((first + done) & (SlabPages.PER_EXTENT - 1)));
      read(
          positionOf(first + done),
          into,
          start + done * SlabPages.STORED_BYTES,
          step * SlabPages.STORED_BYTES);
    }
    for (int i = 0; i < count; i++) {
      checkPage(first + i, into, start + i * SlabPages.STORED_BYTES);
    }
    for (int i = 1; i < count; i++) {
      System.arraycopy(
          into,
          start + i * SlabPages.STORED_BYTES,
          into,
          start + i * SlabPages.DATA_BYTES,
          SlabPages.DATA_BYTES);
    }
  }

  /** A page that is not sound is read again. */
  private void checkPage(long page, byte[] bytes, int start) {
    if (!SlabPages.isSound(bytes, start, header.salt(), page)) {
      readPage(page, bytes, start);
    }
  }

  private boolean readsSoundly(long page, byte[] into, int start) {
    read(positionOf(page), into, start, SlabPages.STORED_BYTES);
    return SlabPages.isSound(into, start, header.salt(), page);
  }

  long positionOf(long page) {
    return extents[(int) (page >>> SlabPages.EXTENT_SHIFT)]
        + (page & (SlabPages.PER_EXTENT - 1)) * SlabPages.STORED_BYTES;
  }

  /** Adds the pages that hold a range of the slab's bytes, with their checksums. */
  void want(Ranges ranges, long offset, long length) {
    long end = Math.min(header.pages(), Math.ceilDiv(offset + length, SlabPages.DATA_BYTES));
    for (long page = offset >>> SlabPages.SHIFT, pages; page < end; page += pages) {
      pages = Math.min(end - page, SlabPages.PER_EXTENT - (page & (SlabPages.PER_EXTENT - 1)));
      ranges.add(file.bytes(), positionOf(page), (int) pages * SlabPages.STORED_BYTES);
    }
  }

  /**
   * For a repair: fetches the blocks that hold a run of strings, or the first two if there are
   * more.
   */
  void readBlocksAhead(int ordinal, int count) {
    Contents contents = open().contents();
    int[] firsts = contents.blockOrdinals();
    int first = Spans.floor(Arrays.binarySearch(firsts, ordinal));
    Ranges ranges = new Ranges();
    for (int b = first;
        b < Math.min(first + 2, firsts.length) && firsts[b] - ordinal < count;
        b++) {
      want(ranges, contents.blockOffsets()[b], contents.blockLengths()[b]);
    }
    file.cache().fetch(ranges, Priority.REPAIR);
  }

  /** An extent as it is stored, checked. */
  byte[] readExtent(int extent) {
    byte[] pages = new byte[header.extentBytes(extent)];
    scanPages(
        (long) extent << SlabPages.EXTENT_SHIFT,
        pages,
        pages.length / SlabPages.STORED_BYTES,
        Priority.LOAD);
    return pages;
  }

  /** A long range of the slab's bytes, checked, as one step of a pass through them. */
  byte[] scan(long offset, int length, Priority priority, IntFunction<byte[]> scratch) {
    Objects.checkFromIndexSize(offset, length, header.length());
    byte[] bytes = new byte[length];
    long end = Math.ceilDiv(offset + length, SlabPages.DATA_BYTES);
    long page = offset >>> SlabPages.SHIFT;
    byte[] stored =
        scratch.apply((int) Math.min(end - page, PAGES_PER_SCAN) * SlabPages.STORED_BYTES);
    for (int done = 0, pages; page < end; page += pages) {
      pages = (int) Math.min(end - page, PAGES_PER_SCAN - page % PAGES_PER_SCAN);
      scanPages(page, stored, pages, priority);
      for (int i = 0, step; i < pages; i++, done += step) {
        int inPage = (int) (offset + done) & (SlabPages.DATA_BYTES - 1);
        step = Math.min(length - done, SlabPages.DATA_BYTES - inPage);
        System.arraycopy(stored, i * SlabPages.STORED_BYTES + inPage, bytes, done, step);
      }
    }
    return bytes;
  }

  /** Reads and checks pages of one extent. */
  private void scanPages(long first, byte[] into, int pages, Priority priority) {
    try {
      file.bytes().scan(positionOf(first), into, 0, pages * SlabPages.STORED_BYTES, priority);
    } catch (PermacodeException e) {
      throw blame(e);
    }
    for (int i = 0; i < pages; i++) {
      checkPage(first + i, into, i * SlabPages.STORED_BYTES);
    }
  }

  private void read(long position, byte[] into, int start, int length) {
    try {
      file.bytes().read(position, into, start, length);
    } catch (PermacodeException e) {
      throw blame(e);
    }
  }

  private PermacodeException blame(PermacodeException failure) {
    return failure.kind() == PermacodeException.Kind.DAMAGED
        ? markDamaged("can't be read")
        : failure;
  }

  /** Whether it is damaged in a way that reading well again would disprove. */
  boolean mayRecover() {
    return damaged && !wrongStrings && !misleading;
  }

  void recover() {
    damaged = wrongStrings || misleading;
  }

  boolean hasWrongStrings() {
    return wrongStrings;
  }

  PermacodeException markWrongStrings() {
    wrongStrings = true;
    checked = false;
    return markDamaged("has strings that do not match their digest");
  }

  PermacodeException markMisleading(String fault) {
    misleading = true;
    checked = false;
    return markDamaged(fault);
  }

  /** For when what is kept of it in memory makes no sense. */
  PermacodeException markChanged() {
    forgetContents();
    return markMisleading("has changed in memory");
  }

  PermacodeException markDamaged(String fault) {
    damaged = true;
    lastMarking = MARKINGS.incrementAndGet();
    return PermacodeException.damaged(
        "Shard " + header.shard() + " in file " + file.name() + " " + fault + ".");
  }
}
