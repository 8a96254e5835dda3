package dev.permacode.pipeline.output;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.pipeline.manifest.OutputFolder;
import dev.permacode.store.LocalFile;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A floor covers every id and every folder below. What concerns one id is never a floor. */
final class FloorsTest extends OneLake {
  @ParameterizedTest
  @ValueSource(strings = {"b --out out/eu", "b --id late --append"})
  void aNewHourOfARestatedDayNeedsItsRevisionAndIsMissedUntilThen(String hour) throws IOException {
    load("a --revision 2");
    refuseAndMiss(hour, "--revision 2");
    load(hour + " --revision 2");
    assertThat(lake.read("out")).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"b --out out/eu", "b --id early --append"})
  void aStragglerIsNotMissed(String hour) throws IOException {
    load(hour);
    load("a --revision 2 --overwrite");
    refuse(hour, "at revision 2");
    assertHolds("a");
  }

  @Test
  void anHourThatRunsAtAnyMomentOfARestatementIsReplacedOrRefused() {
    atEveryStep(
        requests -> {
          Lake.Run day = lake.start(LoadLine.of("a --revision 2 --overwrite"), 0);
          boolean lives = day.actor.step(requests);
          day.actor.pause();
          var _ = lake.alone(LoadLine.of("b --out out/eu"));
          assertThat(finish(day)).isEmpty();
          assertThat(lake.plainFiles()).hasSize(1);
          return lives;
        });
  }

  @Test
  void aPassingDenialHidesNoFloor() {
    load("a --revision 2");
    lake.actors.fault =
        (_, target, _) -> {
          if (target.toString().equals("/lake/out/_permacode")) {
            lake.actors.fault = (_, _, _) -> {};
            throw new AccessDeniedException(target.toString());
          }
        };
    refuseAndMiss("b --out out/eu", "--revision 2");
  }

  @Test
  void theFloorOfBitmapsCoversNothingBelow() {
    load("a --command bitmap --overwrite");
    load("a --command bitmap --overwrite");
    load("b --out out/eu");
  }

  @Test
  void aBackfillLeavesAnHourThatHasOnlyBegun() throws IOException {
    Lake.Run hour = stallAfter("b --out out/us", "draft .*");
    load("eu/a --id backfill");
    assertThat(finish(hour)).isEmpty();
    assertHolds("eu/a us/b");
  }

  @Test
  void aRestatementDoesNotLeaveAnHourBehindALink(@TempDir Path folder) throws IOException {
    lake = new Lake(new LocalFile(folder.toRealPath()), 0);
    load("a --out cold");
    Files.createSymbolicLink(
        Files.createDirectory(folder.resolve("out")).resolve("eu"), Path.of("../cold"));
    refuse("b --revision 2 --overwrite", "out/eu is behind a link");
    load("c --revision 2 --out out/eu");
    load("b --revision 2");
    assertHolds("b eu/c");
  }

  @Test
  void anIdsRevisionReachesAPartitionThatItsRerunPassedOver() throws IOException {
    load("eu/a us/b --id h --append");
    load("c --id h --append --revision 2 --out out/eu");
    load("us/b --id h --append");
    load("us/b --id h --append --revision 3 --overwrite");
    assertHolds("us/b");
  }

  @Test
  void aFailedRunIsMadeGoodWithoutThePartitionThatWasRestatedSince() throws IOException {
    failAtCommit("eu/a us/b");
    load("c --revision 2 --out out/eu");
    load("us/b");
    assertHolds("eu/c us/b");
  }

  @Test
  void forgettingAPartitionsOnlyFileLeavesItOpenToOtherIds() throws IOException {
    load("eu/a --id g --append");
    delete("out/eu/a.txt");
    assertThat(forgetting.deleted(lake.at("out"))).isOne();
    refuse("eu/a --id g --append", "forgotten");
    load("eu/b --id h --append");
    assertHolds("eu/b");
  }

  @ParameterizedTest
  @CsvSource({
    "eu/a us/b, 2, out/eu/",
    "b --out out/us, 1, out/eu/",
    "b --out out/us, 7, out/eu/",
    "b --out out/us, 1, out/eu/a. out/eu/_permacode-"
  })
  void aForgottenHourComesBackOnlyWithOverwrite(String before, int revision, String deleted)
      throws IOException {
    String hour = "a --out out/eu --revision ";
    load(before);
    load(hour + revision);
    List.of(deleted.split(" ")).forEach(this::delete);
    assertThat(forgetting.deleted(lake.at("out/eu"))).isOne();
    refuse(hour + revision, "forgotten", "--overwrite");
    assertHolds("us/b");
    load(hour + "8 --overwrite");
    load(hour + "9");
    assertHolds("eu/a us/b");
  }

  @Test
  void aRestatedDaysRerunDoesNotBringBackAnHourThatWasItsOwnOutput() throws IOException {
    load("us/b --revision 2");
    load("a --out out/eu --revision 2");
    deleteAndForget("out/eu");
    refuse("eu/a us/b --revision 2", "forgotten", "--revision 3");
    assertHolds("us/b");
  }

  @Test
  void forgettingAStragglersNoteDoesNotLetItIn() throws IOException {
    String hour = "a --out out/eu/h0 --revision 2";
    load(hour);
    load("b --out out/us");
    deleteAndForget("out/eu");
    refuseAndMiss(hour, "forgotten");
    OutputFolder folder = new OutputFolder(lake.at("out/eu/h0"));
    assertThat(forgetting.run(folder.fileOf(folder.notes().getFirst()))).isTrue();
    refuse(hour, "forgotten");
    assertHolds("us/b");
  }

  @Test
  void forgettingAPartlyBackfilledDayCoversItsOtherHours() throws IOException {
    load("eu/h0/a us/b");
    load("c --out out/eu/h1");
    deleteAndForget("out/eu");
    assertThat(forgetting.deleted(lake.at("out/eu"))).isZero();
    assertThat(lake.alone(LoadLine.of("c --out out/eu/h1"))).contains("forgotten");
    assertThat(lake.at("out/eu/h1/c.txt").status()).isNull();
  }

  @Test
  void anEmptiedFolderThatIsFilledAgainTakesNewIdsAndNoOldOnes() throws IOException {
    load("a --id g --append --revision 2");
    load("b --id h --append");
    List.of("out/a.", "out/b.", "out/_permacode-").forEach(this::delete);
    assertThat(forgetting.deleted(lake.at("out"))).isOne();
    load("c --id i --append --revision 3 --overwrite");
    load("d --id j --append --revision 3");
    refuse("a --id g --append --revision 2", "at revision 3", "a new --id");
    assertHolds("c d");
  }

  @Test
  void aFolderThatLostItsLogTooCannotTellANewIdFromAnOldOne() throws IOException {
    String old = "a --out out/eu --id g --append --revision 2";
    load(old);
    load("b --out out/us");
    deleteAndForget("out/eu");
    load("c --out out/eu --id h --append --revision 2 --overwrite");
    load("d --out out/eu --id i --append --revision 2 --overwrite");
    refuseAndMiss(old, "forgotten", "--overwrite");
  }

  @Test
  void anHourThatItsDayHasFilledAgainTakesLateFilesAtThatRevision() throws IOException {
    load("eu/a");
    deleteAndForget("out/eu");
    load("eu/a --revision 2");
    load("a b --out out/eu --revision 2");
    refuse("c --out out/eu --revision 3", "forgotten");
    assertHolds("eu/a eu/b");
  }

  private void deleteAndForget(String folder) throws IOException {
    delete(folder + "/");
    assertThat(forgetting.deleted(lake.at(folder))).isOne();
  }

  @Test
  void aNameBelongsToOneIdAtEveryRevision() throws IOException {
    load("a --id g --append");
    refuse("a --id h --append --revision 2", "a.txt belongs to load g");
    assertHolds("a");
    refuseAndMiss("a=y --id h --append --revision 2", "--id g");
  }

  @Test
  void aNewHourOfAForgottenFolderIsMissed() throws IOException {
    load("a --id g --append");
    delete("out/a.txt");
    delete("out/_permacode-");
    assertThat(forgetting.deleted(lake.at("out"))).isOne();
    refuseAndMiss("b --id h --append", "--revision 2 and --overwrite");
    load("b --id h --append --revision 2 --overwrite");
    assertHolds("b");
  }
}
