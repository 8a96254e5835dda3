package dev.permacode.backup;

import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.strings.Strings;
import dev.permacode.records.VersionRecord;
import dev.permacode.storage.SegmentProof;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** What some consecutive versions added to one shard. A rank counts the strings before one. */
final class Segments {
  /** Enough small segments to be worth a request. */
  private static final int MOST_RANGES = 4096;

  private record Segment(long firstCode, int count, long shardDigest, long rank) {}

  private final DictionarySpec spec;
  private final int shard;
  private final List<Segment> all = new ArrayList<>();
  private long count;

  private Segments(DictionarySpec spec, int shard) {
    this.spec = spec;
    this.shard = shard;
  }

  static List<Segments> byShard(DictionarySpec spec, List<VersionRecord> versions) {
    List<Segments> shards =
        IntStream.range(0, spec.shards()).mapToObj(shard -> new Segments(spec, shard)).toList();
    for (VersionRecord version : versions) {
      long firstCode = version.parent().size() + 1;
      for (int i = 0; i < version.shards().length; firstCode += version.counts()[i++]) {
        Segments shard = shards.get(version.shards()[i]);
        shard.all.add(
            new Segment(firstCode, version.counts()[i], version.shardDigests()[i], shard.count));
        shard.count += version.counts()[i];
      }
    }
    return shards;
  }

  long count() {
    return count;
  }

  /** For a code that is in one of them. */
  long rankOf(long code) {
    int found =
        Collections.binarySearch(
            all, new Segment(code, 0, 0, 0), Comparator.comparingLong(Segment::firstCode));
    Segment segment = all.get(found >= 0 ? found : -found - 2);
    return segment.rank() + code - segment.firstCode();
  }

  /** Takes their strings in order, and holds them against the versions' digests. */
  final class Check {
    private final SegmentProof proof;
    private long digest;
    private int next;

    Check(long parentDigest) {
      this.proof = new SegmentProof(spec, shard, parentDigest);
      this.digest = parentDigest;
    }

    boolean isComplete() {
      return next == all.size();
    }

    long digest() {
      return digest;
    }

    NodeRequest.Salvage requestForRest() {
      List<Segment> wanted = all.subList(next, Math.min(all.size(), next + MOST_RANGES));
      long[] firstCodes = wanted.stream().mapToLong(Segment::firstCode).toArray();
      int[] counts = wanted.stream().mapToInt(Segment::count).toArray();
      firstCodes[0] += proof.count();
      counts[0] -= proof.count();
      return new NodeRequest.Salvage(spec.id(), shard, firstCodes, counts, false);
    }

    /**
     * Returns false at a segment that is not the committed one. Later versions' are passed over.
     */
    boolean add(Strings strings) {
      long[] hashes = spec.hash().ofAll(strings);
      for (int from = 0, to; from < hashes.length && !isComplete(); from = to) {
        Segment segment = all.get(next);
        to = from + Math.min(hashes.length - from, segment.count() - proof.count());
        proof.add(strings, hashes, from, to);
        if (proof.count() == segment.count()) {
          proof.endSegment(segment.firstCode());
          digest = segment.shardDigest();
          if (!proof.proves(digest)) {
            return false;
          }
          next++;
        }
      }
      return true;
    }
  }
}
