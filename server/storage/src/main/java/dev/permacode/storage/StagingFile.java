package dev.permacode.storage;

import dev.permacode.core.protocol.StagingId;
import java.util.Collection;
import java.util.Optional;

/**
 * The one file of a load's segments, which many threads build or copy into. Closing it before it is
 * sealed removes it.
 */
public final class StagingFile implements AutoCloseable {
  private final PackHoldings holdings;
  private final PackWriter pack;
  private final StagingId id;
  private Optional<PackFile> sealed = Optional.empty();

  StagingFile(PackHoldings holdings, PackWriter pack, StagingId id) {
    this.holdings = holdings;
    this.pack = pack;
    this.id = id;
  }

  public SegmentWriter newSegment(int shard) {
    return new SegmentWriter(pack, shard);
  }

  /** Reads the segment back, and throws {@code DAMAGED} if it is not as it was meant to be (R4). */
  public StagedSegment finish(SegmentWriter segment, Finder.Checked checked) {
    return segment.finish(id, checked);
  }

  public SegmentCopies newCopies(Collection<Integer> shards) {
    return new SegmentCopies(pack, id, shards);
  }

  /** Makes the segments durable. Returns whether that took a file. */
  public boolean seal() {
    // Otherwise another disk has each segment before the commit.
    sealed = pack.spec().majority() == 1 ? pack.sealChecked() : pack.seal();
    return sealed.isPresent();
  }

  /** Gives sealed segments to their shards. */
  public void publish(Collection<StagedSegment> segments) {
    holdings.addStaged(sealed, segments);
  }

  @Override
  public void close() {
    pack.close();
  }
}
