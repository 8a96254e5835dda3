package dev.permacode.storage;

import static dev.permacode.core.env.Memory.PAGE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.storage.cache.Cache;
import dev.permacode.storage.index.IndexRun;
import dev.permacode.storage.index.RunFilter;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Eight shards, with one run each of about the same size. */
class FilterSizesTest {
  private static final int STRINGS = 240_000;

  private static final TestReplica REPLICA = indexed();
  private static final List<List<IndexRun>> SHARDS =
      REPLICA.holdings.shards().stream().map(shard -> shard.index.runs()).toList();

  private static TestReplica indexed() {
    TestReplica replica = new TestReplica(new Reference(8, 64, 1), 1);
    TestReplica.load(IntStream.range(0, STRINGS).mapToObj(i -> "id-" + i).toList(), replica);
    replica.index();
    return replica;
  }

  private static FilterSizes choose(double bitsEach) {
    return FilterSizes.choose(SHARDS, (long) (bitsEach * STRINGS / Byte.SIZE), false);
  }

  private static double bitsEach(FilterSizes sizes) {
    long bytes =
        sizes.whole().stream().mapToLong(IndexRun::bytes).sum()
            + sizes.filterPages().values().stream().mapToLong(it -> (long) it * PAGE_BYTES).sum();
    return (double) Byte.SIZE * (double) bytes / STRINGS;
  }

  @ParameterizedTest
  @ValueSource(doubles = {-1, 0, 0.5, 2, 4, 7, 10, 14, 18, 40})
  void theChoicesFit(double room) {
    assertThat(bitsEach(choose(room))).isLessThanOrEqualTo(Math.max(0, room));
  }

  @Test
  void withLittleRoomOnlySomeRunsGetAFilter() {
    assertThat(choose(1).filterPages()).hasSizeBetween(1, 7);
    assertThat(choose(1).whole()).isEmpty();
  }

  @Test
  void everyRunHasAFilterBeforeAnyIsWhole() {
    assertThat(choose(5).filterPages()).hasSize(8);
  }

  @Test
  void furtherRoomGoesToWholeRunsAndNotToLargerFilters() {
    FilterSizes sizes = choose(12);
    assertThat(sizes.whole()).isNotEmpty();
    assertThat(sizes.filterPages())
        .hasSize(8 - sizes.whole().size())
        .allSatisfy(
            (run, pages) -> assertThat(8.0 * pages * PAGE_BYTES / run.count()).isLessThan(8));
  }

  @Test
  void anIndexThatFitsHasNoFilter() {
    assertThat(choose(40).whole()).hasSize(8);
  }

  @Test
  void aFilterOfNearlyTheBestSizeStays() {
    TestReplica replica = indexed();
    Cache cache = replica.holdings.cache();
    List<IndexRun> runs = replica.holdings.shard(0).index.runs();
    IndexRun run = runs.getFirst();
    assertThat(FilterSizes.choose(List.of(runs), 11L * PAGE_BYTES, false).filterPages())
        .containsEntry(run, 6);
    RunFilter.build(run, cache.newUnsavedPages(7), _ -> {});
    assertThat(run.filter()).isPresent();
    assertThat(FilterSizes.choose(List.of(runs), 11L * PAGE_BYTES, false).filterPages())
        .containsEntry(run, 7);
  }
}
