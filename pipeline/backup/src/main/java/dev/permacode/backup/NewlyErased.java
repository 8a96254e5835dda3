package dev.permacode.backup;

import dev.permacode.records.BackupManifest.Block;
import dev.permacode.records.BackupManifest.Part;
import dev.permacode.records.ErasedPlaces;
import dev.permacode.records.VersionRecord;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Finds the strings of a backup that have been erased since its last run. It is shown the later
 * erasures, then all of the backup's versions, and then all of its parts, each in order. The
 * versions turn positions into ranks, which count a shard's strings as the parts' blocks do.
 */
final class NewlyErased {
  /** Collects what the later versions erase. */
  static final class Later {
    private final long size;
    private final List<LongStream.Builder> positions;

    /** For a backup whose highest code is {@code size}. */
    Later(int shards, long size) {
      this.size = size;
      this.positions = Stream.generate(LongStream::builder).limit(shards).toList();
    }

    void add(ErasedPlaces places) {
      for (int i = 0; i < places.shards().length; i++) {
        if (places.positions()[i] <= size) {
          positions.get(places.shards()[i]).add(places.positions()[i]);
        }
      }
    }

    NewlyErased finish() {
      return new NewlyErased(
          positions.stream().map(it -> new InShard(it.build().sorted().toArray())).toList());
    }
  }

  private static final class InShard {
    final long[] positions;
    final long[] ranks;

    /** Requests may repeat earlier ones, whose strings are tombstones already. */
    final BitSet wereErased = new BitSet();

    int ranked;
    long stringsInVersions;
    int placed;
    long stringsInParts;

    InShard(long[] rising) {
      this.positions =
          IntStream.range(0, rising.length)
              .filter(i -> i == 0 || rising[i - 1] != rising[i])
              .mapToLong(i -> rising[i])
              .toArray();
      this.ranks = new long[positions.length];
    }

    void addSegment(long firstCode, int count) {
      for (; ranked < positions.length && positions[ranked] < firstCode + count; ranked++) {
        ranks[ranked] = stringsInVersions + positions[ranked] - firstCode;
        // A position that is another shard's has no string here.
        wereErased.set(ranked, positions[ranked] < firstCode);
      }
      stringsInVersions += count;
    }

    /** {@code before} is how many strings of its part come before the block. */
    void addBlock(int count, int before, IntStream.Builder rows) {
      for (; placed < ranked && ranks[placed] < stringsInParts + count; placed++) {
        if (!wereErased.get(placed)) {
          rows.add(before + (int) (ranks[placed] - stringsInParts));
        }
      }
      stringsInParts += count;
    }
  }

  private final List<InShard> shards;

  private NewlyErased(List<InShard> shards) {
    this.shards = shards;
  }

  void add(VersionRecord version) {
    long firstCode = version.parent().size() + 1;
    for (int i = 0; i < version.shards().length; firstCode += version.counts()[i++]) {
      shards.get(version.shards()[i]).addSegment(firstCode, version.counts()[i]);
    }
    version.erased().ifPresent(this::noteErasedBefore);
  }

  private void noteErasedBefore(ErasedPlaces places) {
    for (int i = 0; i < places.shards().length; i++) {
      InShard shard = shards.get(places.shards()[i]);
      int index = Arrays.binarySearch(shard.positions, places.positions()[i]);
      if (index >= 0) {
        shard.wereErased.set(index);
      }
    }
  }

  /** The next part, with those of its strings that are to become tombstones. */
  Carrier.Rewrite in(Part part) {
    IntStream.Builder rows = IntStream.builder();
    int before = 0;
    for (Block block : part.blocks()) {
      shards.get(block.shard()).addBlock(block.count(), before, rows);
      before += block.count();
    }
    return new Carrier.Rewrite(part, rows.build().toArray());
  }

  /** Whether the parts had just the strings that the versions tell of. */
  boolean addsUp() {
    return shards.stream().allMatch(it -> it.stringsInParts == it.stringsInVersions);
  }
}
