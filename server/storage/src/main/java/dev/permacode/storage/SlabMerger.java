package dev.permacode.storage;

import dev.permacode.core.PermacodeException;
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
  private final CopyCheck check;
  private final int leastCopiedBlock;

  /** A new slab, and what may spare it a {@link SlabCheck}. */
  record Merged(Slab slab, CopyCheck check) {}

  private SlabMerger(
      SlabWriter output, KeyedHash hash, Erased erased, CopyCheck check, int leastCopiedBlock) {
    this.leastCopiedBlock = leastCopiedBlock;
    this.check = check;
    this.hash = hash;
    this.erased = erased;
    this.output = output;
  }

  static Merged merge(PackWriter pack, List<Link> links, Erased erased, int leastCopiedBlock) {
    Link first = links.getFirst();
    Link last = links.getLast();
    int shard = first.slab().header().shard();
    CopyCheck check = new CopyCheck(first.parentDigest());
    SlabMerger merger =
        new SlabMerger(
            new SlabWriter(pack, shard), pack.spec().hash(), erased, check, leastCopiedBlock);
    for (Link link : links) {
      check.addLink(link);
      merger.copySpans(link);
      merger.copyStrings(link);
    }
    long before = first.codeAt(0) - 1;
    Slab slab =
        merger.output.finish(
            new SlabHeader.Merged(
                first.parentDigest(),
                last.digest(),
                last.last(),
                before,
                erased.digest(shard, before, last.last().size())),
            merger.outputSpans.build());
    return new Merged(slab, check);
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
      byte[] packed = reader.block(block, Priority.UPKEEP);
      Set<Integer> inBlock = toErase.subSet(first, end);
      boolean mayCopy = !hasDrops && end - first >= leastCopiedBlock;
      if (mayCopy && inBlock.isEmpty()) {
        output.addBlock(packed, end - first);
        check.addBlock();
        continue;
      }
      check.giveUp();
      if (mayCopy && PackedBlock.isUniform(packed)) {
        copyAround(link, packed, first, inBlock);
      } else {
        repack(link, packed, first, inBlock);
      }
    }
    if (!toErase.equals(erased.ordinalsIn(link))) {
      throw PermacodeException.damaged(
          "The strings to erase changed during a merge. Test this machine's memory.");
    }
  }

  /** A few thousand erased strings reach most blocks, so those between them stay packed. */
  private void copyAround(Link link, byte[] uniform, int first, Set<Integer> toErase) {
    int from = 0;
    for (int ordinal : toErase) {
      copyKept(link, PackedBlock.slice(uniform, from, ordinal - first), first + from);
      from = ordinal - first + 1;
      repack(link, PackedBlock.slice(uniform, from - 1, from), ordinal, toErase);
    }
    copyKept(link, PackedBlock.slice(uniform, from, PackedBlock.countOf(uniform)), first + from);
  }

  private void copyKept(Link link, byte[] packed, int first) {
    int count = PackedBlock.countOf(packed);
    if (count >= SlabWriter.MIN_COPIED_BLOCK) {
      output.addBlock(packed, count);
    } else {
      repack(link, packed, first, Set.of());
    }
  }

  private void repack(Link link, byte[] packed, int first, Set<Integer> toErase) {
    boolean hasDrops = link.count() < link.slab().header().count();
    Strings strings = PackedBlock.unpack(packed);
    if (!toErase.isEmpty()) {
      strings = hash.erase(strings, i -> toErase.contains(first + i));
    }
    for (int i = 0; i < strings.count(); i++) {
      if (!hasDrops || link.codeOf(first + i) != Codes.NONE) {
        output.add(strings, i);
      }
    }
  }
}
