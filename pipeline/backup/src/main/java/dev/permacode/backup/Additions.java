package dev.permacode.backup;

import dev.permacode.backup.Carrier.Addition;
import dev.permacode.backup.Carrier.Segment;
import dev.permacode.core.protocol.Head;
import dev.permacode.records.VersionRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sorts a run's versions into segments by shard, and hands over as many at a time as fit in memory.
 */
final class Additions {

  /** Their blocks come back in one list. */
  private static final long MOST_STRINGS = 1L << 31;

  private final long[] digests;
  private final @Nullable Head erasure;
  private final Consumer<List<Addition>> copy;
  private final List<List<Segment>> waiting;
  private final int mostSegments;
  private int segments;
  private long strings;

  /** It takes each shard's digest from the parent's to the last version's. */
  Additions(
      long[] digests, @Nullable Head erasure, int mostSegments, Consumer<List<Addition>> copy) {
    this.mostSegments = mostSegments;
    this.digests = digests;
    this.erasure = erasure;
    this.copy = copy;
    this.waiting = Stream.<List<Segment>>generate(ArrayList::new).limit(digests.length).toList();
  }

  void add(VersionRecord version) {
    long firstCode = version.parent().size() + 1;
    for (int i = 0; i < version.shards().length; firstCode += version.counts()[i++]) {
      waiting
          .get(version.shards()[i])
          .add(new Segment(firstCode, version.counts()[i], version.shardDigests()[i]));
      strings += version.counts()[i];
      if (++segments == mostSegments || strings >= MOST_STRINGS) {
        handOver();
      }
    }
  }

  void handOver() {
    List<Addition> additions = new ArrayList<>();
    for (int shard = 0; shard < digests.length; shard++) {
      List<Segment> own = waiting.get(shard);
      if (!own.isEmpty()) {
        additions.add(new Addition(shard, digests[shard], List.copyOf(own), erasure));
        digests[shard] = own.getLast().shardDigest();
        own.clear();
      }
    }
    segments = 0;
    strings = 0;
    copy.accept(additions);
  }
}
