package dev.permacode.storage;

import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.KeyedHash;
import dev.permacode.core.strings.PackedBlock;
import dev.permacode.core.strings.Strings;
import dev.permacode.storage.cache.Priority;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;

/** Merges consecutive links of one shard, by putting their strings end to end. */
final class SlabMerger {

  private final SlabWriter output;
  private final Spans.Builder outputSpans = new Spans.Builder();

  private final KeyedHash hash;
  private final Erased erased;

  private SlabMerger(SlabWriter output, KeyedHash hash, Erased erased) {
    this.hash = hash;
    this.erased = erased;
    this.output = output;
  }

  static Slab merge(PackWriter pack, List<Link> links, Erased erased) {
    Link first = links.getFirst();
    Link last = links.getLast();
    int shard = first.slab().header().shard();
    SlabMerger merger = new SlabMerger(new SlabWriter(pack, shard), pack.spec().hash(), erased);
    for (Link link : links) {
      merger.copySpans(link);
      merger.copyStrings(link);
    }
    long before = first.codeAt(0) - 1;
    return merger.output.finish(
        new SlabHeader.Merged(
            first.parentDigest(),
            last.digest(),
            last.last(),
            before,
            erased.digest(shard, before, last.last().size())),
        merger.outputSpans.build());
  }

  private void copySpans(Link link) {
    int base = output.count();
    if (link.adopted() != null) {
      outputSpans.add(base, link.count(), link.codeAt(0));
      return;
    }
    Segments spans = link.slab().open().segments();
    for (int i = 0; i < spans.count(); i++) {
      Segments.Span span = spans.get(i);
      outputSpans.add(base + span.ordinal(), span.length(), span.code());
    }
  }

  private void copyStrings(Link link) {
    SlabReader reader = new SlabReader(link.slab());
    boolean hasDrops = link.count() < link.slab().header().count();
    NavigableSet<Integer> toErase = erased.ordinalsIn(link);
    int[] firsts = reader.contents().blockOrdinals();
    for (int block = 0; block < firsts.length; block++) {
      int end = block + 1 < firsts.length ? firsts[block + 1] : link.slab().header().count();
      int first = firsts[block];
      Set<Integer> inBlock = toErase.subSet(first, end);
      if (!hasDrops && inBlock.isEmpty() && end - firsts[block] >= SlabWriter.MIN_COPIED_BLOCK) {
        output.addBlock(reader.block(block, Priority.UPKEEP), end - firsts[block]);
        continue;
      }
      Strings strings = PackedBlock.unpack(reader.block(block, Priority.UPKEEP));
      if (!inBlock.isEmpty()) {
        strings = hash.erase(strings, i -> inBlock.contains(first + i));
      }
      for (int i = 0; i < strings.count(); i++) {
        if (!hasDrops || link.codeOf(firsts[block] + i) != Codes.NONE) {
          output.add(strings, i);
        }
      }
    }
  }
}
