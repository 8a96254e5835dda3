package dev.permacode.backup;

import dev.permacode.backup.Carrier.Segment;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.strings.KeyedHash;
import dev.permacode.core.strings.PackedBlock;
import dev.permacode.core.strings.Strings;
import dev.permacode.storage.SegmentProof;
import java.util.List;

/** Takes the blocks of a shard's segments in order, and holds them against their digests. */
final class ShardCheck {
  /** Enough small segments to be worth a request. */
  private static final int MOST_RANGES = 4096;

  private final DictionarySpec spec;
  private final KeyedHash hash;
  private final int shard;
  private final List<Segment> segments;
  private final SegmentProof proof;
  private final Strings keys = new Strings(0, 0);
  private final Strings strings = new Strings(0, 0);
  private long[] hashes = {};
  private int next;

  ShardCheck(DictionarySpec spec, int shard, long parentDigest, List<Segment> segments) {
    this.spec = spec;
    this.hash = spec.hash();
    this.shard = shard;
    this.segments = segments;
    this.proof = new SegmentProof(spec, shard, parentDigest);
  }

  boolean isComplete() {
    return next == segments.size();
  }

  NodeRequest.Salvage requestForRest() {
    List<Segment> wanted = segments.subList(next, Math.min(segments.size(), next + MOST_RANGES));
    long[] firstCodes = wanted.stream().mapToLong(Segment::firstCode).toArray();
    int[] counts = wanted.stream().mapToInt(Segment::count).toArray();
    firstCodes[0] += proof.count();
    counts[0] -= proof.count();
    return new NodeRequest.Salvage(spec.id(), shard, firstCodes, counts, false);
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
    for (int from = 0, to; from < count && !isComplete(); from = to) {
      Segment segment = segments.get(next);
      to = from + Math.min(count - from, segment.count() - proof.count());
      proof.add(strings, hashes, from, to);
      if (proof.count() == segment.count()) {
        proof.endSegment(segment.firstCode());
        if (!proof.proves(segment.shardDigest())) {
          return false;
        }
        next++;
      }
    }
    return true;
  }
}
