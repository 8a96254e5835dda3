package dev.permacode.backup;

import dev.permacode.backup.Carrier.Segment;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.records.VersionRecord;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** What some consecutive versions added to one shard. A rank counts the strings before one. */
final class ShardSegments {
  private final List<Segment> all;
  private final long[] ranks;

  private ShardSegments(List<Segment> all) {
    this.all = all;
    this.ranks = new long[all.size() + 1];
    for (int i = 0; i < all.size(); i++) {
      ranks[i + 1] = ranks[i] + all.get(i).count();
    }
  }

  static List<ShardSegments> byShard(DictionarySpec spec, List<VersionRecord> versions) {
    List<List<Segment>> shards =
        Stream.<List<Segment>>generate(ArrayList::new).limit(spec.shards()).toList();
    for (VersionRecord version : versions) {
      long firstCode = version.parent().size() + 1;
      for (int i = 0; i < version.shards().length; firstCode += version.counts()[i++]) {
        shards
            .get(version.shards()[i])
            .add(new Segment(firstCode, version.counts()[i], version.shardDigests()[i]));
      }
    }
    return shards.stream().map(ShardSegments::new).toList();
  }

  List<Segment> all() {
    return all;
  }

  long count() {
    return ranks[all.size()];
  }

  /** For a code that is in one of them. */
  long rankOf(long code) {
    int found =
        Collections.binarySearch(
            all, new Segment(code, 0, 0), Comparator.comparingLong(Segment::firstCode));
    int index = found >= 0 ? found : -found - 2;
    return ranks[index] + code - all.get(index).firstCode();
  }
}
