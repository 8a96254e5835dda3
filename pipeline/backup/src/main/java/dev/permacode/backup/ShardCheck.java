package dev.permacode.backup;

import dev.permacode.backup.Carrier.Segment;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.strings.KeyedHash;
import dev.permacode.core.strings.PackedBlock;
import dev.permacode.core.strings.Strings;
import dev.permacode.storage.SegmentProof;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Takes the blocks of a shard's segments in order, and holds them against their digests. */
final class ShardCheck {
  private final KeyedHash hash;
  private final Iterator<Segment> later;
  private final SegmentProof proof;
  private final Strings keys = new Strings(0, 0);
  private final Strings strings = new Strings(0, 0);
  private long[] hashes = {};
  private @Nullable Segment next;
  private long segmentsDone;

  ShardCheck(DictionarySpec spec, int shard, long parentDigest, Iterator<Segment> segments) {
    this.hash = spec.hash();
    this.later = segments;
    this.proof = new SegmentProof(spec, shard, parentDigest);
    this.next = segments.hasNext() ? segments.next() : null;
  }

  boolean isComplete() {
    return next == null;
  }

  long segmentsDone() {
    return segmentsDone;
  }

  int stringsOfNextSegment() {
    return proof.count();
  }

  /** Returns false at a segment that is not the committed one. Later versions' are passed over. */
  boolean add(byte[] block) {
    for (PackedBlock.Parts parts = new PackedBlock.Parts(block); parts.left() > 0; ) {
      parts.next(keys, strings);
      if (!addStrings()) {
        return false;
      }
    }
    return true;
  }

  private boolean addStrings() {
    int count = strings.count();
    hashes = hashes.length < count ? new long[count] : hashes;
    hash.ofRange(strings, 0, count, hashes, 0);
    for (int from = 0, to; from < count && next != null; from = to) {
      Segment segment = next;
      to = from + Math.min(count - from, segment.count() - proof.count());
      proof.add(strings, hashes, from, to);
      if (proof.count() == segment.count()) {
        proof.endSegment(segment.firstCode());
        if (!proof.proves(segment.shardDigest())) {
          return false;
        }
        segmentsDone++;
        next = later.hasNext() ? later.next() : null;
      }
    }
    return true;
  }
}
