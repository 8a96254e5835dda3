package dev.permacode.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.Bytes;
import dev.permacode.core.Digests;
import dev.permacode.core.strings.Strings;
import dev.permacode.storage.index.IndexRun;
import dev.permacode.storage.index.Pairs;
import dev.permacode.storage.index.RunFilter;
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
    CachePlan plan = new CachePlan();
    replica.holdings.addTo(plan, _ -> true);
    plan.keep(replica.holdings.cache(), () -> true);
  }

  private IndexRun run() {
    return replica.holdings.shard(0).index.runs().getFirst();
  }

  private void assertFindsAll() {
    replica.assertAnswers(reference.head(), 0, ids(0, STRINGS + 100));
  }

  private long readsForNewStrings() {
    // The first search after a restart checks the slab, which pushes the run out of the cache.
    run().requireChecked();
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
    assertThat(readsForNewStrings()).isLessThan(12);
    assertFindsAll();
  }

  @Test
  void asFewAbsentKeysPassAsTheFiltersSizeAllows() {
    warm();
    Pairs keys = new Pairs();
    keys.addFingerprints(new Random(1).longs(100_000).toArray(), 0, 100_000, 1);
    run().filter().orElseThrow().addPassing(run(), keys, 0, 100_000);
    assertThat(keys.count() - 100_000).isBetween(2_300, 2_900);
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
