package dev.permacode.pipeline.folders.output;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.pipeline.dataset.Inputs;
import dev.permacode.pipeline.folders.manifest.Note;
import dev.permacode.store.Audience;
import dev.permacode.store.LocalFile;
import dev.permacode.store.Location;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Only a run that does an unfinished run's work ends its notes, and that run ends them all. */
final class NotesTest extends OneLake {
  @Test
  void anOlderRunLeavesTheNotesOfANewerOneThatFailed() throws IOException {
    load("eu/a us/b");
    Lake.Run older = stallAfter("eu/a us/b", "create .*/open/.*");
    failAtCommit("eu/a us/b us/c");
    assertThat(finish(older)).isEmpty();
    assertUnreadable("out/us", "failed");
    load("eu/a us/b us/c");
    assertHolds("eu/a us/b us/c");
  }

  @Test
  void theLateNotesOfARunThatWasMadeGoodStopNoReader() {
    atEveryStep(
        requests -> {
          lake.outageRate = 1;
          Lake.Run failing = lake.start(LoadLine.of("a eu/b"), 0);
          boolean lives = failing.actor.step(requests);
          failing.actor.kill();
          lake.outageRate = 0;
          load("a eu/b");
          lake.repeatNotesOf(failing);
          assertHolds("a eu/b");
          return lives;
        });
  }

  @Test
  void norDoesOneWhoseWriteTimedOutAndLandsAfterTheRetry() throws IOException {
    List<Location> late = new ArrayList<>();
    lake.actors.fault =
        (method, target, _) -> {
          Note note = Note.parse(target.name());
          if (late.isEmpty() && method.equals("create") && note != null && note.serial() == 1) {
            late.add(target);
            throw new IOException("It timed out.");
          }
        };
    assertThat(lake.alone(LoadLine.of("a b"))).contains("timed out");
    assertUnreadable("out", "failed");
    load("a b");
    assertThat(late.getFirst().create(Audience.EVERYONE, new byte[0])).isTrue();
    assertHolds("a b");
  }

  @Test
  void aRunThatWasEndedAndLivesOnIsWaitedForAgain() throws IOException {
    Lake.Run slow = stallAfter("a b c", "create .*/open/.*");
    load("a b");
    stallAfter(slow.actor, "create .*/open/.*");
    lake.repeatNotesOf(slow);
    assertUnreadable("out", "has not finished");
    assertThat(finish(slow)).isEmpty();
    assertHolds("a b c");
  }

  @ParameterizedTest
  @ValueSource(strings = {"y z", "a z", "y z --command encode"})
  void otherFilesDoNotStandInForARunThatCameToCommit(String other) throws IOException {
    failAtCommit("a b");
    assertThat(lake.alone(LoadLine.of(other))).contains("b.txt", "permacode forget");
    assertUnreadable("out", "failed");
    load("a b late");
    assertThat(lake.read("out")).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a b c", "a b --command encode", "y --revision 2"})
  void aRerunNeedsAllThatWasListedOrTheNextRevision(String rerun) throws IOException {
    stallAfter("a b", "names .*/log").actor.kill();
    for (String fewer :
        List.of("a", "z", "a z", "y z", "a b --from late", "y z --command encode")) {
      assertThat(lake.alone(LoadLine.of(fewer)))
          .contains("other inputs", "--revision 2", "permacode forget");
    }
    load(rerun);
    assertHolds(rerun);
  }

  @Test
  void leavingOutTheInputThatARunFailedOnTakesTheNextRevision() throws IOException {
    try (FolderOutlet outlet = begin("a b c")) {
      Inputs inputs = LoadLine.of("a b c").inputs(0);
      outlet.checkApart(inputs);
      outlet.failedWith(inputs.files().getLast().source().invalid("it is damaged."));
    }
    assertThat(lake.alone(LoadLine.of("a b"))).contains("lacks 1 of its 3", "--revision 2");
    assertUnreadable("out", "failed");
    load("a b --revision 2");
    assertHolds("a b");
  }

  @ParameterizedTest
  @ValueSource(strings = {"there", "there absent", "absent gone"})
  void aRunThatFailsWhileItListsIsHeldToItsPaths(String paths) throws IOException {
    assertThat(lake.at("there/_temporary/a.txt").create(Audience.EVERYONE, new byte[1])).isTrue();
    try (FolderOutlet outlet = beginWith(paths)) {
      outlet.failedWith(PermacodeException.invalid("It can't be listed."));
    }
    assertThat(lake.alone(LoadLine.of("a"))).contains("other PATHs", "--revision 2");
    assertUnreadable("out", "failed");
  }

  @Test
  void beforeItHasListedThemARunIsKnownByItsPaths() throws IOException {
    stallAfter("a b", "list .*/out").actor.kill();
    assertThat(lake.alone(LoadLine.of("z --from late"))).contains("other PATHs");
    try (FolderOutlet outlet = beginWith("misspelt")) {
      outlet.failedWith(PermacodeException.invalid("There is no such file."));
    }
    load("a b");
    assertHolds("a b");
  }

  @Test
  void itIsSoFromItsFirstNoteOn() throws IOException {
    stallAfter("a b", "create .*/open/.*").actor.kill();
    assertThat(lake.alone(LoadLine.of("a --from fewer"))).contains("other PATHs");
    load("a b");
    assertHolds("a b");
  }

  @Test
  void theNextHoursFilesAreNoRetryThoughTheyHaveTheSameNames() throws IOException {
    failAtCommit("a b --from hour7");
    assertThat(lake.alone(LoadLine.of("a b --from hour8"))).contains("lacks 2 of its 2");
    load("a b=y --from hour7");
    assertHolds("a b=y");
  }

  private FolderOutlet beginWith(String paths) {
    List<Location> given = Stream.of(paths.split(" ")).map(lake::at).toList();
    OutputRequest request =
        OutputRequest.of("load").withPaths(given.stream().map(OutputRequest::digestOf).toList());
    return FolderOutlet.begin(lake.at("out"), request, given, new SystemScheduler());
  }

  private FolderOutlet begin(String line) {
    return FolderOutlet.begin(
        lake.at("out"), LoadLine.of(line).request(0), List.of(), new SystemScheduler());
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " eu/late"})
  void aKilledReplayStopsReadersOnlyIfItHadALateFile(String late) {
    atEveryStep(
        requests -> {
          load("a eu/b");
          Actors.Actor replay = stallAfter("a eu/b" + late, "create .*/open/.*_-2_.*").actor;
          boolean lives = replay.step(requests);
          replay.kill();
          if (late.isEmpty()) {
            assertHolds("a eu/b");
          } else if (lake.plainFiles().size() < 3) {
            assertUnreadable("out", "has not finished");
          }
          return lives;
        });
  }

  @Test
  void aPartsRetryEndsItsNotesInAnotherPartsPartition() {
    LoadLine line = LoadLine.of("eu/a us/b --id h --parts 2");
    atEveryStep(
        requests -> {
          Lake.Run first = stallAfter("eu/a us/b --id h --parts 2", "create .*/eu/.*/open/.*");
          Actors.Actor second = lake.start(line, 1).actor;
          boolean lives = second.stepThroughSleeps(requests);
          second.kill();
          boolean hasFinished = finish(first).isEmpty();
          assertThat(hasFinished ? finish(lake.start(line, 1)) : lake.alone(line)).isEmpty();
          assertHolds("eu/a us/b");
          return lives;
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aRevisionWithFewerPartsEndsTheNotesOfAll(int parts) throws IOException {
    for (Lake.Run part : lake.start(LoadLine.of("a b --id h --parts 3"))) {
      stallAfter(part.actor, "create .*/open/.*");
      part.actor.kill();
    }
    assertThat(lake.alone(LoadLine.of("a b --id h --parts " + parts))).contains("had 3 parts");
    load("a b --id h --revision 2 --parts " + parts);
    assertHolds("a b");
  }

  @ParameterizedTest
  @CsvSource({"4, 1", "4, 2", "4, 3", "2, 3", "1, 2"})
  void anotherNumberOfPartsTakesTheNextRevision(int before, int now) throws IOException {
    killOnceListed("a b c d --id h --parts " + before);
    assertThat(lake.alone(LoadLine.of("a b c d --id h --parts " + now)))
        .contains("had " + before + " part", "--revision 2");
    assertThat(lake.runs).noneMatch(run -> run.hasCommitted);
    assertUnreadable("out", "load h");
    load("a b c d --id h --revision 2 --parts " + now);
    assertHolds("a b c d");
  }

  @Test
  void soItDoesForPartsThatFailedAtTheirCommit() throws IOException {
    failAtCommit("a b c d --id h --parts 4");
    assertThat(lake.alone(LoadLine.of("a b c d --id h --parts 2")))
        .contains("had 4 parts", "--revision 2");
    load("a b c d --id h --parts 2 --revision 2");
    assertHolds("a b c d");
  }

  @Test
  void aRunThatHadNamedItsFilesIsMadeGoodWithoutARestatedPartition() throws IOException {
    String lastNoteOfItsSurvey = "create .*/out/_permacode/open/.*_\\w{16}_3_\\d_0_";
    Actors.Actor failed = stallAfter("eu/a us/b --command encode", lastNoteOfItsSurvey).actor;
    assertThat(failed.step(1)).isTrue();
    failed.kill();
    load("c --revision 2 --out out/eu --command encode");
    load("us/b --command encode");
    assertHolds("eu/c us/b");
  }

  @Test
  void oneThatHadOnlyListedThemThenTakesTheNextRevision() throws IOException {
    stallAfter("eu/a us/b", "create .*/us/_permacode/open/.*").actor.kill();
    load("c --revision 2 --out out/eu");
    assertThat(lake.alone(LoadLine.of("us/b"))).contains("other inputs", "--revision 2");
    load("eu/c us/b --revision 2");
    assertHolds("eu/c us/b");
  }

  @Test
  void theNotesOfAFinishedRunNeverCount() throws IOException {
    Lake.Run first = stallAfter("a eu/b", "draft .*");
    Map<String, byte[]> notes = new HashMap<>(store.objects);
    notes.keySet().removeIf(key -> !key.contains("/open/"));
    assertThat(finish(first)).isEmpty();
    load("a eu/b eu/c");
    store.objects.putAll(notes);
    assertHolds("a eu/b eu/c");
    assertThat(lake.read("out/eu")).hasSize(2);
  }

  private void killOnceListed(String line) {
    for (Lake.Run part : lake.start(LoadLine.of(line))) {
      stallAfter(part.actor, "create .*/open/.*_-2_.*");
      part.actor.kill();
    }
  }

  @Test
  void aRunOfOtherNamesIsRefusedBesideOneThatHasListedItsInputs() {
    Lake.Run first = stallAfter("eu/a", "create .*/out/_permacode/open/.*_0_0_\\w{16}_2_.*");
    assertThat(lake.alone(LoadLine.of("eu/z"))).contains("other inputs");
    stallAfter(first.actor, "draft .*");
    first.actor.kill();
    assertUnreadable("out", "has not finished");
    assertUnreadable("out/eu", "load");
  }

  @Test
  void aRunThatStartedBesideAnotherNeedsItsFilesOnceThatHasBegunToPublish() throws IOException {
    load("us/a");
    Lake.Run second = stallAfter("b us/a", "names .*/open");
    Lake.Run first = stallAfter("eu/c us/a", "publish .*/out/_permacode-.*");
    assertThat(finish(second)).contains("lacks eu/c.txt");
    assertThat(finish(first)).isEmpty();
    assertHolds("eu/c us/a");
  }

  @Test
  void forgettingAHalfDoneRestatementLeavesNoHalfOfWhatItReplaced() throws Exception {
    load("b us/a --id old");
    stallAfter("eu/c --id h --revision 2 --overwrite", "publish .*/out/_permacode-.*").actor.kill();
    assertThatThrownBy(() -> forgetting.id(lake.at("out"), "h"))
        .hasMessageContainingAll("out/us", "a.txt");
    assertUnreadable("out", "load h");
    delete("out/us/a.txt");
    var _ = forgetting.id(lake.at("out"), "h");
    assertThat(forgetting.deleted(lake.at("out"))).isOne();
    assertThat(lake.read("out")).isEmpty();
  }

  @Test
  void partsThatNeverListedTheirInputsAreMadeGoodOnlyWithTheirPaths() throws IOException {
    for (int part = 0; part < 2; part++) {
      Lake.Run run = lake.start(LoadLine.of("a b --id h --parts 2 --from p" + part), part);
      stallAfter(run.actor, "create .*/open/.*");
      run.actor.kill();
    }

    assertThat(lake.alone(LoadLine.of("a --id h --from p0"))).contains("had 2 parts");
    assertThat(lake.alone(LoadLine.of("a b --id h --parts 2 --from moved")))
        .contains("other PATHs", "--revision 2");
    assertUnreadable("out", "load h");
    load("a b --id h --parts 2 --from moved --revision 2");
    assertHolds("a b");
  }

  @Test
  void aRefusedEncodeIsToldTheVersionThatItsFilesHave() throws IOException {
    load("a --command encode");
    refuse("a=y --command encode", "--missing null", "--version 1");
  }

  @Test
  void aFailureWhileTheFolderIsJudgedIsNoRefusal() {
    load("a");
    lake.actors.fault =
        (method, target, _) -> {
          if (method.equals("open") && target.name().endsWith(".json")) {
            lake.actors.fault = (_, _, _) -> {};
            throw PermacodeException.invalid("It can't be read.");
          }
        };
    assertThat(lake.alone(LoadLine.of("a late"))).contains("can't be read");
    assertUnreadable("out", "failed");
  }

  @Test
  void aFailedReplayStopsReadersOnlyIfItHadALateFile() throws IOException {
    load("a eu/b");
    failAtCommit("a eu/b");
    assertHolds("a eu/b");
    failAtCommit("a eu/b eu/c");
    assertUnreadable("out", "failed");
  }

  @Test
  void aRunThatGoesOnAfterItWasForgottenIsMissedAsBefore() throws IOException {
    load("a eu/b");
    Lake.Run run = stallAfter("eu/c --revision 2", "create .*/out/_permacode/open/.*_0_1_");
    forgetNotes();
    stallAfter(run.actor, "publish .*json");
    run.actor.kill();
    assertUnreadable("out", "has not finished");
    assertThat(lake.alone(LoadLine.of("z --revision 2 --overwrite"))).contains("eu/c");
  }

  @Test
  void aTwinThatIsPausedAtAnyStepOnADiskSucceedsToo(@TempDir Path folder) {
    atEveryStep(
        requests -> {
          lake = new Lake(new LocalFile(folder.toRealPath().resolve("" + requests)), requests);
          Lake.Run paused = lake.start(LoadLine.of("a --id h"), 0);
          boolean lives = paused.actor.step(requests);
          paused.actor.pause();
          load("a --id h");
          assertThat(finish(paused)).isEmpty();
          assertHolds("a");
          return lives;
        });
  }

  @Test
  void aBackfillMakesAFailedHourGoodIfItHasAllOfItsFiles() throws IOException {
    failAtCommit("a b --out out/eu");
    load("eu/a");
    assertUnreadable("out", "failed");
    load("eu/a eu/b");
    assertHolds("eu/a eu/b");
  }

  @ParameterizedTest
  @ValueSource(strings = {"eu/a eu/b", "eu/a eu/b=long --from archive"})
  void aBackfillIsHeldToTheSizesAndPlacesOfAFailedHoursFiles(String backfill) {
    failAtCommit("a b=long --out out/eu");
    load(backfill);
    assertUnreadable("out", "failed");
  }

  @Test
  void anInputMayGrowBeforeTheRetryButNotShrink() throws IOException {
    failAtCommit("a b=yy");
    assertThat(lake.alone(LoadLine.of("a=grown b=y")))
        .contains("3 bytes in b.txt, where this has 2", "--revision 2");
    assertUnreadable("out", "failed");
    assertThat(lake.alone(LoadLine.of("a=grown b=zz"))).isEmpty();
    assertThat(lake.records("open")).isEmpty();
  }

  @Test
  void aRefusedBackfillIsMissedIfItHadANewHour() throws IOException {
    load("a --out out/eu");
    refuse("eu/a=y", "byte for byte");
    refuseAndMiss("eu/a=y us/b", "byte for byte");
    load("eu/a us/b");
    assertHolds("eu/a us/b");
  }

  @Test
  void aPartitionMissesAPartWhoseNoteThereWasForgotten() throws IOException {
    List<Lake.Run> parts = lake.start(LoadLine.of("eu/a eu/b --id h --parts 2"));
    stallAfter(parts.getFirst().actor, "create .*/open/.*_1_h");
    assertThat(parts.getFirst().actor.step(2)).isTrue();
    assertThat(finish(parts.getLast())).isEmpty();
    stallAfter(parts.getFirst().actor, "publish /lake/out/_permacode-.*");
    parts.getFirst().actor.kill();
    delete("out/eu/_permacode/open/");
    assertUnreadable("out/eu", "part 0/2");
  }
}
