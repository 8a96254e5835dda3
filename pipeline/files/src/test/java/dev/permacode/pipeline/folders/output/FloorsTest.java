package dev.permacode.pipeline.folders.output;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.pipeline.folders.manifest.OutputFolder;
import dev.permacode.pipeline.folders.manifest.Revision;
import dev.permacode.store.LocalFile;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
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
    assertThat(lake.alone(LoadLine.of("z" + hour.substring(1) + " --from late --revision 2")))
        .contains("other inputs");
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
  @CsvSource({"eu/a us/b, 2", "b --out out/us, 1", "b --out out/us, 7"})
  void aForgottenHourTakesNoRunUntilItIsReopened(String before, int revision) throws IOException {
    String hour = "a --out out/eu --overwrite --revision ";
    load(before);
    load(hour + revision);
    deleteAndForget("out/eu");
    refuse("eu/a us/b --revision 2 --overwrite", "forgotten", "--reopen 3");
    assertThat(lake.alone(LoadLine.of(hour + revision)))
        .contains("forget /lake/out/eu --reopen " + (revision + 1));
    assertHolds("us/b");
    assertThat(forgetting.reopen(lake.at("out"), revision + 1)).isOne();
    assertThat(forgetting.reopen(lake.at("out"), revision + 1)).isZero();
    assertUnreadable("out", "out/eu");
    load("a --out out/eu --revision " + (revision + 1));
    refuse(hour + revision, "at revision " + (revision + 1));
    assertHolds("eu/a us/b");
  }

  @Test
  void anEmptiedHourIsForgottenAndAPatternOrAnEmptyTableIsNot(@TempDir Path folder)
      throws IOException {
    lake = new Lake(new LocalFile(folder.toRealPath()), 0);
    load("a --out out/hour=8");
    Files.createDirectory(folder.resolve("out/hour=7"));
    assertThat(forgetting.deleted(lake.at("out/hour=7"))).isOne();
    refuse("a --out out/hour=7", "forgotten");

    Files.createDirectory(folder.resolve("table"));
    load("a --out days/day=0/hour=23");
    Files.createDirectory(folder.resolve("days/day=1"));
    assertForgetsNothing("out/hour=[12]", "pattern");
    for (String path : List.of("table", "days/day=1")) {
      assertThat(forgetting.deleted(lake.at(path))).isOne();
      assertThat(lake.alone(LoadLine.of("a --out " + path + "/hour=0"))).contains("forgotten");
    }
  }

  @Test
  void theAdviceForAnEmptiedDayLeadsToItsBeingForgotten(@TempDir Path folder) throws IOException {
    lake = new Lake(new LocalFile(folder.toRealPath()), 0);
    load("a --out out/day=2/hour=7");
    Files.createDirectory(folder.resolve("out/day=1"));
    assertForgetsNothing("out/day=1/hour=7", "the folder above");

    assertThat(forgetting.deleted(lake.at("out/day=1"))).isOne();
    assertThat(lake.alone(LoadLine.of("a --out out/day=1/hour=8"))).contains("forgotten");
  }

  @ParameterizedTest
  @CsvSource({"a, false", "a, true", "h0/a, false"})
  void aDeletedHourWhoseRetryHasBegunIsNotTakenForForgotten(String file, boolean givesItUp)
      throws IOException {
    load("b --out out/us");
    load(file + " --out out/eu");
    delete("out/eu/");
    failAtCommit(file + " --out out/eu");
    if (givesItUp) {
      forgetNotes();
    }
    assertForgetsNothing("out/eu", "remove the folder");
    deleteAndForget("out/eu");
    assertThat(lake.alone(LoadLine.of("a --out out/eu"))).contains("forgotten");
  }

  private void assertForgetsNothing(String path, String advice) {
    assertThatThrownBy(() -> forgetting.all(List.of(lake.at(path)), null))
        .hasMessageContainingAll("Nothing was forgotten", advice);
  }

  @Test
  void aBackfillInPartsLeavesAnHourWholeThoughAPartHasNoFileForIt() {
    atEveryStep(
        seed -> {
          load("a --out out/eu --parts 2");
          load("eu/a us/b --parts 2 --from backfill");
          assertHolds("eu/a us/b");
          assertThat(lake.read("out/eu")).hasSize(1);
          return seed < 20;
        });
  }

  @Test
  void aNewIdThatFailsBeforeItMeetsTheFloorIsMissedAndAStragglerIsNot() throws IOException {
    load("a --id early --append");
    load("b --revision 2 --overwrite");
    stallAfter("a --id early --append", "create .*/open/.*_-2_.*").actor.kill();
    assertHolds("b");
    stallAfter("c --id late --append", "create .*/open/.*_-2_.*").actor.kill();
    load("b --revision 2");
    assertUnreadable("out", "load late at revision 2");
    load("c --id late --append --revision 2");
    assertHolds("b c");
  }

  @Test
  void anIdIsForgottenThoughItsManifestWentWithItsFiles() throws Exception {
    load("a --id g --append --revision 4");
    List.of("out/a.", "out/_permacode-").forEach(this::delete);
    load("b --id h --append");
    assertThat(forgetting.id(lake.at("out"), "g")).isOne();
    load("c --id i --append --revision 3");
    load("d --id j --append");
    List.of("out/c.", "out/_permacode-" + new Revision("i", 1).idDigest()).forEach(this::delete);
    var _ = forgetting.id(lake.at("out"), "i");
    refuse("a --id g --append --revision 4", "at revision 5");
    refuse("c --id i --append --revision 3", "at revision 4");
    assertHolds("b d");
  }

  @Test
  void soIsItWhenOnlyItsFolderIsNamed() throws IOException {
    load("a --id g --append");
    load("b --id h --append");
    load("c --id i --append");
    load("d --id i --append --revision 2");
    List.of("out/a.", "out/_permacode-" + new Revision("g", 1).idDigest()).forEach(this::delete);
    assertThat(forgetting.deleted(lake.at("out"))).isOne();
    assertThat(forgetting.deleted(lake.at("out"))).isZero();
    refuse("a --id g --append", "forgotten");
    load("e --id j --append");
    assertHolds("b d e");
  }

  @Test
  void aRestatedDayDoesNotEmptyAnHourThatHasOnlyBegun() throws IOException {
    load("us/a");
    Lake.Run hour = stallAfter("b --out out/eu", "create .*/open/.*_-2_.*");
    assertThat(lake.alone(LoadLine.of("us/a --revision 2")))
        .contains("out/eu is kept", "--overwrite");
    load("us/a --revision 2 --overwrite");
    assertThat(finish(hour)).contains("Readers will wait");
    assertUnreadable("out", "out/eu");
    load("b --out out/eu --revision 2");
    assertHolds("eu/b us/a");
  }

  @Test
  void aPartitionThatAnEarlierReleaseForgotIsClosedByForgettingItAgain() throws IOException {
    load("eu/a us/b");
    deleteAndForget("out/eu");
    store.objects.replaceAll(
        (_, text) -> new String(text, UTF_8).replace(",\"forgotten\":true", "").getBytes(UTF_8));
    assertThat(forgetting.deleted(lake.at("out"))).isOne();
    assertThat(lake.alone(LoadLine.of("a --out out/eu --revision 3"))).contains("--reopen");
    assertThat(forgetting.reopen(lake.at("out"), 4)).isOne();
    assertThat(forgetting.deleted(lake.at("out"))).isZero();
  }

  @Test
  void anIdWhoseLogEntryHasExpiredTooIsNotTakenForForgotten() {
    load("a --id g --append");
    Map<String, byte[]> records = Map.copyOf(store.objects);
    load("b --id h --append");
    store.objects.keySet().removeAll(records.keySet());
    assertThatThrownBy(() -> forgetting.all(List.of(lake.at("out")), "g"))
        .hasMessageContainingAll("Nothing was forgotten", "start of its log");
  }

  @Test
  void anHourThatKeptItsLogIsReopenedOnlyAboveItsRevision() throws IOException {
    load("a --out out/eu --revision 7");
    List.of("out/eu/a.", "out/eu/_permacode-").forEach(this::delete);
    assertThat(forgetting.deleted(lake.at("out/eu"))).isOne();
    assertThat(lake.alone(LoadLine.of("a --out out/eu --revision 7 --overwrite")))
        .contains("--reopen 8");
    assertThatThrownBy(() -> forgetting.reopen(lake.at("out/eu"), 7))
        .hasMessageContaining("--reopen 8");
    assertThat(forgetting.reopen(lake.at("out/eu"), 8)).isOne();
    load("a --out out/eu --revision 8");
  }

  @Test
  void aRestatementThatIsUnderWayDoesNotOpenAForgottenHour() {
    String restatement = "c --out out/eu --revision 2 --overwrite";
    atEveryStep(
        requests -> {
          load("eu/a us/b");
          Lake.Run run = lake.start(LoadLine.of(restatement), 0);
          boolean lives = run.actor.step(requests);
          deleteAndForget("out/eu");
          var _ = finish(run);
          assertThat(lake.alone(LoadLine.of(restatement))).contains("--reopen");
          assertHolds("us/b");
          return lives;
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"a --out out/eu/h0 --revision 2", "a --out out/eu --append --id h0"})
  void aForgottenDaysStragglerStopsNoReaderOfTheTable(String hour) throws IOException {
    load(hour);
    load("b --out out/us");
    deleteAndForget("out/eu");
    stallAfter(hour, "create .*/open/.*").actor.kill();
    assertHolds("us/b");
    assertThat(lake.alone(LoadLine.of(hour))).contains("forgotten").doesNotContain("will wait");
    assertHolds("us/b");
    OutputFolder folder = new OutputFolder(lake.at(LoadLine.of(hour).out()));
    assertThat(forgetting.run(folder.fileOf(folder.notes().getFirst()))).isTrue();
    assertThat(lake.alone(LoadLine.of(hour))).contains("forgotten");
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
    assertThat(forgetting.reopen(lake.at("out"), 3)).isOne();
    load("c --id i --append --revision 3");
    load("d --id j --append --revision 3");
    refuse("a --id g --append --revision 2", "at revision 3", "a new --id");
    assertHolds("c d");
  }

  @Test
  void soDoesOneThatLostItsLogTooOnceItIsReopened() throws IOException {
    String old = "a --out out/eu --id g --append --revision 2";
    load(old);
    load("b --out out/us");
    deleteAndForget("out/eu");
    assertThat(lake.alone(LoadLine.of("c --out out/eu --id h --append"))).contains("--reopen");
    assertUnreadable("out/eu", "load h");
    assertThat(forgetting.reopen(lake.at("out/eu"), 3)).isOne();
    load("d --out out/eu --id i --append --revision 3");
    assertUnreadable("out", "load h");
    load("c --out out/eu --id h --append --revision 3");
    assertHolds("eu/c eu/d us/b");
    assertThat(lake.alone(LoadLine.of(old))).contains("at revision 3");
  }

  @Test
  void aDayIsReopenedWholeAndAboveItsKnownRevisions() throws IOException {
    load("eu/h0/a --revision 4");
    deleteAndForget("out/eu");
    assertThatThrownBy(() -> forgetting.reopen(lake.at("out/eu/h0"), 5))
        .hasMessageContaining("a part of /lake/out/eu.");
    assertThatThrownBy(() -> forgetting.reopen(lake.at("out/eu"), 4))
        .hasMessageContaining("--reopen 5");
    assertThat(forgetting.reopen(lake.at("out/eu"), 5)).isEqualTo(2);
    load("eu/h0/a --revision 5");
    load("a b --out out/eu/h0 --revision 5");
    assertHolds("eu/h0/a eu/h0/b");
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
    assertThat(lake.alone(LoadLine.of("b --id h --append"))).contains("--reopen 2");
    assertThat(forgetting.reopen(lake.at("out"), 2)).isOne();
    assertUnreadable("out", "failed");
    load("b --id h --append --revision 2");
    assertHolds("b");
  }
}
