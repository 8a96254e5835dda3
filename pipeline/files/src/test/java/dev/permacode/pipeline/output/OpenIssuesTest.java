package dev.permacode.pipeline.output;

import static dev.permacode.testkit.KnownIssue.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.pipeline.input.Inputs;
import dev.permacode.pipeline.input.Selection;
import dev.permacode.store.Audience;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Slips that leave the same requests and files as good uses, which their journal pages show. */
final class OpenIssuesTest extends OneLake {
  private static final String NO_TRACE = "hour-leaves-no-trace";

  private static final String GLOB = "shells-glob-cannot-be-known";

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

  @Test
  void aGlobWithOneMatchMissesARestatedHourBesideIt() throws Exception {
    load("7-ads --id 7 --append");
    load("8-ads --id 8 --append --revision 2");
    expectFailure(
        GLOB, () -> assertThatThrownBy(() -> read("out/7-ads.txt")).hasMessageContaining("8-ads"));
  }

  @Test
  void aShellsGlobMissesAnHourThatIsAllInStaging() throws Exception {
    for (String file : List.of("t/hour=6/a.txt", "t/hour=7/_temporary/0/a.txt")) {
      assertThat(lake.at(file).create(Audience.EVERYONE, new byte[1])).isTrue();
    }
    expectFailure(
        GLOB,
        () -> assertThatThrownBy(() -> read("t/hour=6/a.txt")).hasMessageContaining("hour=7"));
  }

  @Test
  void aGlobWithOneMatchMissesAFailedDayWhoseNameIsAWord() throws Exception {
    load("a --out out/mon");
    failAtCommit("b --out out/tue");
    expectFailure(
        GLOB, () -> assertThatThrownBy(() -> read("out/mon/a.txt")).hasMessageContaining("tue"));
  }

  private void read(String file) throws IOException {
    assertThat(Inputs.ofCodes(Selection.of(lake.at(file))).files()).hasSize(1);
  }
}
