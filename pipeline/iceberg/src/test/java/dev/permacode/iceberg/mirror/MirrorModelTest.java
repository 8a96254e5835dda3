package dev.permacode.iceberg.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

/** The system properties {@code mirror.first} and {@code mirror.seeds} choose a longer run. */
class MirrorModelTest {
  /** Iceberg sleeps while it waits for its own threads, so several seeds are played at once. */
  private static final int SEEDS_AT_ONCE = 4;

  @Test
  void everyPromiseIsKept() throws Exception {
    long first = Long.getLong("mirror.first", 0);
    List<Future<List<String>>> logs = new ArrayList<>();
    Map<String, Integer> seen = new TreeMap<>();
    try (ExecutorService threads = Executors.newFixedThreadPool(SEEDS_AT_ONCE)) {
      for (int i = 0; i < Integer.getInteger("mirror.seeds", 8); i++) {
        long seed = first + i;
        logs.add(threads.submit(() -> MirrorModel.play(seed)));
      }
      assertThat(MirrorModel.play(first)).as("a seed's repeat").isEqualTo(logs.getFirst().get());
      for (Future<List<String>> log : logs) {
        log.get().stream()
            .map(String::strip)
            .filter(line -> !line.startsWith("("))
            .forEach(line -> seen.merge(line, 1, Integer::sum));
      }
    }
    System.out.println(seen);
    assertThat(seen)
        .containsKeys(
            "published: LOAD, with a bound",
            "published: ENCODE",
            "published: DECODE",
            "published: BITMAP",
            "staged",
            "crash",
            "a rival overtakes",
            "a late commit arrives",
            "commit: its answer is lost",
            "dictionary: erase",
            "dictionary: import",
            "dictionary: rename",
            "dictionary: restore",
            "backfill",
            "a run ends beside a busy source",
            "a run ends beside a follower",
            "refused: a cut manifest",
            "kept from retention",
            "advice: another --since",
            "refused: MAY_BE_RETENTION");
  }
}
