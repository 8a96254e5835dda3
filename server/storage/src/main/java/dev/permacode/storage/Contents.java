package dev.permacode.storage;

import dev.permacode.core.wire.ByteReader;
import dev.permacode.core.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * The table of contents of a slab. Like its blocks, it has a fixed layout in the slab's pages.
 *
 * @param blockOrdinals the first ordinal in each block of strings
 * @param spans the codes of a merged slab, one span for each segment; a staged slab has none
 */
record Contents(
    int[] blockOrdinals,
    long[] blockOffsets,
    int[] blockLengths,
    List<IndexBlock> index,
    Spans spans,
    BlockGuide guide) {

  byte[] encode() {
    ByteWriter out = new ByteWriter(Pages.DATA_BYTES);
    out.writeVarints(blockOrdinals);
    out.writeLongs(blockOffsets);
    out.writeVarints(blockLengths);
    out.writeCount(index.size());
    for (IndexBlock block : index) {
      out.writeLong(block.offset());
      out.writeCount(block.count());
      out.writeLong(block.first());
      out.writeLong(block.last());
      out.writeLong(block.scale());
      out.writeCount(block.firstOrdinal());
    }
    out.writeVarints(spans.ordinals());
    out.writeVarints(spans.lengths());
    out.writeLongs(spans.codes());
    guide.write(out);
    return out.toArray();
  }

  static Contents read(ByteReader in) {
    int[] ordinals = in.readVarints();
    long[] offsets = in.readLongs();
    int[] lengths = in.readVarints();
    List<IndexBlock> index = new ArrayList<>();
    for (int left = in.readCount(in.remaining()); left > 0; left--) {
      index.add(
          new IndexBlock(
              in.readLong(),
              in.readVarint(),
              in.readLong(),
              in.readLong(),
              in.readLong(),
              in.readVarint()));
    }
    Spans spans = new Spans(in.readVarints(), in.readVarints(), in.readLongs());
    BlockGuide guide = in.remaining() == 0 ? BlockGuide.NONE : BlockGuide.read(in);
    in.requireEnd();
    return new Contents(ordinals, offsets, lengths, List.copyOf(index), spans, guide);
  }
}
