package dev.permacode.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.storage.MergePolicy.Candidate;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Files, and so probes, and the times that a byte is rewritten grow slowly with history (R12). */
class MergePolicyTest {
  private static final int VERSIONS = 20_000;

  private static long loadBytes(String pattern, int version, Random random) {
    return switch (pattern) {
      case "tiny" -> 600;
      case "even" -> 1 << 20;
      case "any size" -> 600L << random.nextInt(16);
      case "backfill first" -> version == 0 ? 8L << 30 : 100_000;
      case "hours among trickles" -> version % 60 == 0 ? 50 << 20 : 5_000;
      case "large hours" -> version % 4 == 0 ? 400 << 20 : 5_000;
      case "growing" -> 600 + 100L * version;
      default -> 600 + 100L * (VERSIONS - version);
    };
  }

  private static List<Candidate<Integer>> choose(List<Candidate<Integer>> files) {
    return List.copyOf(MergePolicy.DEFAULT.choose(files, 32L << 30));
  }

  @Test
  void aNodeShortOfHeapKeepsFewFilesAndLeavesLargeOnesAlone() {
    List<Candidate<Integer>> files = new ArrayList<>();
    long written = 0;
    for (int version = 0; version < 300; version++) {
      files.add(new Candidate<>(version, 100_000, 100_000));
      List<Candidate<Integer>> due = List.copyOf(MergePolicy.DEFAULT.toThin(files, Long.MAX_VALUE));
      long bytes = due.stream().mapToLong(Candidate::bytes).sum();
      if (files.removeAll(due)) {
        files.add(new Candidate<>(version, bytes, bytes));
      }
      written += bytes;
      assertThat(files).hasSizeLessThan(4);
    }
    assertThat(written).isLessThan(20L * 300 * 100_000);
  }

  @Test
  void nodesMergeTheirHoursAtDifferentTimesAndSmallLoadsAtOnce() {
    assertThat(IntStream.range(0, 10).map(node -> filesAtFirstMerge(node, 6 << 20)))
        .containsExactly(8, 9, 10, 11, 12, 8, 9, 10, 11, 12);
    assertThat(IntStream.range(0, 10).map(node -> filesAtFirstMerge(node, 100_000)))
        .containsOnly(8);
  }

  private static int filesAtFirstMerge(int node, long bytes) {
    List<Candidate<Integer>> files = new ArrayList<>();
    while (MergePolicy.DEFAULT.forNode(node).choose(files, 32L << 30).isEmpty()) {
      files.add(new Candidate<>(files.size(), bytes, bytes));
    }
    return files.size();
  }

  @Test
  void smallFilesBetweenTwoLargeOnesAreMergedWithoutThem() {
    List<Candidate<Integer>> files = new ArrayList<>();
    for (int file = 0; file < 10; file++) {
      long bytes = file == 0 || file == 9 ? 1L << 30 : 100_000;
      files.add(new Candidate<>(file, bytes, bytes));
    }
    assertThat(choose(files)).isEqualTo(files.subList(1, 9));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "tiny",
        "even",
        "any size",
        "backfill first",
        "hours among trickles",
        "large hours",
        "growing",
        "shrinking"
      })
  void aLongHistoryHasFewFilesAndFewRewrites(String pattern) {
    Random random = new Random(1);
    List<Candidate<Integer>> files = new ArrayList<>();
    long loaded = 0;
    long rewritten = 0;
    int mostFiles = 0;
    for (int version = 0; version < VERSIONS; version++) {
      long bytes = loadBytes(pattern, version, random);
      loaded += bytes;
      files.add(new Candidate<>(version, bytes, bytes));
      for (List<Candidate<Integer>> chosen = choose(files);
          !chosen.isEmpty();
          chosen = choose(files)) {
        int at = files.indexOf(chosen.getFirst());
        assertThat(chosen).hasSizeGreaterThan(1).isEqualTo(files.subList(at, at + chosen.size()));
        long merged = chosen.stream().mapToLong(Candidate::liveBytes).sum();
        assertThat(merged).isLessThanOrEqualTo(Math.max(256 << 20, loaded / 48));
        files.removeAll(chosen);
        files.add(at, new Candidate<>(chosen.getLast().file(), merged, merged));
        rewritten += merged;
      }
      mostFiles = Math.max(mostFiles, files.size());
    }
    assertThat(mostFiles).isLessThan((int) Math.min(644, 50 + loaded / (16 << 20)));
    // The newest megabyte or so is rewritten every few loads, however small they are.
    assertThat(rewritten).isLessThan(8 * loaded + VERSIONS * (256L << 10));
  }
}
