package dev.permacode.storage;

import dev.permacode.core.wire.ByteReader;
import dev.permacode.core.wire.ByteWriter;

/**
 * The table of contents of a slab. Like its blocks, it has a fixed layout in the slab's pages.
 *
 * @param blockOrdinals the first ordinal in each block of strings
 * @param spans the codes of a merged slab, one span for each segment, or for the first under each
 *     of the root's children if they are {@link PagedSpans}; a staged slab has none
 */
record Contents(
    int[] blockOrdinals,
    long[] blockOffsets,
    int[] blockLengths,
    Spans spans,
    BlockGuide guide,
    PagedSpans.Groups spanGroups) {

  byte[] encode() {
    ByteWriter out = new ByteWriter(SlabPages.DATA_BYTES);
    out.writeVarints(blockOrdinals);
    out.writeLongs(blockOffsets);
    out.writeVarints(blockLengths);
    out.writeCount(0);
    out.writeVarints(spans.ordinals());
    out.writeVarints(spans.lengths());
    out.writeLongs(spans.codes());
    guide.write(out);
    if (spanGroups.spans() > 0) {
      out.writeCount(spanGroups.spans());
      out.writeLongs(spanGroups.offsets());
    }
    if (spanGroups.depth() > 0) {
      out.writeCount(spanGroups.depth());
    }
    return out.toArray();
  }

  static Contents read(ByteReader in) {
    int[] ordinals = in.readVarints();
    long[] offsets = in.readLongs();
    int[] lengths = in.readVarints();
    skipIndex(in);
    Spans spans = new Spans(in.readVarints(), in.readVarints(), in.readLongs());
    BlockGuide guide = in.remaining() == 0 ? BlockGuide.NONE : BlockGuide.read(in);
    PagedSpans.Groups groups =
        in.remaining() == 0
            ? PagedSpans.Groups.NONE
            : new PagedSpans.Groups(
                in.readVarint(), in.readLongs(), in.remaining() == 0 ? 0 : in.readVarint());
    in.requireEnd();
    return new Contents(ordinals, offsets, lengths, spans, guide, groups);
  }

  /** Slabs of formats 1 to 3 list the blocks of an index of their own, which is not used. */
  private static void skipIndex(ByteReader in) {
    for (int left = in.readCount(in.remaining()); left > 0; left--) {
      in.readLong();
      in.readVarint();
      in.readBytes(3 * Long.BYTES);
      in.readVarint();
    }
  }
}
