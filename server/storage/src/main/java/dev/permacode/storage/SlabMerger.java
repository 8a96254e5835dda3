package dev.permacode.storage;

import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.PackedBlock;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.strings.UniformSort;
import dev.permacode.storage.cache.Priority;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Merges consecutive links of one shard: strings end to end, indexes into one. */
final class SlabMerger {
  /** Smaller blocks are packed again, to share their shapes and headers. */
  private static final int MIN_COPIED_BLOCK = 4096;

  private static final int ENTRIES_PER_SLICE = 1 << 15;

  private final SlabWriter output;
  private final Spans.Builder outputSpans = new Spans.Builder();
  private long[] slice = new long[1024];
  private int sliceCount;

  private SlabMerger(SlabWriter output) {
    this.output = output;
  }

  static Slab merge(PackWriter pack, List<Link> links) {
    Link first = links.getFirst();
    Link last = links.getLast();
    SlabMerger merger = new SlabMerger(new SlabWriter(pack, first.slab().header().shard()));
    List<Input> inputs = new ArrayList<>();
    for (Link link : links) {
      inputs.add(merger.copyStrings(link));
    }
    merger.mergeIndexes(inputs);
    return merger.output.finish(
        new SlabHeader.Merged(first.parentDigest(), last.digest(), last.last()),
        merger.outputSpans.build());
  }

  private Input copyStrings(Link link) {
    Input input = new Input(link, output.count());
    SlabReader reader = new SlabReader(link.slab());
    if (link.adopted() != null) {
      outputSpans.add(input.base, link.count(), input.numbering.firstCode());
    } else {
      Spans spans = reader.contents().spans();
      for (int span = 0; span < spans.count(); span++) {
        outputSpans.add(
            input.base + spans.ordinals()[span], spans.lengths()[span], spans.codes()[span]);
      }
    }
    int[] firsts = reader.contents().blockOrdinals();
    for (int block = 0; block < firsts.length; block++) {
      int end = block + 1 < firsts.length ? firsts[block + 1] : link.slab().header().count();
      if (!input.hasDrops && end - firsts[block] >= MIN_COPIED_BLOCK) {
        output.addBlock(reader.block(block, Priority.UPKEEP), end - firsts[block]);
        continue;
      }
      Strings strings = PackedBlock.unpack(reader.block(block, Priority.UPKEEP));
      for (int i = 0; i < strings.count(); i++) {
        if (input.newOrdinal(firsts[block] + i) >= 0) {
          output.add(strings, i);
        }
      }
    }
    return input;
  }

  /** Fingerprints are evenly spread, so equal slices of their range are small enough to sort. */
  private void mergeIndexes(List<Input> inputs) {
    UniformSort sorter = new UniformSort();
    int slices = output.count() / ENTRIES_PER_SLICE + 1;
    for (long done = 1; done <= slices; done++) {
      sliceCount = 0;
      for (Input input : inputs) {
        takeEntries(input, (done << 32) / slices);
      }
      long[] sorted = sorter.sort(slice, sliceCount);
      for (int i = 0; i < sliceCount; i++) {
        output.addEntry(sorted[i]);
      }
    }
  }

  private void takeEntries(Input input, long endFingerprint) {
    List<IndexBlock> blocks = input.index.contents().index();
    for (; input.block < blocks.size(); input.block++, input.entry = 0) {
      IndexBlock block = blocks.get(input.block);
      for (; input.entry < block.count(); input.entry++) {
        long entry = input.index.entry(block, input.entry);
        long fingerprint = IndexBlock.fingerprintOf(entry);
        if (fingerprint >= endFingerprint) {
          return;
        }
        int ordinal = input.newOrdinal(IndexBlock.ordinalOf(entry));
        if (ordinal >= 0) {
          if (sliceCount == slice.length) {
            slice = Arrays.copyOf(slice, 2 * sliceCount);
          }
          slice[sliceCount++] = IndexBlock.entry(fingerprint, ordinal);
        }
      }
    }
  }

  private static final class Input {
    final Slab slab;
    final SlabReader index;
    final Numbering numbering;
    final boolean hasDrops;
    final int base;
    int block;
    int entry;

    Input(Link link, int base) {
      this.slab = link.slab();
      this.index = new SlabReader(slab);
      this.numbering = link.numbering();
      this.hasDrops = link.count() < link.slab().header().count();
      this.base = base;
    }

    /** Negative for a dropped string. Only a staged slab has drops, and its codes have no gap. */
    int newOrdinal(int ordinal) {
      if (!hasDrops) {
        return base + ordinal;
      }
      long code = numbering.codeOf(ordinal);
      return code == Codes.NONE ? -1 : base + (int) (code - numbering.firstCode());
    }
  }
}
