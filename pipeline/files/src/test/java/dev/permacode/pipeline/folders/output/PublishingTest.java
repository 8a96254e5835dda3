package dev.permacode.pipeline.folders.output;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.permacode.formats.SpareCores;
import dev.permacode.pipeline.dataset.Output;
import dev.permacode.pipeline.dataset.OutputPlan;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BinaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The log says what a folder holds, whatever has become of an entry's drafts. */
final class PublishingTest extends OneLake {
  @ParameterizedTest
  @CsvSource({
    "--id h, a eu/b --id h, a eu/b",
    "a, a b eu/c, a b eu/c",
    "a eu/b, c us/d --revision 2 --overwrite, c us/d",
    "a --id g --append, b eu/c --id h --append, a b eu/c",
    "eu/a --id h --append, us/b --id h --append --revision 2 --overwrite, us/b",
    "a --out out/eu, b --revision 2 --overwrite, b"
  })
  void aRetryMendsAKillAtAnyRequestAfterItsUploadsHaveExpired(
      String first, String killed, String rows) {
    atEveryStep(
        requests -> {
          load(first);
          boolean lived = killAndExpire(killed, requests);
          load(killed);
          assertHolds(rows);
          assertThat(lake.records("open")).isEmpty();
          return lived;
        });
  }

  @Test
  void soDoesTheIdsNextRevisionAfterOtherHours() {
    restateAKilledHour((_, text) -> text);
  }

  @Test
  void aLogThatForgetsLostManifestsIsFoundOut() {
    assertThatThrownBy(
            () ->
                restateAKilledHour(
                    (_, text) -> text.replaceAll("\"lost\":\\{.*]}}", "\"lost\":{}")))
        .hasMessageContaining("is left over");
  }

  private void restateAKilledHour(BinaryOperator<String> garbling) {
    atEveryStep(
        requests -> {
          store.garbling = garbling;
          boolean lived = killAndExpire("a b eu/c eu/d --id h --append", requests);
          load("e eu/f --id g --append");
          load("z --id h --append --revision 2 --overwrite");
          assertHolds("e eu/f z");
          return lived;
        });
  }

  private boolean killAndExpire(String line, int requests) {
    Actors.Actor run = lake.start(LoadLine.of(line), 0).actor;
    boolean lives = run.step(requests);
    run.kill();
    store.uploads.clear();
    return lives;
  }

  @Test
  void noForgettingDeletesTheRevisionThatAFailedRunWasToReplace() throws IOException {
    load("a b --id h");
    stallAfter("c --id h --revision 2", "create .*/log/_2").actor.kill();
    store.uploads.clear();
    assertThatThrownBy(this::forgetNotes).hasMessageContaining("has begun to publish");
    assertThatThrownBy(() -> forgetting.id(lake.at("out"), "h")).hasMessageContaining("a.txt");
    assertThatThrownBy(() -> forgetting.deleted(lake.at("out"))).hasMessageContaining("a.txt");
    assertThat(lake.plainFiles()).hasSize(2);
    assertUnreadable("out", "load h");
  }

  @Test
  void forgettingAnIdSparesTheFilesOfARetryAtAnyMoment() {
    atEveryStep(
        requests -> {
          failAtCommit("a --id h --append");
          Actors.Actor forget =
              lake.actors.start(
                  true,
                  () -> {
                    var _ =
                        catchThrowable(
                            () -> new Forgetting(lake.actors, false).id(lake.at("out"), "h"));
                  });
          boolean lives = forget.step(requests);
          forget.pause();
          boolean wasLoaded = lake.alone(LoadLine.of("a --id h --append")).isEmpty();
          assertThat(forget.stepThroughSleeps(100_000)).isFalse();
          assertThat(lake.read("out")).hasSize(wasLoaded ? 1 : 0);
          return lives;
        });
  }

  @Test
  void aPartitionThatIsForgottenDuringARerunStaysAway() {
    atEveryStep(
        requests -> {
          load("eu/a us/b");
          Lake.Run rerun = lake.start(LoadLine.of("eu/a us/b us/c"), 0);
          boolean lives = rerun.actor.step(requests);
          delete("out/eu/");
          assertThat(forgetting.deleted(lake.at("out/eu"))).isOne();
          var _ = finish(rerun);
          assertThat(lake.alone(rerun.line)).contains("forgotten");
          load("us/b us/c");
          assertHolds("us/b us/c");
          return lives;
        });
  }

  @Test
  void aBitmapThatHasKeptItsOldBytesFailsTheRun() throws IOException {
    load("a --command bitmap --overwrite");
    Lake.Run run = stallAfter("a=y --command bitmap --overwrite", "draft .*a.txt");
    store.uploads.clear();
    assertThat(finish(run)).contains("a.txt was removed or changed");
    load("a=y --command bitmap --overwrite");
    assertHolds("a=y");
  }

  @Test
  void aFileThatCameDuringTheRunIsNotReplaced() {
    Lake.Run run = stallAfter("a", "draft .*a.txt");
    store.objects.put("/lake/out/a.txt", "mine".getBytes(UTF_8));
    assertThat(finish(run)).contains("exists already");
    assertThat(store.objects.get("/lake/out/a.txt")).asString(UTF_8).isEqualTo("mine");
  }

  @Test
  void aRerunThatHasLostItsDraftsDoesNotVouchForADamagedFile() throws IOException {
    load("a");
    store.objects.get("/lake/out/a.txt")[0] = 'y';
    Lake.Run rerun = stallAfter("a", "draft .*a.txt");
    forgetNotes();
    assertThat(finish(rerun)).contains("again");
    load("a");
    assertHolds("a");
  }

  @Test
  void aReaderListsTheLogSinceNfsRemembersAbsentNames() {
    load("a");
    List<String> asked = new ArrayList<>();
    lake.actors.fault = (method, target, _) -> asked.add(method + " " + target);
    assertThat(lake.actors.start(false, () -> lake.read("out")).step(10_000)).isFalse();
    assertThat(asked)
        .contains("names /lake/out/_permacode/log")
        .noneMatch(it -> it.endsWith("/log/_2"));
  }

  @Test
  void anotherCommandsFilesTakeOverwrite() throws IOException {
    load("a");
    refuse("b --command encode --revision 2", "a.txt", "--overwrite");
    load("b --command encode --revision 2 --overwrite");
  }

  @Test
  void aBitmapThatStartedFirstLosesThoughItReachesTheFolderLast() throws IOException {
    LoadLine line = LoadLine.of("a --command bitmap");
    lake.actors.time = 10_000;
    assertThat(lake.alone(line)).isEmpty();
    assertThatThrownBy(
            () ->
                FolderOutlet.begin(
                    lake.at("out"),
                    line.request(0),
                    List.of(),
                    Instant.ofEpochSecond(1),
                    lake.actors))
        .hasMessageContaining("Another run");
    assertHolds("a");
    // On a machine whose clock is behind.
    lake.actors.time = 1;
    load("b --command bitmap --overwrite");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a=y", "a=y --revision 2"})
  void aRunDoesNotTakeItsRivalsManifestForItsOwn(String rival) {
    Lake.Run first = stallAfter("a", "create .*/log/_1");
    store.uploads.clear();
    load(rival);
    assertThat(finish(first)).contains("removed or changed");
  }

  @Test
  void aStalledPartOfALoadWithNoIdLeavesItsRetrysManifest() throws IOException {
    LoadLine line = LoadLine.of("a b --parts 2 --from in#first");
    Lake.Run other = lake.start(line, 1);
    var _ = other.actor.step(1_000);
    Lake.Run stalled = lake.start(line, 0);
    while (!stalled.hasCommitted) {
      assertThat(stalled.actor.step(1)).isTrue();
    }
    stalled.actor.pause();
    assertThat(finish(other)).isEmpty();
    load("a b --parts 2 --from in#second");
    assertThat(finish(stalled)).isEmpty();
    assertHolds("a b");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aPartThatSharesOutOtherFilesThanAFinishedOneIsRefused(int part) throws Exception {
    writeShareOf("a b", 0);
    assertThatThrownBy(() -> writeShareOf("a b late", part))
        .hasMessageContainingAll("shared out other files", "--revision 2");
    writeShareOf("a b", 1);
  }

  private void writeShareOf(String files, int part) throws Exception {
    LoadLine line = LoadLine.of(files + " --id h --parts 2");
    OutputPlan share = line.plan(part);
    OutputPlan plan = new OutputPlan(share.job(), LoadLine.of(files).inputs(0), share.files());
    try (FolderOutlet outlet =
            FolderOutlet.begin(lake.at("out"), line.request(part), List.of(), lake.actors);
        Output output = outlet.open(plan, new SpareCores(lake.actors, 0))) {
      output.write(LoadLine.MARK, (_, _) -> 0);
    }
  }

  @Test
  void aBitmapKeepsItsNameAtEveryRevision() throws IOException {
    load("m.roaring --command mark");
    load("m.roaring=y --command mark --revision 2");
    assertThat(lake.at("out").names())
        .filteredOn(name -> name.startsWith("m"))
        .containsExactly("m.roaring");
  }

  @Test
  void aBitmapRunDoesNotTakeARivalsManifestForItsOwn() {
    String bitmap = " --command bitmap --overwrite";
    load("a" + bitmap);
    // Both take one revision, as neither sees the other's note.
    Lake.Run rival = stallAfter("a b" + bitmap, "names .*/open");
    Lake.Run loser = stallAfter("a=y" + bitmap, "names .*/open");
    stallAfter(rival.actor, "create .*/open/.*");
    stallAfter(loser.actor, "create .*/log/_2");
    store.uploads.clear();
    assertThat(finish(rival)).isEmpty();
    assertThat(finish(loser)).contains("Run this again");
  }
}
