package dev.permacode.server.priority;

import static java.util.concurrent.CompletableFuture.supplyAsync;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.env.SystemScheduler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Phaser;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class ReadsFirstTest {
  private static final int NICENESS_AFTER_NAME = 16;
  private static final int AT_ONCE = 50;

  private final int usual = niceness();
  private final int low = Math.min(19, usual + 10);

  @Test
  void bulkWorkGivesWayOnlyJustAfterUrgentWork() {
    ReadsFirst lasting = new ReadsFirst(Duration.ofDays(1));
    assertThat(nicenessesOn(lasting::executeBulk)).containsOnly(usual);
    assertThat(nicenessesOn(lasting::executeUrgent)).containsOnly(usual);
    assertThat(nicenessesOn(lasting::executeBulk)).containsOnly(low);

    ReadsFirst forgetful = new ReadsFirst(Duration.ZERO);
    assertThat(nicenessesOn(forgetful::executeUrgent)).containsOnly(usual);
    assertThat(nicenessesOn(forgetful::executeBulk)).containsOnly(usual);
  }

  @Test
  void aLowThreadPassesItsPriorityOnlyToBulkWork() {
    ReadsFirst threads = new ReadsFirst(Duration.ofDays(1));
    threads.executeUrgent(() -> {});
    Executor bulk = threads::executeBulk;

    assertThat(supplyAsync(() -> nicenessesOn(bulk), bulk).join()).containsOnly(low);
    for (Executor other :
        List.<Executor>of(
            threads::execute, threads::executeUrgent, new SystemScheduler()::execute)) {
      assertThat(supplyAsync(() -> nicenessesOn(other), bulk).join()).containsOnly(usual);
    }
  }

  /** The tasks wait for each other, so that new threads must be started. */
  private static List<Integer> nicenessesOn(Executor threads) {
    Phaser all = new Phaser(AT_ONCE);
    return Stream.generate(
            () ->
                supplyAsync(
                    () -> {
                      all.arriveAndAwaitAdvance();
                      return niceness();
                    },
                    threads))
        .limit(AT_ONCE)
        .toList()
        .stream()
        .map(CompletableFuture::join)
        .toList();
  }

  private static int niceness() {
    try {
      String stat = Files.readString(Path.of("/proc/thread-self/stat"));
      return Integer.parseInt(
          stat.substring(stat.lastIndexOf(") ") + 2).split(" ", -1)[NICENESS_AFTER_NAME]);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
