package dev.permacode.storage;

import dev.permacode.core.Bytes;
import dev.permacode.core.Digests;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.strings.PackedBlock;
import dev.permacode.storage.cache.Priority;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Proves that a merged slab has just the blocks and codes of slabs that have passed a {@link
 * SlabCheck}, in a quarter of the time of another. It reads those slabs a second time, and shares
 * nothing with the merge that one flipped bit could change (R4). Not thread-safe.
 */
final class CopyCheck {
  private final long parentDigest;
  private long digest;
  private int count;
  private long spanSum;
  private long blockSum;
  private boolean applies = true;
  private @Nullable SlabReader source;
  private int nextBlock;

  CopyCheck(long parentDigest) {
    this.parentDigest = parentDigest;
    this.digest = parentDigest;
  }

  /** Comes before the link's blocks. */
  void addLink(Link link) {
    Slab slab = link.slab();
    applies &= slab.isChecked() && link.isIntact() && link.parentDigest() == digest;
    if (!applies) {
      return;
    }
    int length = slab.header().count();
    if (slab.header().origin() instanceof SlabHeader.Staged staged) {
      long code = link.codeAt(0);
      digest = Digests.extendShard(digest, code, length, staged.digest());
      spanSum = withSpan(spanSum, count, new Segments.Span(0, length, code));
    } else {
      digest = Link.merged(slab).digest();
      spanSum = withSpans(spanSum, count, slab.openAgain().segments());
    }
    // It differs if a rebase dropped some of the strings.
    applies = digest == link.digest();
    count += length;
    source = new SlabReader(slab, Slab::openAgain, false);
    nextBlock = 0;
  }

  /** Reads the link's next block, which the merge has just brought into the cache. */
  void addBlock() {
    if (applies && source != null) {
      blockSum = withBlock(blockSum, source.block(nextBlock++, Priority.UPKEEP));
    }
  }

  /** For when the merge packs some strings again. */
  void giveUp() {
    applies = false;
  }

  /** If not, the slab may still be right, and needs a {@link SlabCheck}. */
  boolean proves(DictionarySpec spec, Slab merged) {
    Link link = Link.merged(merged);
    try {
      return applies
          && link.parentDigest() == parentDigest
          && link.digest() == digest
          && merged.header().count() == count
          && withSpans(0, 0, merged.open().segments()) == spanSum
          && hasTheBlocks(new SlabReader(merged))
          && isInItsShard(spec, merged);
    } catch (RuntimeException e) {
      // The other check knows what to make of any failure.
      return false;
    }
  }

  private boolean hasTheBlocks(SlabReader merged) {
    int[] firsts = merged.contents().blockOrdinals();
    long sum = 0;
    int ordinal = 0;
    for (int i = 0; i < firsts.length && firsts[i] == ordinal; i++) {
      byte[] block = merged.block(i, Priority.UPKEEP);
      sum = withBlock(sum, block);
      ordinal += PackedBlock.countOf(block);
    }
    return sum == blockSum && ordinal == count;
  }

  /** No digest covers the header's shard. The sources share one, so any string shows it. */
  private static boolean isInItsShard(DictionarySpec spec, Slab merged) {
    AtomicBoolean isIn = new AtomicBoolean();
    SlabScan.range(
        merged,
        spec.hash(),
        0,
        1,
        Priority.UPKEEP,
        (_, hashes, from, _, _) -> isIn.set(spec.shardOf(hashes[from]) == merged.header().shard()));
    return isIn.get();
  }

  private static long withBlock(long sum, byte[] block) {
    return Digests.fold(sum, Bytes.digest(block));
  }

  private static long withSpans(long sum, int base, Segments spans) {
    long all = sum;
    for (int i = 0; i < spans.count(); i++) {
      all = withSpan(all, base, spans.get(i));
    }
    return all;
  }

  private static long withSpan(long sum, int base, Segments.Span span) {
    return Digests.fold(sum, base + span.ordinal(), span.length(), span.code());
  }
}
