package dev.permacode.pipeline.folders.output;

import static org.assertj.core.api.Assertions.assertThatCode;

import org.junit.jupiter.api.Test;

/**
 * Slips that leave the same requests and files as good uses, so the manual states them as limits.
 */
final class TracelessHoursTest extends OneLake {
  @Test
  void aDeletedHourThatWasItsOwnOutputGoesUnnoticed() throws Exception {
    load("a --out out/eu");
    load("b --out out/us");
    delete("out/eu/");
    assertThatCode(() -> lake.read("out")).doesNotThrowAnyException();
  }

  @Test
  void aReplayThatIsKilledAtOnceStopsReadersUntilItIsRunAgain() throws Exception {
    load("a");
    stallAfter("a", "create .*/open/.*").actor.kill();
    assertUnreadable("out", "load");

    load("a");
    assertThatCode(() -> lake.read("out")).doesNotThrowAnyException();
  }
}
