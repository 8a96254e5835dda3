package dev.permacode.storage;

import static dev.permacode.storage.Reference.numbered;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.strings.KeyedHash;
import dev.permacode.core.strings.Strings;
import dev.permacode.storage.cache.Priority;
import dev.permacode.storage.index.HeldPages;
import dev.permacode.storage.index.IndexRun;
import dev.permacode.storage.index.LongLevel;
import dev.permacode.storage.index.OldLevel;
import dev.permacode.storage.index.Outline.Boundary;
import dev.permacode.storage.index.RunBuilder;
import dev.permacode.storage.index.RunOutput;
import dev.permacode.testkit.InlineScheduler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A chain repeats its first slab so often that the ranks of the next two are over 2^32. */
class HighRanksTest {
  private static final int EACH = 20_000;

  private final Reference reference = new Reference(1, 64, 1);
  private final TestReplica replica = new TestReplica(reference, 1);
  private final KeyedHash hash = reference.spec.hash();

  private long[] hashesOfVersion(int version) {
    List<String> values = numbered(version * EACH, (version + 1) * EACH);
    return hash.ofAll(Reference.toStrings(reference.byShard(values).getFirst()));
  }

  private List<IndexRun> youngRunAfter(Boundary start) {
    try (RunOutput output = RunOutput.onHeap(new InlineScheduler())) {
      RunBuilder builder = new RunBuilder(output, 0, start);
      builder.beginSegment(EACH);
      builder.add(hashesOfVersion(2), 0, EACH, 1);
      builder.endSegment(2);
      List<IndexRun> runs = builder.finish();
      output.finish(runs);
      return runs;
    }
  }

  private ShardIndex.View longShard() {
    List<Link> real = replica.holdings.shard(0).chain().links();
    List<Link> links =
        new ArrayList<>(Collections.nCopies((int) (LongLevel.FILLER / EACH), real.getFirst()));
    links.addAll(real.subList(1, 3));
    Ranks ranks = new Ranks(new Chain(links, reference.head()));
    OldLevel level =
        LongLevel.endingWith(
            hashesOfVersion(1), () -> replica.holdings.indexes().newFile(0, Priority.UPKEEP));
    IndexParts parts = new IndexParts(Optional.of(level), youngRunAfter(level.end()));
    assertThat(parts.end().rank()).isEqualTo(ranks.count()).isGreaterThan((1L << 32) + 2 * EACH);
    return new ShardIndex.View(ranks, parts, ranks.count());
  }

  @Test
  void aLevelAndAYoungRunFindTheirStrings() {
    for (int version = 0; version < 3; version++) {
      TestReplica.load(numbered(version * EACH, (version + 1) * EACH), replica);
    }
    List<String> asked = numbered(EACH, 3 * EACH + 100);
    Strings strings = Reference.toStrings(asked);
    FirstSearch search =
        new FirstSearch(
            new Lookup(replica.holdings, hash, IndexRun.Copy.FIRST, new HeldPages(0)),
            reference.head().size(),
            TestReplica.open(strings),
            hash.ofAll(strings),
            _ -> false);
    search.search(List.of(new FirstSearch.Part(longShard(), 0, asked.size())));
    assertThat(search.codes())
        .isEqualTo(
            asked.stream().mapToLong(it -> reference.codeAt(reference.head(), it)).toArray());
  }
}
