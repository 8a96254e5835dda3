package dev.permacode.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.env.LocalDisk;
import dev.permacode.testkit.InlineScheduler;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CheckLogTest {
  private static final List<String> FILES = List.of("a", "b");

  @TempDir Path folder;
  private InlineScheduler clock = new InlineScheduler(1);
  private CheckLog log;

  @BeforeEach
  void start() {
    clock.sleep(Duration.ofDays(100));
    log = open();
  }

  private CheckLog open() {
    return new CheckLog(clock, new LocalDisk(folder), Duration.ofHours(24));
  }

  private void restart(String... damaged) {
    log.save(List.of(damaged));
    log = open();
  }

  private void check(String... names) {
    List.of(names).forEach(name -> log.noteChecked(name, clock.now()));
    log.sumUp(FILES);
  }

  private List<String> due() {
    List<String> due = FILES.stream().filter(log::isDue).toList();
    assertThat(log.isAnyDue()).isEqualTo(!due.isEmpty());
    return due;
  }

  @Test
  void restartsDontPutTheScrubOff() {
    check("a", "b");
    for (int hours = 5; hours < 24; hours += 5) {
      clock.sleep(Duration.ofHours(5));
      restart();
      assertThat(due()).isEmpty();
    }
    clock.sleep(Duration.ofHours(5));
    restart();
    assertThat(due()).isEqualTo(FILES);
  }

  @Test
  void aScrubGoesOnWhereARestartStoppedItAndCountsFromItsOldestCheck() {
    Instant began = clock.now();
    check("a");
    clock.sleep(Duration.ofHours(1));
    restart();
    assertThat(due()).containsExactly("b");
    assertThat(log.lastWhole()).isEmpty();
    check("b");
    assertThat(log.lastWhole()).contains(began);
  }

  @Test
  void damageThatWasNotRepairedIsLookedForAtOnceAfterARestart() {
    check("a", "b");
    restart("b");
    restart();
    assertThat(due()).containsExactly("b");
  }

  @Test
  void aClockThatWasAheadPutsNothingOff() {
    check("a", "b");
    clock = new InlineScheduler(1);
    clock.sleep(Duration.ofDays(50));
    restart();
    assertThat(due()).isEqualTo(FILES);
    check("a", "b");
    assertThat(due()).isEmpty();
  }
}
