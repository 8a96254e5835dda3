package dev.permacode.storage;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.Change;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.strings.Strings;
import java.util.List;

/** Rebuilds committed segments from their strings, which must match the catalog's digests (R9). */
public final class RepairWriter {
  private final DictionarySpec spec;
  private final Gap gap;
  private final Erased erased;
  private final SlabWriter slab;
  private final SegmentProof proof;
  private final Spans.Builder spans = new Spans.Builder();
  private int step;

  /** Consecutive segments that a shard lacks. If there are several, they are small. */
  public record Gap(int shard, long parentDigest, List<Step> steps) {
    static final int MOST_STRINGS = 1 << 17;
  }

  RepairWriter(PackWriter pack, Gap gap, Erased erased) {
    this.erased = erased;
    this.spec = pack.spec();
    this.gap = gap;
    this.slab = new SlabWriter(pack, gap.shard());
    this.proof = new SegmentProof(spec, gap.shard(), gap.parentDigest());
  }

  public boolean isComplete() {
    return step == gap.steps().size();
  }

  /** The first code of each range that is still wanted. */
  public long[] wantedFirstCodes() {
    long[] codes = wanted().stream().mapToLong(next -> next.segment().firstCode()).toArray();
    codes[0] += proof.count();
    return codes;
  }

  public int[] wantedCounts() {
    int[] counts = wanted().stream().mapToInt(next -> next.segment().count()).toArray();
    counts[0] -= proof.count();
    return counts;
  }

  private List<Step> wanted() {
    return gap.steps().subList(step, gap.steps().size());
  }

  /** Adds the next of the wanted strings. Their source may not have heard of every erasure. */
  public void add(Strings fetched) {
    Strings strings =
        erased.isEmpty()
            ? fetched
            : erased.applyTo(fetched, spec.hash(), gap.shard(), wantedFirstCodes(), wantedCounts());
    long[] hashes = spec.hash().ofAll(strings);
    for (int i = 0; i < hashes.length; i++) {
      slab.add(strings, i);
      proof.add(strings, hashes, i, i + 1);
      Change.Segment segment = gap.steps().get(step).segment();
      if (proof.count() == segment.count()) {
        endSegment(segment);
      }
    }
  }

  private void endSegment(Change.Segment segment) {
    proof.endSegment(segment.firstCode());
    if (!proof.proves(segment.shardDigest())) {
      throw PermacodeException.damaged(
          "A copy of shard " + gap.shard() + " does not match the catalog's digest.");
    }
    spans.add(slab.count() - segment.count(), segment.count(), segment.firstCode());
    step++;
  }

  public void finish() {
    Step last = gap.steps().getLast();
    long before = gap.steps().getFirst().parent().size();
    slab.finish(
        new SlabHeader.Merged(
            gap.parentDigest(),
            last.segment().shardDigest(),
            last.head(),
            before,
            erased.digest(gap.shard(), before, last.head().size())),
        spans.build());
  }
}
