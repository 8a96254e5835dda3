package dev.permacode.pipeline.output;

import static dev.permacode.testkit.KnownIssue.expectFailure;
import static org.assertj.core.api.Assertions.assertThatCode;

import org.junit.jupiter.api.Test;

/** Slips that leave the same requests and files as good uses, which their journal pages show. */
final class OpenIssuesTest extends OneLake {
  private static final String NO_TRACE = "hour-leaves-no-trace";

  @Test
  void aDeletedHourThatWasItsOwnOutputIsMissed() throws Exception {
    load("a --out out/eu");
    load("b --out out/us");
    delete("out/eu/");
    expectFailure(NO_TRACE, () -> assertUnreadable("out", "eu"));
  }

  @Test
  void aReplayThatIsKilledAtOnceStopsNoReader() throws Exception {
    load("a");
    stallAfter("a", "create .*/open/.*").actor.kill();
    expectFailure(
        NO_TRACE, () -> assertThatCode(() -> lake.read("out")).doesNotThrowAnyException());
  }
}
