package dev.permacode.storage;

import dev.permacode.core.Digests;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.core.protocol.Change;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Progress;
import dev.permacode.core.protocol.StagingId;
import dev.permacode.core.strings.OpenBlock;
import dev.permacode.core.strings.Strings;
import dev.permacode.storage.cache.Cache;
import dev.permacode.storage.index.IndexRun;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * Ages one shard of UUIDs on a real disk, and prints its costs. It checks every code.
 *
 * <p>Arguments: an empty folder, the cache's MiB, the first version's strings, the hours, each
 * hour's new strings and returning strings, and how many hours lie between two that are searched.
 */
final class ShardBenchmark {
  private final DictionarySpec spec = new DictionarySpec(1, "aged", 7, 1, 1, 64, 1);
  private final SystemScheduler scheduler = new SystemScheduler(1);
  private final Random random = new Random(1);
  private final Map<String, long[]> nanosAndCounts = new LinkedHashMap<>();
  private final PackHoldings holdings;
  private final ShardHolding shard;
  private final int[] codes;
  private Head head = spec.emptyHead();

  /** Ids in segment order. */
  private record Batch(int[] ids, Strings strings, long[] hashes) {}

  private ShardBenchmark(Path folder, long cacheBytes, int strings) {
    Cache cache = new Cache(scheduler, new DirectDisk(folder, 1 << 30), cacheBytes);
    this.holdings = new PackHoldings(scheduler, cache, spec, new int[] {0});
    this.shard = holdings.shard(0);
    this.codes = new int[strings];
  }

  static void main(String[] args) {
    int[] n = Arrays.stream(args).skip(1).mapToInt(Integer::parseInt).toArray();
    new ShardBenchmark(Path.of(args[0]), (long) n[0] << 20, n[1] + (n[2] + 1) * n[3])
        .run(n[1], n[2], n[3], n[4], n[5]);
  }

  private void run(int first, int hours, int added, int returning, int searchEvery) {
    commit(batchOf(0, first));
    for (int hour = 1; hour <= hours; hour++) {
      if (hour % searchEvery == 0) {
        searchHour(returning, added);
        searchFew();
      }
      commit(batchOf(0, added));
      if (hour == hours / 4) {
        nanosAndCounts.clear();
      }
    }
    CachePlan plan = new CachePlan(holdings.cache());
    holdings.addTo(plan, _ -> true);
    time(
        "warming a string",
        (int) head.size(),
        () -> {
          plan.keep(() -> true);
          plan.buildFilters(scheduler, 1, _ -> {});
        });
    nanosAndCounts.forEach(
        (what, sums) -> System.out.printf("%s: %d ns%n", what, sums[0] / sums[1]));
    System.out.printf(
        "%,d strings in %d runs and %d slabs. Bytes a string: %.2f in runs, %.2f in all files%n",
        head.size(),
        shard.index.runs().size(),
        shard.chain().links().size(),
        shard.index.runs().stream().mapToDouble(IndexRun::bytes).sum() / (double) head.size(),
        (double) holdings.bytes() / (double) head.size());
    System.out.printf(
        "Reads: %.3f a hit, %.3f a miss%n", reads(batchOf(5000, 0)), reads(batchOf(0, added)));
    holdings.close();
  }

  private void searchHour(int returning, int added) {
    search("an hour's key", batchOf(returning, added));
  }

  private void searchFew() {
    for (int call = 0; call < 200; call++) {
      search("a hit among 64", batchOf(64, 0));
    }
  }

  private Batch batchOf(int returning, int added) {
    int size = (int) head.size();
    int[] ids =
        IntStream.concat(
                random.ints(returning, 0, Math.max(1, size)).distinct(),
                IntStream.range(size, size + added))
            .toArray();
    long[] hashes = spec.hash().ofAll(stringsOf(ids));
    int[] sorted =
        IntStream.range(0, ids.length)
            .boxed()
            .sorted(Comparator.comparingLong(i -> hashes[i] + Long.MIN_VALUE))
            .mapToInt(i -> ids[i])
            .toArray();
    Strings strings = stringsOf(sorted);
    return new Batch(sorted, strings, spec.hash().ofAll(strings));
  }

  private static Strings stringsOf(int... ids) {
    Strings strings = new Strings();
    for (int id : ids) {
      byte[] text =
          new UUID(Digests.mix(id), Digests.mix(~id)).toString().getBytes(StandardCharsets.UTF_8);
      strings.add(text, 0, text.length);
    }
    return strings;
  }

  private void time(String what, int count, Runnable work) {
    long[] sums = nanosAndCounts.computeIfAbsent(what, _ -> new long[2]);
    sums[0] -= ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    work.run();
    sums[0] += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    sums[1] += count;
  }

  private void search(String what, Batch batch) {
    long[][] found = new long[1][];
    OpenBlock strings = TestReplica.open(batch.strings);
    time(
        what,
        batch.ids.length,
        () ->
            found[0] =
                holdings
                    .newFinder()
                    .findNew(0, shard.chain(), head.size(), strings, batch.hashes)
                    .codes);
    if (!Arrays.equals(found[0], Arrays.stream(batch.ids).mapToLong(id -> codes[id]).toArray())) {
      throw new AssertionError("A wrong code.");
    }
  }

  /** One key at a time, so that no reads are joined. Only the index is cached, or its filters. */
  private double reads(Batch batch) {
    long before = holdings.cache().usage().reads();
    for (int i = 0; i < batch.ids.length; i++) {
      if (i % 50 == 0) {
        holdings.slabsInUse().forEach(Slab::forgetPages);
      }
      search(
          "cold",
          new Batch(
              new int[] {batch.ids[i]}, stringsOf(batch.ids[i]), new long[] {batch.hashes[i]}));
    }
    return (double) (holdings.cache().usage().reads() - before) / batch.ids.length;
  }

  private void commit(Batch batch) {
    int count = batch.ids.length;
    time("staging a string", count, () -> stageAndFollow(batch));
    time("indexing a string, with merges", count, () -> holdings.indexUpkeep().run(1, _ -> {}));
    time("merging a string", count, this::merge);
    holdings.sweep(new Progress(spec.id(), head, head.version(), new long[0], false), 0);
    for (int i = 0; i < count; i++) {
      codes[batch.ids[i]] = (int) head.size() - count + 1 + i;
    }
  }

  private void stageAndFollow(Batch batch) {
    int count = batch.ids.length;
    Head parent = head;
    head = new Head(parent.version() + 1, parent.size() + count, 0);
    StagingId id = new StagingId(head.version(), 1);
    try (StagingFile file = holdings.newStagingFile(id)) {
      SegmentWriter writer = file.newSegment(0);
      writer.add(OpenBlock.of(batch.strings), batch.hashes);
      StagedSegment staged = file.finish(writer, new Finder.Checked(parent.size(), parent.size()));
      file.seal();
      file.publish(List.of(staged));
      long first = parent.size() + 1;
      long digest =
          Digests.extendShard(shard.chain().digest(), first, count, staged.origin().digest());
      shard.follow(
          parent,
          head,
          List.of(new Step(parent, head, id, new Change.Segment(0, first, count, digest))));
    }
  }

  private void merge() {
    holdings
        .claimMerge(MergePolicy.DEFAULT, Compaction.MAX_FILE_BYTES, false, false)
        .ifPresent(
            due -> {
              due.run(scheduler, _ -> {});
              merge();
            });
  }
}
