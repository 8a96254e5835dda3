package dev.permacode.storage.index;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.records.StoredRun;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MergeRuleTest {
  private static final int HOUR = 100_000;
  private static final long ALL_FINGERPRINTS = RunPage.MAX_FINGERPRINT;

  private static Run run(long firstRank, int count) {
    return new Run(
        new StoredRun(
            0,
            firstRank,
            count,
            firstRank,
            firstRank + count,
            StoredRun.Target.SAME_PLACE,
            15,
            0,
            1,
            0,
            0,
            0,
            false),
        new byte[0]);
  }

  /** Each hour brings so many searches, each for so many keys in a share of the shard. */
  private static int hoursUntilAMerge(int searches, int keys, long span) {
    List<Run> runs = new ArrayList<>(List.of(run(0, 30 * HOUR)));
    long searched = 0;
    while (MergeRule.choose(runs, searched).isEmpty()) {
      searched += searches * MergeRule.asScatteredKeys(runs, keys, span);
      runs.add(run(runs.getLast().endRank(), HOUR));
    }
    return runs.size() - 1;
  }

  @Test
  void theMoreScatteredTheSameKeysAreTheSoonerRunsAreMerged() {
    int scattered = hoursUntilAMerge(40_000, 4, ALL_FINGERPRINTS / 2);
    int inWaves = hoursUntilAMerge(10, 16_000, ALL_FINGERPRINTS);
    int atOnce = hoursUntilAMerge(8, 20_000, ALL_FINGERPRINTS / 8);

    assertThat(scattered).isBetween(3, 7);
    assertThat(inWaves).isGreaterThanOrEqualTo(scattered).isLessThan(atOnce);
    assertThat(atOnce).isBetween(9, 25).isEqualTo(hoursUntilAMerge(0, 0, 0));
  }
}
