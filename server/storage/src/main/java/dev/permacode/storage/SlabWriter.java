package dev.permacode.storage;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.OpenBlock;
import dev.permacode.core.strings.PackedBlock;
import dev.permacode.core.strings.Packer;
import dev.permacode.core.strings.Strings;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Streams one slab into a pack file. */
final class SlabWriter {
  static final int MAX_COUNT = 2_000_000_000;

  /** Smaller blocks are packed again, to share their shapes and headers. */
  static final int MIN_COPIED_BLOCK = 4096;

  private static final int LONG_RUN = 256;

  private final PackWriter pack;
  private final int shard;
  private final long salt;
  private final LongStream.Builder extents = LongStream.builder();
  private final IntStream.Builder blockOrdinals = IntStream.builder();
  private final LongStream.Builder blockOffsets = LongStream.builder();
  private final IntStream.Builder blockLengths = IntStream.builder();
  private final BlockGuide.Builder guide = new BlockGuide.Builder();
  private final Strings unwritten = new Strings();
  private int written;
  private byte[] extent = new byte[SlabPages.STORED_BYTES];
  private long length;

  SlabWriter(PackWriter pack, int shard) {
    this.pack = pack;
    this.shard = shard;
    this.salt = pack.newSalt();
  }

  /** The strings added so far, which is also the next one's ordinal. */
  int count() {
    return written + unwritten.count();
  }

  void add(Strings strings, int index) {
    unwritten.add(strings, index);
    flushIfFull();
  }

  void add(OpenBlock strings) {
    for (int i = 0; i < strings.count(); i++) {
      strings.unpack(i, unwritten);
      flushIfFull();
    }
  }

  private void flushIfFull() {
    if (PackedBlock.isFull(unwritten)) {
      flushStrings();
    }
  }

  void addBlock(byte[] packed, int count) {
    flushStrings();
    writeBlock(packed, count);
  }

  private void flushStrings() {
    if (unwritten.count() > 0) {
      int done = 0;
      // In a block with a tombstone every key needs a tag and a label, so long runs go by
      // themselves.
      for (int from = 0, to = 0; unwritten.hasLabels() && from < unwritten.count(); from = ++to) {
        while (to < unwritten.count() && !unwritten.isErased(to)) {
          to++;
        }
        if (to - from >= LONG_RUN) {
          writeUnwritten(done, from);
          writeUnwritten(from, to);
          done = to;
        }
      }
      writeUnwritten(done, unwritten.count());
      unwritten.clear();
    }
  }

  private void writeUnwritten(int from, int to) {
    Strings some = unwritten;
    if (to - from < unwritten.count()) {
      some = new Strings(0, 0);
      some.addAll(unwritten, from, to);
    }
    if (from < to) {
      writeBlock(Packer.pack(some), to - from);
    }
  }

  private void writeBlock(byte[] packed, int count) {
    if (written > MAX_COUNT - count) {
      throw PermacodeException.invalid(
          "One load can add at most " + MAX_COUNT + " strings to a shard. Use smaller loads.");
    }
    blockOrdinals.add(written);
    blockOffsets.add(length);
    blockLengths.add(packed.length);
    guide.add(packed);
    write(packed);
    written += count;
  }

  Slab finish(SlabHeader.Origin origin, Spans spans) {
    return finish(origin, spans, _ -> {});
  }

  /** Enters the slab in the file only if the check, which may read it, doesn't throw. */
  Slab finish(SlabHeader.Origin origin, Spans spans, Consumer<Slab> check) {
    flushStrings();
    PagedSpans.Root root =
        PagedSpans.areFor(spans.count(), written)
            ? PagedSpans.write(spans, length, this::write)
            : new PagedSpans.Root(spans, PagedSpans.Groups.NONE);
    long contentsOffset = length;
    write(
        new Contents(
                blockOrdinals.build().toArray(),
                blockOffsets.build().toArray(),
                blockLengths.build().toArray(),
                root.firsts(),
                guide.build(),
                root.groups())
            .encode());
    SlabHeader header =
        SlabHeader.sealed(pack.spec(), shard, written, salt, length, contentsOffset, origin);
    write(new byte[(int) (-length & (SlabPages.DATA_BYTES - 1))]);
    int pagesLeft = (int) (header.pages() % SlabPages.PER_EXTENT);
    if (pagesLeft > 0) {
      extent = Arrays.copyOf(extent, pagesLeft * SlabPages.STORED_BYTES);
      appendExtent();
    }
    return pack.add(header, extents.build().toArray(), check);
  }

  private void write(byte[] bytes) {
    int wanted =
        (int) Math.min(SlabPages.PER_EXTENT, ((length + bytes.length) >>> SlabPages.SHIFT) + 1);
    if (extent.length < wanted * SlabPages.STORED_BYTES) {
      extent =
          Arrays.copyOf(
              extent, Math.min(SlabPages.PER_EXTENT, 2 * wanted) * SlabPages.STORED_BYTES);
    }
    for (int done = 0; done < bytes.length; ) {
      long page = length >>> SlabPages.SHIFT;
      int pageStart = (int) (page % SlabPages.PER_EXTENT) * SlabPages.STORED_BYTES;
      int used = (int) length & (SlabPages.DATA_BYTES - 1);
      int step = Math.min(bytes.length - done, SlabPages.DATA_BYTES - used);
      System.arraycopy(bytes, done, extent, pageStart + used, step);
      done += step;
      length += step;
      if (used + step == SlabPages.DATA_BYTES) {
        SlabPages.seal(extent, pageStart, salt, page);
        if ((page + 1) % SlabPages.PER_EXTENT == 0) {
          appendExtent();
        }
      }
    }
  }

  private void appendExtent() {
    extents.add(pack.append(extent, extent.length));
  }
}
