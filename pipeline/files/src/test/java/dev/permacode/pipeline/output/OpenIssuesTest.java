package dev.permacode.pipeline.output;

import static dev.permacode.testkit.KnownIssue.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.env.SystemScheduler;
import dev.permacode.pipeline.input.Inputs;
import dev.permacode.pipeline.input.Selection;
import dev.permacode.store.Audience;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Slips that leave the same requests and files as good uses, which their journal pages show. */
final class OpenIssuesTest extends OneLake {
  private static final String NO_TRACE = "hour-leaves-no-trace";
  private static final String REFUSED = "sound-retries-that-are-refused";
  private static final String GLOB = "shells-glob-cannot-be-known";

  @Test
  void aDeletedHourThatWasItsOwnOutputIsMissed() throws Exception {
    load("a --out out/eu");
    load("b --out out/us");
    delete("out/eu/");
    expectFailure(NO_TRACE, () -> assertUnreadable("out", "eu"));
  }

  @Test
  void aDeletedDayIsForgottenThoughALateHourHasComeFirst() throws Exception {
    load("b --out out/us");
    load("a --out out/eu/h0");
    delete("out/eu/");
    load("c --out out/eu/h1");
    var _ = forgetting.deleted(lake.at("out/eu"));
    String retry = lake.alone(LoadLine.of("a --out out/eu/h0"));
    expectFailure(NO_TRACE, () -> assertThat(retry).contains("forgotten"));
  }

  @Test
  void aReplayThatIsKilledAtOnceStopsNoReader() throws Exception {
    load("a");
    stallAfter("a", "create .*/open/.*").actor.kill();
    expectFailure(
        NO_TRACE, () -> assertThatCode(() -> lake.read("out")).doesNotThrowAnyException());
  }

  @Test
  void aRetryNeedsAFileThatWasOnlyHalfCopied() throws Exception {
    LoadLine line = LoadLine.of("a b");
    try (FolderOutlet outlet =
        FolderOutlet.begin(lake.at("out"), line.request(0), List.of(), new SystemScheduler())) {
      Inputs inputs = line.inputs(0);
      outlet.checkApart(inputs);
      outlet.failedWith(inputs.files().getLast().source().invalid("it is cut short."));
    }
    String retry = lake.alone(LoadLine.of("a"));
    expectFailure("retry-passes-with-fewer-files", () -> assertThat(retry).isNotEmpty());
  }

  @Test
  void theNextHoursFilesInTheSamePathsAreNoRetry() throws Exception {
    stallAfter("a b", "names .*/log").actor.kill();
    String next = lake.alone(LoadLine.of("y z"));
    expectFailure("retry-passes-with-fewer-files", () -> assertThat(next).isNotEmpty());
  }

  @Test
  void aRunThatFailedBeforeItsCommitIsMadeGoodWithoutARestatedPartition() throws Exception {
    stallAfter("eu/a us/b", "create .*/us/_permacode/open/.*").actor.kill();
    load("c --revision 2 --out out/eu");
    String retry = lake.alone(LoadLine.of("us/b"));
    expectFailure(REFUSED, () -> assertThat(retry).isEmpty());
  }

  @Test
  void partsThatFailedAtTheirCommitMayBeRetriedInAnotherNumber() throws Exception {
    failAtCommit("a b c d --id h --parts 4");
    String retry = lake.alone(LoadLine.of("a b c d --id h --parts 2"));
    expectFailure(REFUSED, () -> assertThat(retry).isEmpty());
  }

  @Test
  void aPartitionsReaderWaitsForARunThatCommitsBesideOneOfNewNames() throws Exception {
    Lake.Run first = stallAfter("eu/a", "create .*/out/_permacode/open/.*_0_0_\\w{16}_2_.*");
    Lake.Run second = stallAfter("eu/z", "draft .*");
    stallAfter(first.actor, "draft .*");
    first.actor.kill();
    assertThat(finish(second)).isEmpty();
    assertUnreadable("out", "has not finished");
    expectFailure("retry-passes-with-fewer-files", () -> assertUnreadable("out/eu", "load"));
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

  @Test
  void aStalledDeletionInAnObjectStoreTakesNoNewerBitmap() throws Exception {
    String bitmap = " --command bitmap --overwrite";
    load("a b" + bitmap);
    Lake.Run stalled = stallAfter("a" + bitmap, "create .*/log/_2");
    load("a b" + bitmap);
    var _ = finish(stalled);
    expectFailure(
        "stalled-deletion-and-two-mounts", () -> assertThat(lake.plainFiles()).hasSize(2));
  }

  /** A mount keeps its listings, so each sees only its own writes until both have ended. */
  @Test
  void ofLoadsOfOneNameOnTwoMountsOneIsRefused() throws Exception {
    load("a --id one --append");
    ObjectStore otherMount = new ObjectStore();
    String second = new Lake(otherMount.at("/lake"), 1).alone(LoadLine.of("a=y --id two --append"));
    store.objects.putAll(otherMount.objects);
    assertUnreadable("out", "two manifests");
    expectFailure("stalled-deletion-and-two-mounts", () -> assertThat(second).isNotEmpty());
  }
}
