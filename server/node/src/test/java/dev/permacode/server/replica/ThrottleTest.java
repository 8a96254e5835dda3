package dev.permacode.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Progress;
import dev.permacode.testkit.InlineScheduler;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ThrottleTest {
  private static final DictionarySpec SPEC = new DictionarySpec(1, "users", 1, 2, 1, 64, 1);
  private static final long OLD_CODE = 500;
  private static final long MANY = 10_000_000;

  private Duration now = Duration.ZERO;
  private boolean lacksAMajority;
  private final Throttle throttle = new Throttle(new Clock(), () -> lacksAMajority);

  private final class Clock extends InlineScheduler {
    @Override
    public long nanoTime() {
      return now.toNanos();
    }

    @Override
    public void sleep(Duration duration) {
      now = now.plus(duration);
    }
  }

  private void open(int loads) {
    throttle.note(List.of(new Progress(1, new Head(9, 1000, 0), 1, new long[loads], false)));
  }

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          # open loads, code, a majority is lacking, seconds of rest
          1, 500, false, 10
          0, 500, false, 0
          1, 950, false, 0
          1, 500, true, 0
          """)
  void onlyOldStringsThatNoCommitNeedsGiveWay(int loads, long code, boolean lacking, long rest) {
    open(loads);
    lacksAMajority = lacking;
    throttle.giveWay(SPEC, code, MANY);
    assertThat(now).hasSeconds(rest);
  }

  @Test
  void aLoadCountsBeforeAnyPulseTellsOfIt() {
    open(0);
    throttle.noteRequestOfALoad();
    throttle.giveWay(SPEC, OLD_CODE, MANY);
    assertThat(now).hasMillis(500);
  }

  @Test
  void aHolderThatHasMissedLittleDoesNotRest() {
    open(1);
    throttle.giveWay(SPEC, OLD_CODE, 300_000);
    assertThat(now).isZero();
  }

  @Test
  void nothingRestsWhileAProofIsAwaited() {
    open(1);
    throttle.hurry(() -> throttle.giveWay(SPEC, OLD_CODE, MANY));
    assertThat(now).isZero();
  }

  @Test
  void endlessLoadsLeaveAQuarterOfTheTime() {
    open(1);
    for (int block = 0; block < 10_000; block++) {
      throttle.giveWay(SPEC, OLD_CODE, MANY);
      now = now.plusMillis(10);
    }
    assertThat(now.toSeconds()).isBetween(400L, 450L);
  }
}
