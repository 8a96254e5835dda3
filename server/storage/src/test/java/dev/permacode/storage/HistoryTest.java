package dev.permacode.storage;

import static dev.permacode.storage.Reference.numbered;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.protocol.Head;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Staging, rebase, merging and restarts, against the reference. */
class HistoryTest {
  @Test
  void aFileThatIsFinishedAfterItsDictionaryWasDroppedIsClosed() {
    Reference reference = new Reference(1, 64, 1);
    TestReplica replica = new TestReplica(reference, 1);
    replica.holdings.close();

    replica.stage(reference.begin(numbered(0, 10)));

    assertThat(replica.disk.list()).isNotEmpty();
    assertThat(replica.disk.openFiles).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "1, 1, 64, 1",
    "2, 3, 64, 1",
    "3, 16, 64, 2147483000",
    "4, 5, 64, 4294967000",
    "5, 1, 7, 1",
    "6, 7, 9, 4611686018427387904",
    "7, 2, 34, 1"
  })
  void overlappingLoadsInAnyOrderGiveTheReferencesCodes(
      long seed, int shards, int hashBits, long firstCode) {
    Random random = new Random(seed);
    Reference reference = new Reference(shards, hashBits, firstCode);
    TestReplica replica = new TestReplica(reference, seed);
    List<Reference.Load> open = new ArrayList<>();
    for (int round = 0; round < 200; round++) {
      int action = open.isEmpty() ? 0 : random.nextInt(12);
      if (action < 5) {
        int from = random.nextInt(300) + 40 * round;
        open.add(reference.begin(numbered(from, from + random.nextInt(1 << random.nextInt(12)))));
        replica.stage(open.getLast());
        continue;
      }
      Reference.Load load = open.get(random.nextInt(open.size()));
      // A replica that missed the rebase must reach the same segment by itself.
      if (random.nextBoolean()) {
        replica.stage(load);
        for (int shard = 0; shard < shards; shard++) {
          assertThat(replica.rebase(load, shard)).isEqualTo(reference.finalSegment(load, shard));
        }
      }
      switch (action) {
        case 5 -> replica.restart();
        case 6 -> reference.abort(open.remove(open.indexOf(load)));
        default -> reference.commit(open.remove(open.indexOf(load)));
      }
      assertThat(replica.follow()).isTrue();
      replica.tidy();
      if (round % 5 == 0) {
        replica.index();
      }
      if (round % 16 == 0) {
        replica.assertAnswers(reference.heads.get(random.nextInt(reference.heads.size())));
      }
    }
    open.forEach(reference::abort);
    replica.tidy();
    replica.restart();
    replica.assertAnswers(reference.head());
    assertThat(replica.files(StoredFile.SUFFIX)).hasSizeLessThan(16);
    assertThat(replica.disk.openFiles).isEqualTo(replica.disk.list().size());
  }

  /** Several blocks and extents in each slab; some merged whole, some with drops. */
  @Test
  void largeSegmentsSurviveRebaseMergeAndRepair() {
    Random random = new Random(1);
    List<String> ids =
        Stream.generate(() -> new UUID(random.nextLong(), random.nextLong()).toString())
            .limit(330_000)
            .toList();
    Reference reference = new Reference(1, 64, 1);
    TestReplica replica = new TestReplica(reference, 1);
    Reference.Load backfill = reference.begin(ids.subList(0, 150_000));
    replica.stage(backfill);
    TestReplica.load(ids.subList(140_000, 180_000), replica);
    reference.commit(backfill);
    replica.follow();
    replica.assertAnswers(reference.head());
    for (int from = 180_000; from < 330_000; from += 30_000) {
      TestReplica.load(ids.subList(from, from + 30_000), replica);
    }
    TestReplica.load(numbered(0, 12_000), replica);
    replica.tidy();
    assertThat(replica.files(StoredFile.SUFFIX)).hasSize(1);
    replica.assertAnswers(reference.heads.get(2));

    TestReplica empty = new TestReplica(reference, 2);
    assertThat(empty.repairFrom(replica)).isTrue();
    empty.assertAnswers(reference.head());
  }

  @Test
  void equalFingerprintsMayRunOnIntoTheNextPage() {
    Reference reference = new Reference(1, 13, 1);
    TestReplica replica = new TestReplica(reference, 1);
    TestReplica.load(new Random(1).longs(70_000).mapToObj(Long::toString).toList(), replica);
    replica.assertAnswers(reference.head());
  }

  @Test
  void anAbortedLoadLeavesNoFileButAnOpenOneKeepsIts() {
    Reference reference = new Reference(2, 64, 1);
    TestReplica replica = new TestReplica(reference, 1);
    Reference.Load load = reference.begin(numbered(0, 100));
    replica.stage(load);
    replica.restart();
    replica.sweep();
    assertThat(replica.disk.list()).hasSize(1);
    replica.assertAnswers(reference.head(), 0, load.candidates().getFirst());

    reference.abort(load);
    replica.sweep();
    assertThat(replica.disk.list()).isEmpty();
    assertThat(replica.disk.openFiles).isZero();
  }

  @Test
  void aCommittedLoadIsKeptUntilTheReplicaHasFollowedIt() {
    Reference reference = new Reference(1, 64, 1);
    TestReplica replica = new TestReplica(reference, 1);
    Reference.Load load = reference.begin(numbered(0, 100));
    replica.stage(load);
    reference.commit(load);
    replica.sweep();
    assertThat(replica.follow()).isTrue();
    replica.assertAnswers(reference.head());
  }

  @Test
  void aFileThatIsMostlyDroppedStringsIsRewritten() {
    Reference reference = new Reference(1, 64, 1);
    TestReplica replica = new TestReplica(reference, 1);
    Reference.Load late = reference.begin(numbered(0, 10_010));
    replica.stage(late);
    TestReplica.load(numbered(0, 10_000), replica);
    reference.commit(late);
    replica.follow();
    long before = replica.holdings.bytes();
    replica.tidy();
    assertThat(replica.holdings.bytes()).isLessThan(before * 6 / 10);
    replica.assertAnswers(reference.head());
  }

  @Test
  void aReplicaThatLagsInMostShardsRewritesNothing() {
    Reference reference = new Reference(16, 64, 1);
    TestReplica whole = new TestReplica(reference, 1);
    TestReplica lagging = new TestReplica(reference, 2);
    TestReplica.load(numbered(0, 40_000), whole, lagging);
    TestReplica.load(numbered(40_000, 40_025), whole);
    lagging.follow();
    assertThat(lagging.holdings.shards()).filteredOn(ShardHolding::isBehind).hasSizeBetween(11, 15);
    assertThat(lagging.merge()).isFalse();
  }

  @Test
  void aReplicaThatMissedAVersionAnswersOnlyForEarlierOnes() {
    Reference reference = new Reference(1, 64, 1);
    TestReplica whole = new TestReplica(reference, 1);
    TestReplica stale = new TestReplica(reference, 2);
    TestReplica.load(numbered(0, 50), whole, stale);
    Head pinned = reference.head();
    TestReplica.load(numbered(50, 100), whole);
    TestReplica.load(numbered(100, 150), whole, stale);

    stale.assertAnswers(pinned);
    assertThatThrownBy(() -> stale.assertAnswers(reference.head()))
        .hasMessageContaining("catching");
    assertThat(stale.repairFrom(whole)).isTrue();
    stale.assertAnswers(reference.head());
  }
}
