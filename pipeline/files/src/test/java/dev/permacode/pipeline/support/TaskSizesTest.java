package dev.permacode.pipeline.support;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.api.Test;

final class TaskSizesTest {
  private final TaskSizes tasks = new TaskSizes();

  private static Instant minute(int number) {
    return Instant.ofEpochSecond(60L * number);
  }

  @Test
  void aBackfillsMemoryGoesBackThoughHoursFollowIt() {
    tasks.noteTask(3, minute(0));
    tasks.noteTask(3, minute(60));
    tasks.noteTask(11, minute(70));
    tasks.noteTask(3, minute(72));
    assertThat(tasks.isIdleAfterARareTask(minute(74))).isFalse();
    assertThat(tasks.isIdleAfterARareTask(minute(76))).isTrue();
  }

  @Test
  void anHourlyJobKeepsItsMemoryUntilItStops() {
    tasks.noteRestart(minute(4));
    for (int hour = 1; hour <= 10; hour++) {
      tasks.noteTask(100 + 20 * (hour % 4), minute(60 * hour));
      tasks.noteTask(1, minute(60 * hour + 1));
      assertThat(tasks.isIdleAfterARareTask(minute(60 * hour + 59))).isFalse();
    }
    assertThat(tasks.isIdleAfterARareTask(minute(60 * 13))).isTrue();
  }
}
