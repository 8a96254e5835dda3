package dev.permacode.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.permacode.core.Bytes;
import dev.permacode.core.Digests;
import dev.permacode.core.strings.Strings;
import dev.permacode.storage.index.IndexRun;
import dev.permacode.storage.index.Pairs;
import dev.permacode.storage.index.RunFilter;
import dev.permacode.testkit.InlineScheduler;
import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard whose index is larger than the cache, which therefore keeps a filter and pairs. */
class OutgrownCacheTest {
  private static final int STRINGS = 60_000;
  private static final int CHECKED_BYTES = 508;

  private final Reference reference = new Reference(1, 64, 1);
  private final TestReplica replica = new TestReplica(reference, 1);

  OutgrownCacheTest() {
    TestReplica.load(ids(0, STRINGS), replica);
    replica.index();
    replica.restart();
  }

  private static List<String> ids(int from, int to) {
    return IntStream.range(from, to)
        .mapToObj(i -> new UUID(Digests.mix(i), Digests.mix(~i)).toString())
        .toList();
  }

  private void warm() {
    CachePlan plan = new CachePlan(replica.holdings.cache());
    replica.holdings.addTo(plan, _ -> true);
    plan.keep(() -> true);
    plan.buildFilters(new InlineScheduler(1), 1, _ -> {});
  }

  private IndexRun run() {
    return replica.holdings.shard(0).index.runs().getFirst();
  }

  private void assertFindsAll() {
    replica.assertAnswers(reference.head(), 0, ids(0, STRINGS + 100));
  }

  private long readsForNewStrings() {
    // The first search after a restart checks the slab, which pushes the run out of the cache.
    replica.assertAnswers(reference.head(), 0, List.of("first"));
    long before = replica.holdings.cache().usage().reads();
    for (String id : ids(STRINGS, STRINGS + 200)) {
      replica.assertAnswers(reference.head(), 0, List.of(id));
    }
    return replica.holdings.cache().usage().reads() - before;
  }

  @Test
  void fewNewStringsCostARead() {
    assertThat(readsForNewStrings()).isGreaterThan(20);
    replica.restart();
    warm();
    assertThat(readsForNewStrings()).isLessThan(16);
    assertFindsAll();
  }

  @Test
  void theFirstMissAfterARestartDoesNotReadTheWholeRun() {
    replica.holdings.checks().checkSlabs(1);
    long before = replica.holdings.cache().usage().bytesRead();
    replica.assertAnswers(reference.head(), 0, List.of("first"));
    assertThat(replica.holdings.cache().usage().bytesRead() - before).isLessThan(run().bytes() / 4);
  }

  @Test
  void theScrubRepeatsARunsCheckOnce() {
    long[] paced = new long[2];
    replica.holdings.checks().renewDamagedIndexes(bytes -> paced[0] += bytes);
    replica.holdings.checks().renewDamagedIndexes(bytes -> paced[1] += bytes);
    assertThat(paced[0] - paced[1]).isEqualTo(run().bytes());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRunThatChangedUnderItsChecksumAndTimeIsFoundByTheScrubOrByItsFilter(boolean byFilter) {
    String file = run().file().orElseThrow().name();
    byte[] bytes = replica.disk.bytesOf(file);
    int salt = Bytes.getInt(bytes, CHECKED_BYTES) ^ Bytes.checksum(bytes, 0, CHECKED_BYTES);
    bytes[CHECKED_BYTES / 2] ^= 1;
    Bytes.setInt(bytes, CHECKED_BYTES, salt ^ Bytes.checksum(bytes, 0, CHECKED_BYTES));
    replica.disk.putKeepingTime(file, bytes);
    replica.restart();

    if (byFilter) {
      warm();
    } else {
      replica.holdings.checks().renewDamagedIndexes(_ -> {});
    }
    assertThat(replica.holdings.shard(0).index.runs()).isEmpty();
    assertFindsAll();
  }

  @Test
  void asFewAbsentKeysPassAsTheFiltersSizeAllows() {
    warm();
    Pairs keys = new Pairs();
    keys.addFingerprints(new Random(1).longs(100_000).toArray(), 0, 100_000, 1);
    RunFilter filter = run().filter().orElseThrow();
    filter.addPassing(run(), keys, 0, 100_000);
    double expected = 100_000 * RunFilter.shareThatPasses(run(), filter.pages().count());
    assertThat(keys.count() - 100_000.0)
        .isLessThan(6_500)
        .isCloseTo(expected, withinPercentage(15));
  }

  @Test
  void aFilterIsBuiltOnceAndOnlyWhereItsRunDoesNotFit() {
    warm();
    RunFilter filter = run().filter().orElseThrow();
    assertFindsAll();
    warm();
    assertThat(run().filter()).containsSame(filter);

    replica.disk.cacheBytes = 1 << 20;
    replica.restart();
    warm();
    assertThat(run().filter()).isEmpty();
  }

  @Test
  void bitsThatFlipInTheCacheCostOnlyTheFiltersRebuilding() {
    Random random = new Random(1);
    for (int round = 0; round < 3; round++) {
      warm();
      RunFilter filter = run().filter().orElseThrow();
      assertThat(filter.pages().isWhole()).isTrue();
      replica.disk.flipInEveryCachedPage(random);
      assertFindsAll();
      assertThat(filter.pages().isWhole()).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"blocks", "bitsSet"})
  void aBitThatFlipsInAFiltersShapeHidesNoString(String name) throws ReflectiveOperationException {
    Field field = RunFilter.class.getDeclaredField(name);
    field.setAccessible(true);
    for (int bit : new int[] {0, 1, 4, 30, 31}) {
      warm();
      RunFilter filter = run().filter().orElseThrow();
      field.setInt(filter, field.getInt(filter) ^ (1 << bit));
      assertFindsAll();
    }
  }

  @Test
  void aFilterThatLostABitBeforeItsChecksumIsNotUsed() {
    String stored =
        replica.disk.list().stream()
            .map(name -> new String(replica.disk.bytesOf(name), ISO_8859_1))
            .collect(Collectors.joining());
    replica.disk.beforeCaching =
        page -> {
          if (!stored.contains(new String(page, ISO_8859_1))) {
            int salt = Bytes.getInt(page, CHECKED_BYTES) ^ Bytes.checksum(page, 0, CHECKED_BYTES);
            Bytes.setLong(page, 0, Bytes.getLong(page, 0) & (Bytes.getLong(page, 0) - 1));
            Bytes.setInt(page, CHECKED_BYTES, salt ^ Bytes.checksum(page, 0, CHECKED_BYTES));
          }
        };
    warm();
    assertFindsAll();
    assertThat(run().filter()).isEmpty();
  }

  @Test
  void theSecondSearchDoesNotInheritTheFirstOnesCopyOfAPage() {
    replica.assertAnswers(reference.head(), 0, List.of("reads the outlines"));
    replica.disk.afterReadingCache =
        page -> {
          int salt = Bytes.getInt(page, CHECKED_BYTES) ^ Bytes.checksum(page, 0, CHECKED_BYTES);
          // Every bucket is empty, as if that had happened just after the page was checked.
          Arrays.fill(page, 2 * Long.BYTES, CHECKED_BYTES, (byte) 0);
          Bytes.setInt(page, CHECKED_BYTES, salt ^ Bytes.checksum(page, 0, CHECKED_BYTES));
          replica.disk.afterReadingCache = _ -> {};
        };
    assertThatThrownBy(() -> replica.findNew(0, reference.head(), Reference.toStrings(ids(0, 1))))
        .hasMessageContaining("Two searches");
  }

  @Test
  void aCodeThatChangesAfterItIsFoundIsNeitherAnsweredNorCached() {
    warm();
    Strings one = Reference.toStrings(ids(0, 1));
    long code = reference.codeAt(reference.head(), ids(0, 1).getFirst());
    RecentStrings.Search search =
        replica
            .holdings
            .recent()
            .searchFor(
                reference.spec.hash(), TestReplica.open(one), reference.spec.hash().ofAll(one));
    Chain chain = replica.holdings.shard(0).chain();
    long[] cached = new long[1];
    search.noteFound(0, code);
    for (int bit = 0; bit < 45; bit++) {
      long[] changed = {code ^ (1L << bit)};
      assertThatThrownBy(() -> search.add(0, chain, changed)).hasMessageContaining("memory");
    }
    assertThat(search.fill(cached)).isTrue();
    assertThat(cached).containsExactly(0);

    search.add(0, chain, new long[] {code});
    assertThat(search.fill(cached)).isTrue();
    assertThat(cached).containsExactly(code);
  }
}
