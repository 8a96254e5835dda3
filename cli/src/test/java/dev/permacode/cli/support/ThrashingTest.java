package dev.permacode.cli.support;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ThrashingTest {
  private final Thrashing thrashing = new Thrashing();
  private long now;
  private long collected;

  private boolean isHopelessAfter(int looks, long millisEach, long collectingEach) {
    boolean hopeless = false;
    for (int look = 0; look < looks; look++) {
      now += millisEach;
      collected += collectingEach;
      hopeless |= thrashing.isHopeless(now, collected);
    }
    return hopeless;
  }

  /** A command that never gets on. */
  static final class Collecting {
    public static void main(String[] args) {
      new Exit().after(Collecting::forEver);
    }

    private static int forEver() {
      List<String> live = IntStream.range(0, 500_000).mapToObj(Integer::toString).toList();
      while (!Thread.interrupted()) {
        System.gc();
      }
      return live.size();
    }
  }

  @Test
  void aCommandThatOnlyCollectsEndsWithTheReason() throws Exception {
    Process command =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin/java").toString(),
                "-XX:+UseSerialGC",
                "-cp",
                System.getProperty("java.class.path"),
                Collecting.class.getName())
            .start();
    try {
      assertThat(command.waitFor(Duration.ofMinutes(10))).isTrue();
      assertThat(command.errorReader().readAllAsString()).contains("Out of memory");
      assertThat(command.exitValue()).isEqualTo(Exit.FAILED);
    } finally {
      command.destroyForcibly();
    }
  }

  @Test
  void onlyAnUnbrokenRunOfCollectionsIsHopeless() {
    assertThat(isHopelessAfter(100, 2000, 1700)).isFalse();
    assertThat(isHopelessAfter(19, 2000, 1900)).isFalse();
    assertThat(isHopelessAfter(1, 2000, 100)).isFalse();
    assertThat(isHopelessAfter(19, 2000, 1900)).isFalse();
    assertThat(isHopelessAfter(1, 2000, 1900)).isTrue();
  }

  @Test
  void aLongPauseInOneCollectionIsNot() {
    assertThat(isHopelessAfter(1, 3_600_000, 3_600_000)).isFalse();
  }
}
