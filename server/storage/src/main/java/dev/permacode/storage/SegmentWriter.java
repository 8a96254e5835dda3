package dev.permacode.storage;

import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.StagingId;
import dev.permacode.core.strings.BlockBuffer;
import dev.permacode.core.strings.KeyedHash;
import dev.permacode.core.strings.OpenBlock;
import dev.permacode.core.strings.PackedBlock;
import java.util.Optional;

/**
 * Stages one shard's candidates, which come distinct and in segment order. Other replicas copy the
 * segment as it is, so it is read back and checked first (R4).
 */
public final class SegmentWriter {
  /** Fewer strings are packed again with their neighbours, to share a block's header. */
  public static final int LEAST_OWN_BLOCK = 1024;

  /** Smaller segments share their runs. */
  private static final int LEAST_DRAFTED = 1 << 10;

  // A draft is on the heap, and in one message (R12).
  private static final int MOST_DRAFTED = 1 << 21;
  private static final int CACHE_BYTES_PER_DRAFTED = 128;

  private final PackWriter pack;
  private final DictionarySpec spec;
  private final KeyedHash hash;
  private final int shard;
  private final SlabWriter slab;
  private final BlockBuffer waiting = new BlockBuffer();
  private long digest;

  SegmentWriter(PackWriter pack, int shard) {
    this.pack = pack;
    this.spec = pack.spec();
    this.hash = spec.hash();
    this.shard = shard;
    this.slab = new SlabWriter(pack, shard);
  }

  /** Adds strings that have these hashes, and returns the first one's ordinal. */
  public int add(OpenBlock strings, long[] hashes) {
    int first = slab.count() + waiting.count();
    for (int i = 0; i < hashes.length; i++) {
      digest += strings.digestTerm(hash, i, hashes[i]);
    }
    waiting.add(strings, 0, hashes.length);
    // At half of a block, so that the last to be added still fit.
    if (waiting.count() >= PackedBlock.MAX_COUNT / 2
        || waiting.plainBytes() >= PackedBlock.TARGET_BYTES / 2) {
      flush();
    }
    return first;
  }

  private void flush() {
    OpenBlock strings = waiting.asBlock();
    Optional<byte[]> packed =
        strings.count() < LEAST_OWN_BLOCK ? Optional.empty() : strings.packed();
    packed.ifPresentOrElse(block -> slab.addBlock(block, strings.count()), () -> slab.add(strings));
    waiting.clear();
  }

  /** Adds a block of strings with the sum of their digest terms, and returns the first ordinal. */
  public int addBlock(byte[] packed, int count, long digestTerms) {
    flush();
    int first = slab.count();
    slab.addBlock(packed, count);
    digest += digestTerms;
    return first;
  }

  /** Throws {@code DAMAGED} if the segment is not as it was meant to be. */
  StagedSegment finish(StagingId id, Finder.Checked checked) {
    flush();
    SlabHeader.Staged origin = new SlabHeader.Staged(id, checked.size(), checked.count(), digest);
    return slab.count() == 0
        ? StagedSegment.empty(pack, shard, origin)
        : StagedSegment.of(spec, slab.finish(origin, Spans.NONE, this::check));
  }

  private void check(Slab built) {
    long most = Math.min(MOST_DRAFTED, built.file().cache().capacity() / CACHE_BYTES_PER_DRAFTED);
    if (built.header().count() >= LEAST_DRAFTED && built.header().count() <= most) {
      SlabCheck.checkAndDraft(spec, built);
    } else {
      SlabCheck.check(spec, Link.numberedFromOne(built));
    }
  }
}
