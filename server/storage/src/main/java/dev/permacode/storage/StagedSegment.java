package dev.permacode.storage;

import dev.permacode.core.Digests;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Permits;
import dev.permacode.core.protocol.Change;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Reply.Acknowledgement;
import dev.permacode.core.wire.Codec;
import dev.permacode.records.StoredSlab;
import java.lang.ref.SoftReference;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One shard's candidates from one load, and those of them that rival loads have committed since.
 *
 * <p>The final segment is the staged slab less the dropped strings. The drops follow from slabs
 * that are already durable on this node, so they are never written: a restart works them out again.
 * That leaves no result of a lost rebase on disk to be mistaken for the one that won (R7).
 */
public final class StagedSegment {
  private final DictionarySpec spec;
  private final SlabHeader header;
  private final @Nullable Slab slab;

  /** The slab forgets its own once it is indexed, which may be before the last copy is made. */
  private final SoftReference<byte[]> draft;

  /** Guards the drops. It is held while files are read, so it is no monitor. */
  private final Permits dropping;

  private Dropping drops;

  /** Made only by a shard's only replica, which no other can outvote (R7). */
  private @Nullable Dropping secondDrops;

  private volatile @Nullable Numbering adopted;

  /** No string with a higher code is dropped. It is ahead only if a rebase failed halfway. */
  private volatile long attemptedSize;

  private StagedSegment(
      DictionarySpec spec, SlabHeader header, @Nullable Slab slab, Permits dropping) {
    this.dropping = dropping;
    this.spec = spec;
    this.header = header;
    this.slab = slab;
    this.draft = new SoftReference<>(slab == null ? null : slab.draft().orElse(null));
    this.drops = new Dropping(header);
    this.attemptedSize = origin().checkedSize();
  }

  static StagedSegment of(DictionarySpec spec, Slab slab) {
    return new StagedSegment(spec, slab.header(), slab, new Permits(slab.file().scheduler(), 1));
  }

  /** A shard with no candidates has nothing to store. */
  static StagedSegment empty(PackWriter pack, int shard, SlabHeader.Staged origin) {
    SlabHeader header = SlabHeader.sealed(pack.spec(), shard, 0, 0, 0, 0, origin);
    return new StagedSegment(pack.spec(), header, null, new Permits(pack.scheduler(), 1));
  }

  /** The same candidates with nothing dropped yet, unless the catalog has confirmed the drops. */
  StagedSegment afresh() {
    return adopted == null ? new StagedSegment(spec, header, slab, dropping) : this;
  }

  public int shard() {
    return header.shard();
  }

  /** The strings that were staged, whether or not they have been dropped. */
  public int stagedCount() {
    return header.count();
  }

  public long bytes() {
    return header.length();
  }

  /** How many parts another node copies it in. An empty segment has none. */
  public int extents() {
    return header.extents();
  }

  public int extentBytes(int extent) {
    return header.extentBytes(extent);
  }

  public byte[] readExtent(int extent) {
    return slab().orElseThrow().readExtent(extent);
  }

  /** The draft of its index, if this node has one. */
  public Optional<byte[]> draft() {
    return Optional.ofNullable(draft.get());
  }

  /** What {@link SegmentCopies} needs with each extent. */
  public byte[] encodeHeader() {
    return Codec.encode(StoredSlab.class, header.stored());
  }

  SlabHeader header() {
    return header;
  }

  Optional<Slab> slab() {
    return Optional.ofNullable(slab);
  }

  SlabHeader.Staged origin() {
    return (SlabHeader.Staged) header.origin();
  }

  boolean isDamaged() {
    return slab != null && slab.isDamaged();
  }

  boolean isAdopted() {
    return adopted != null;
  }

  public boolean needsRebase(long size) {
    return slab != null && size > origin().checkedSize();
  }

  public boolean isUntriedAt(long size) {
    return size > attemptedSize;
  }

  /** Drops every string that has a code up to {@code size}, and describes what is left. */
  public Acknowledgement rebase(Chain chain, long size) {
    return dropping.call(() -> rebaseAlone(chain, size));
  }

  private Acknowledgement rebaseAlone(Chain chain, long size) {
    dropThrough(chain, size);
    // A failed read leaves the drops partial, and its mark may have been taken off again.
    if (slab != null && (drops.checkedSize() < size || slab.isDamaged())) {
      throw PermacodeException.damaged("A segment of shard " + header.shard() + " is damaged.");
    }
    if (spec.majority() == 1 && !comesOutAlikeAgain(chain, size)) {
      drops = new Dropping(header);
      secondDrops = null;
      String fault =
          "Two rebases of shard %d of '%s' disagree. Test this machine's memory."
              .formatted(header.shard(), spec.name());
      System.getLogger(StagedSegment.class.getName()).log(System.Logger.Level.WARNING, fault);
      throw PermacodeException.damaged(fault);
    }
    return drops.left(header.shard());
  }

  /** What the two workings share is under a seal, or is read again from checked pages. */
  private boolean comesOutAlikeAgain(Chain chain, long size) {
    Dropping second = secondDrops == null ? new Dropping(header) : secondDrops;
    secondDrops = second;
    if (slab != null) {
      if (second.checkedSize() < size) {
        slab.forgetContents();
        chain.between(second.checkedSize(), size).forEach(link -> link.slab().forgetContents());
      }
      second.advance(spec, slab, chain, size);
      if (header.seal() != 0 && !header.hasSealOf(spec)) {
        throw slab.markChanged();
      }
    }
    return second.agreesWith(drops) && chain.intactRanks().isPresent();
  }

  private void dropThrough(Chain chain, long size) {
    if (size < attemptedSize || size > chain.through().size()) {
      throw PermacodeException.unavailable("Shard " + header.shard() + " is at another version.");
    }
    attemptedSize = size;
    if (slab != null) {
      drops.advance(spec, slab, chain, size);
    }
  }

  /** Makes this the chain's next link, if its content is what the catalog committed. */
  Optional<Link> adopt(Chain chain, Step step) {
    return dropping.call(() -> adoptAlone(chain, step));
  }

  private Optional<Link> adoptAlone(Chain chain, Step step) {
    Change.Segment committed = step.segment();
    dropThrough(chain, step.parent().size());
    Acknowledgement left = drops.left(header.shard());
    long extended =
        Digests.extendShard(chain.digest(), committed.firstCode(), left.count(), left.digest());
    if (slab == null || extended != committed.shardDigest()) {
      return Optional.empty();
    }
    Numbering numbering = drops.numbering(header.count(), committed.firstCode()).orElse(null);
    if (numbering == null) {
      return Optional.empty();
    }
    adopted = numbering;
    return Optional.of(new Link(slab, chain.digest(), extended, step.head(), numbering));
  }

  /**
   * Writes the codes of staged ordinals, with none for those that were dropped. Returns false until
   * this segment is committed (R2).
   */
  public boolean codesOf(int[] ordinals, long[] into, int at) {
    Numbering numbering = adopted;
    if (numbering == null) {
      return false;
    }
    boolean whole = !hasDrops();
    long first = numbering.firstCode();
    for (int i = 0; i < ordinals.length; i++) {
      into[at + i] =
          whole
              ? first + Objects.checkIndex(ordinals[i], header.count())
              : numbering.codeOf(ordinals[i]);
    }
    return true;
  }

  /** Whether it was committed without some of its strings. */
  public boolean hasDrops() {
    Numbering numbering = adopted;
    return numbering != null
        && numbering.codeOf(header.count() - 1) != numbering.firstCode() + header.count() - 1;
  }
}
