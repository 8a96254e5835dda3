package dev.permacode.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.Progress;
import dev.permacode.server.ManualClock;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ThrottleTest {
  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          # open loads, shard, code, holder fails, ms of work, ms of rest
          1, 0, 500, false, 10, 30
          1, 0, 500, false, 900, 200
          0, 0, 500, false, 10, 0
          1, 1, 500, false, 10, 0
          1, 0, 950, false, 10, 0
          1, 0, 500, true, 10, 0
          """)
  void onlyTheOldStringsOfAMovingShardGiveWayToLoads(
      int openLoads, int shard, long code, boolean holderFails, long work, long rest) {
    ManualClock clock = new ManualClock();
    Throttle throttle = new Throttle(clock, _ -> holderFails);
    DictionarySpec spec = new DictionarySpec(1, "users", 1, 2, 1, 64, 1);
    Layout layout = new Layout(spec, 1, new int[] {0, 0}, List.of(new Layout.Move(0, 0, 1)));
    throttle.note(List.of(new Progress(1, new Head(9, 1000, 0), 1, new long[openLoads], false)));

    throttle.rest(layout, shard, code, -Duration.ofMillis(work).toNanos());

    assertThat(clock.slept).hasMillis(rest);
  }
}
