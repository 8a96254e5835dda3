package dev.permacode.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.storage.MergePolicy.Candidate;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the real policy on sizes alone, through five years of the standard hour. */
class PackAgeingTest {
  private static final int HOURS = 5 * 8760;

  /** Three copies of 25 million UUIDs. */
  private static final double BYTES_AN_HOUR = 3 * 25e6 * 16.13;

  /** One node's files of one dictionary, and what merging them has cost. */
  private static final class History {
    final List<Candidate<Integer>> files = new ArrayList<>();
    long held;
    long merged;
    long worstHour;
    int mostFiles;

    History(MergePolicy policy, int nodes, int loadsAnHour, boolean uneven, long room) {
      Random random = new Random(1);
      for (int hour = 1; hour <= HOURS; hour++) {
        double timeOfDay = 1 + 0.6 * Math.sin(hour * Math.PI / 12);
        double share = uneven ? timeOfDay * Math.exp(random.nextGaussian(-0.08, 0.4)) : 1;
        long bytes = (long) (share * BYTES_AN_HOUR / nodes / loadsAnHour);
        long before = merged;
        for (int load = 0; load < loadsAnHour; load++) {
          files.add(new Candidate<>(hour * loadsAnHour + load, bytes, bytes));
          held += bytes;
          mergeAll(policy, room);
        }
        worstHour = Math.max(worstHour, merged - before);
        mostFiles = Math.max(mostFiles, files.size());
      }
      System.out.printf(
          "%s, %d nodes, %d loads an hour, uneven %b, room %.0f GB: %.2f writes, %d files,"
              + " worst hour %.1f GB, an erasure %.2f GB%n",
          policy,
          nodes,
          loadsAnHour,
          uneven,
          room / 1e9,
          writes(),
          mostFiles,
          worstHour / 1e9,
          bytesOfAnErasure() / 1e9);
    }

    private void mergeAll(MergePolicy policy, long room) {
      for (List<Candidate<Integer>> due = policy.choose(files, room);
          !due.isEmpty();
          due = policy.choose(files, room)) {
        long bytes = due.stream().mapToLong(Candidate::liveBytes).sum();
        assertThat(bytes).isLessThanOrEqualTo(room);
        Candidate<Integer> result = new Candidate<>(due.getFirst().file(), bytes, bytes);
        int at = files.indexOf(due.getFirst());
        files.subList(at + 1, at + due.size()).clear();
        files.set(at, result);
        merged += bytes;
      }
    }

    double writes() {
      return 1 + (double) merged / (double) held;
    }

    /** The expected size of the file that holds a value drawn at random. */
    double bytesOfAnErasure() {
      return files.stream().mapToDouble(it -> Math.pow((double) it.bytes(), 2)).sum()
          / (double) held;
    }
  }

  @ParameterizedTest
  @CsvSource({
    "6, false",
    "6, true",
    "12, true",
    "18, false",
    "18, true",
    "250, false",
    "250, true"
  })
  void eachByteIsWrittenAtMostFourTimes(int nodes, boolean uneven) {
    History history = new History(MergePolicy.DEFAULT, nodes, 1, uneven, Compaction.MAX_FILE_BYTES);
    assertThat(history.writes()).isLessThanOrEqualTo(4);
    assertThat(history.mostFiles).isLessThan(700);
    assertThat(history.worstHour).isLessThan(Math.min(36L << 30, history.held / 100));
    // That is the least that 256 files could cost.
    assertThat(history.bytesOfAnErasure()).isLessThan(history.held / 256.0);
  }

  @Test
  void smallerLoadsCostOneMoreWriteForEachFactorOfEight() {
    History history = new History(MergePolicy.DEFAULT, 18, 8, true, Compaction.MAX_FILE_BYTES);
    assertThat(history.writes()).isLessThanOrEqualTo(5);
    assertThat(history.mostFiles).isLessThan(700);
  }

  @Test
  void aDiskWithLittleRoomMakesSmallerMerges() {
    long room = 2L << 30;
    History history = new History(MergePolicy.DEFAULT, 100, 1, true, room);
    assertThat(history.writes()).isLessThanOrEqualTo(5);
    assertThat(history.mostFiles).isLessThan(700);
  }

  @Test
  void aSmallHeapKeepsFewerFiles() {
    MergePolicy policy = MergePolicy.DEFAULT.withRoomFor(10);
    History history = new History(policy, 18, 1, true, Compaction.MAX_FILE_BYTES);
    assertThat(history.writes()).isLessThanOrEqualTo(5);
    assertThat(history.mostFiles).isBetween(256, 280);
  }
}
