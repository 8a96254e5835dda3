package dev.permacode.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/**
 * A replica may give codes from a segment that it has not synced, if the catalog's digest agrees.
 */
class ForesightTest {
  private final Reference reference = new Reference(1, 64, 1);
  private final TestReplica late = new TestReplica(reference, 1);

  /** Written on another disk, so it is no part of the late replica's holdings. */
  private StagedSegment written(Reference.Load load) {
    TestReplica other = new TestReplica(reference, 2);
    other.stage(load);
    return other.holdings.shard(0).staged(load.id()).orElseThrow();
  }

  @Test
  void onlyTheCommittedContentGivesCodes() {
    Reference.Load load = reference.begin(List.of("a", "b"));
    StagedSegment right = written(load);
    StagedSegment wrong = written(reference.begin(List.of("a", "c")));
    ShardHolding holding = late.holdings.shard(0);
    int[] ordinals = {0, 1};
    long[] codes = new long[2];
    assertThat(holding.foresee(reference.head(), _ -> Optional.of(right))).isEmpty();
    assertThat(right.codesOf(ordinals, codes, 0)).as("before the commit").isFalse();

    reference.commit(load);
    assertThat(late.follow()).isFalse();
    assertThat(holding.foresee(reference.head(), _ -> Optional.of(wrong))).isEmpty();
    assertThat(holding.foresee(reference.head(), _ -> Optional.of(right)).map(Chain::through))
        .contains(reference.head());
    assertThat(right.codesOf(ordinals, codes, 0)).isTrue();
    assertThat(codes).containsExactly(1, 2);
    assertThat(holding.isBehind()).as("it still acknowledges nothing").isTrue();
  }
}
