package dev.permacode.storage;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.Change;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.PackedBlock;
import dev.permacode.core.strings.Strings;
import java.util.List;

/** Rebuilds committed segments from their strings, which must match the catalog's digests (R9). */
public final class RepairWriter {
  private final DictionarySpec spec;
  private final Gap gap;
  private final Erased erased;
  private final SlabWriter slab;

  private final Spans.Builder spans = new Spans.Builder();
  private int step;

  /** How many of that step's strings are here. */
  private int done;

  /** Consecutive segments that a shard lacks. If there are several, they are small. */
  public record Gap(int shard, long parentDigest, List<Step> steps) {
    public static final int MOST_STRINGS = 1 << 19;

    public long strings() {
      return steps.stream().mapToLong(step -> step.segment().count()).sum();
    }
  }

  RepairWriter(PackWriter pack, Gap gap, Erased erased) {
    this.erased = erased;
    this.spec = pack.spec();
    this.gap = gap;
    this.slab = new SlabWriter(pack, gap.shard());
  }

  public boolean isComplete() {
    return step == gap.steps().size();
  }

  /** The first code of each range that is still wanted. */
  public long[] wantedFirstCodes() {
    long[] codes = wanted().stream().mapToLong(next -> next.segment().firstCode()).toArray();
    codes[0] += done;
    return codes;
  }

  public int[] wantedCounts() {
    int[] counts = wanted().stream().mapToInt(next -> next.segment().count()).toArray();
    counts[0] -= done;
    return counts;
  }

  private List<Step> wanted() {
    return gap.steps().subList(step, gap.steps().size());
  }

  /** Adds a block of the next wanted strings. Its source may not have heard of every erasure. */
  public void add(byte[] block) {
    long[] firstCodes = wantedFirstCodes();
    int[] counts = wantedCounts();
    int count = PackedBlock.countOf(block);
    long lastCode = advance(count);
    if (count >= SlabWriter.MIN_COPIED_BLOCK
        && erased.digest(gap.shard(), firstCodes[0] - 1, lastCode) == 0) {
      slab.addBlock(block, count);
      return;
    }
    Strings strings =
        erased.applyTo(PackedBlock.unpack(block), spec.hash(), gap.shard(), firstCodes, counts);
    for (int i = 0; i < count; i++) {
      slab.add(strings, i);
    }
  }

  /** Passes so many of the wanted strings, and returns the last one's code. */
  private long advance(int count) {
    long lastCode = Codes.NONE;
    for (int passed = 0, taken; passed < count; passed += taken) {
      if (isComplete()) {
        throw wrongCopy("It has too many strings.");
      }
      Change.Segment segment = gap.steps().get(step).segment();
      if (done == 0) {
        spans.add(slab.count() + passed, segment.count(), segment.firstCode());
      }
      taken = Math.min(count - passed, segment.count() - done);
      done += taken;
      lastCode = segment.firstCode() + done - 1;
      if (done == segment.count()) {
        step++;
        done = 0;
      }
    }
    return lastCode;
  }

  private PermacodeException wrongCopy(String how) {
    return PermacodeException.damaged(
        "A copy of shard " + gap.shard() + " does not match the catalog's digest. " + how);
  }

  private void check(Slab built) {
    try {
      SlabCheck.check(spec, Link.merged(built));
    } catch (PermacodeException e) {
      e.rethrowUnless(PermacodeException.Kind.DAMAGED);
      throw built.mayRecover()
          ? PackCheck.changedByDisk(e.getMessage())
          : wrongCopy(e.getMessage());
    }
  }

  /** Reads the slab back, and throws {@code DAMAGED} unless it has the catalog's digest. */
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
        spans.build(),
        this::check);
  }
}
