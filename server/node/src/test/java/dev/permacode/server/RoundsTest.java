package dev.permacode.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.testkit.InlineScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RoundsTest {
  private final InlineScheduler clock = new InlineScheduler();
  private final List<Activity> all = Stream.generate(() -> new Activity(clock)).limit(600).toList();
  private final Rounds<Activity> rounds = new Rounds<>(clock, it -> it, 1);

  @BeforeEach
  void growQuiet() {
    clock.sleep(Duration.ofMinutes(1));
    assertThat(rounds.next(all)).isEqualTo(all);
  }

  @Test
  void aChangeIsFollowedUpLessAndLessOften() {
    Activity changed = all.get(100);
    changed.note();
    List<Integer> visits = new ArrayList<>();
    for (int millis = 500; millis < 100_000; millis += 500) {
      clock.sleep(Duration.ofMillis(500));
      List<Activity> due = rounds.next(all);
      assertThat(due).hasSizeBetween(4, 5);
      if (due.contains(changed)) {
        visits.add(millis);
      }
    }
    assertThat(visits).containsExactly(500, 1000, 2000, 4000, 8000, 16_000, 32_000);
  }

  @Test
  void aDutyThatSleepsMissesNoChangeAndNoTurn() {
    all.get(100).note();
    Set<Activity> visited = new HashSet<>();
    for (int round = 0; round < 150; round++) {
      clock.sleep(Duration.ofMinutes(2));
      visited.addAll(rounds.next(all));
      assertThat(visited).contains(all.get(100));
    }
    assertThat(visited).hasSameSizeAs(all);
  }
}
