package dev.permacode.pipeline.folders.output;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.env.SystemScheduler;
import dev.permacode.formats.ReadOptions;
import dev.permacode.pipeline.counts.Merging;
import dev.permacode.pipeline.folders.input.Selection;
import dev.permacode.pipeline.support.StepListener;
import dev.permacode.pipeline.tasks.BitmapTask;
import dev.permacode.pipeline.tasks.Pipeline;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A rerun of {@code bitmap} neither empties a table nor fills one because of a {@code forget}. */
final class ForgottenTablesTest extends OneLake {
  private static final String TABLE = "t --command bitmap --overwrite --out out/eu";

  @TempDir Path spills;

  private void sumUp(String path) throws Exception {
    OutputRequest request = OutputRequest.of("bitmap", OutputRequest.Option.OVERWRITE);
    try (FolderOutlet outlet =
        FolderOutlet.begin(lake.at("out/eu"), request, List.of(), new SystemScheduler())) {
      BitmapTask task =
          new BitmapTask(
              Selection.of(lake.at(path)).expanded(),
              null,
              List.of(),
              ReadOptions.DEFAULT,
              Merging.DEFAULT,
              null,
              outlet);
      var _ = new Pipeline(64 << 20, spills).run(task, StepListener.NONE);
    }
  }

  private void deleteAndForget(String path, String prefixes) throws IOException {
    List.of(prefixes.split(" ")).forEach(prefix -> delete(path + prefix));
    assertThat(forgetting.deleted(lake.at(path))).isPositive();
  }

  private void assertKeepsTheTable() throws IOException {
    load(TABLE);
    assertThatThrownBy(() -> sumUp("coded")).hasMessageContaining("deleted and forgotten");
    assertHolds("eu/t");
  }

  @ParameterizedTest
  @CsvSource({"a, /", "a, /a.", "a, /a. /_permacode-", "h0/a h1/b, /h0/ /h1/"})
  void aForgottenDayIsNotAnEmptyOne(String files, String deleted) throws IOException {
    load(files + " --out coded");
    load("z --out beside");
    deleteAndForget("coded", deleted);
    assertKeepsTheTable();
  }

  @ParameterizedTest
  @CsvSource({"a, /a., coded/*.txt", "h0/a h1/b, /h0/ /h1/, coded/*/*.txt"})
  void norIsOneThatAPatternLooksIn(String files, String deleted, String pattern)
      throws IOException {
    load(files + " --out coded");
    deleteAndForget("coded", deleted);
    load(TABLE);
    assertThatThrownBy(() -> sumUp(pattern)).hasMessageContaining("deleted and forgotten");
    assertHolds("eu/t");
  }

  @Test
  void norIsOneWhoseIdWasForgotten() throws Exception {
    load("a --out coded --append --id h");
    delete("coded/a.");
    assertThat(forgetting.id(lake.at("coded"), "h")).isOne();
    assertKeepsTheTable();
  }

  @ParameterizedTest
  @ValueSource(strings = {"--out coded", "--out coded/h1"})
  void norOneWhoseOtherHourWasEmpty(String out) throws IOException {
    load("a --out coded --append --id h0");
    deleteAndForget("coded", "/a.");
    load(out + " --append --id h1");
    assertKeepsTheTable();
  }

  @Test
  void aTableThatWasNeverMadeIsMissed() throws IOException {
    load("a --out coded");
    deleteAndForget("coded", "/a.");
    assertThatThrownBy(() -> sumUp("coded")).hasMessageContaining("deleted and forgotten");
    assertUnreadable("out", "failed");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/", "/a.", "/a. /_permacode-"})
  void norDoesARestatementOfOtherDaysMakeItOne(String deleted) throws IOException {
    load("d1/a d2/b --out coded");
    deleteAndForget("coded/d1", deleted);
    load("d2/c --out coded --revision 2");
    load(TABLE);
    assertThatThrownBy(() -> sumUp("coded/d1")).hasMessageContaining("deleted and forgotten");
    assertHolds("eu/t");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " --append"})
  void notEvenIfItDeletesTheManifestOfAForgottenId(String option) throws Exception {
    load("a --out coded/d1 --id day1" + option);
    load("b --out coded/d2 --id day2" + option);
    delete("coded/d1/a.");
    assertThat(forgetting.id(lake.at("coded/d1"), "day1")).isOne();
    load("d2/c --out coded --overwrite --revision 3");
    load(TABLE);
    assertThatThrownBy(() -> sumUp("coded/d1")).hasMessageContaining("deleted and forgotten");
    assertHolds("eu/t");

    load("d1/e d2/c --out coded --revision 4");
    load("d2/c --out coded --overwrite --revision 5");
    sumUp("coded/d1");
    assertThat(lake.read("out")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"/a.", "/a. /_permacode-"})
  void aDayThatIsFilledAgainAndRestatedToNothingIsEmpty(String deleted) throws Exception {
    load("a --out coded");
    load(TABLE);
    deleteAndForget("coded", deleted);
    var _ = forgetting.reopen(lake.at("coded"), 2);
    load("b --out coded --revision 2");
    load("--out coded --revision 3");
    sumUp("coded");
    assertThat(lake.read("out")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"/", "/t.", "/t. /_permacode-"})
  void aForgottenTableTakesNoRunUntilItIsReopened(String deleted) throws IOException {
    load("u --command bitmap --out out/us");
    load(TABLE);
    deleteAndForget("out/eu", deleted);
    stallAfter(TABLE, "create .*/open/.*").actor.kill();
    assertHolds("us/u");
    assertThat(lake.alone(LoadLine.of(TABLE)))
        .contains("forget /lake/out/eu --reopen")
        .doesNotContain("--revision");
    assertHolds("us/u");
    assertThat(forgetting.reopen(lake.at("out/eu"), 9)).isOne();
    assertUnreadable("out", "out/eu");
    load(TABLE);
    assertHolds("eu/t us/u");
  }

  @Test
  void soDoesOneWhoseLastRunFailed() throws IOException {
    load("u --command bitmap --out out/us");
    load(TABLE);
    stallAfter(TABLE, "create .*/open/.*").actor.kill();
    deleteAndForget("out/eu", "/t. /_permacode-");
    assertThat(lake.alone(LoadLine.of(TABLE))).contains("--reopen");
    assertHolds("us/u");
  }

  @Test
  void aForgottenStrayBitmapClosesNoTableBelowIt() throws IOException {
    load("u --command bitmap --out out/us");
    load("s --command bitmap");
    deleteAndForget("out", "/s. /_permacode-");
    load(TABLE);
    assertHolds("eu/t us/u");
  }

  @Test
  void theTableOfAForgottenDayOutlastsARerunOfItsLoadToo() throws IOException {
    load("a --out coded");
    load("z --out beside");
    deleteAndForget("coded", "/");
    assertThat(lake.alone(LoadLine.of("a --out coded"))).contains("--reopen");
    assertKeepsTheTable();
  }

  @Test
  void oneForgottenGroupLeavesTheOthersOpen() throws IOException {
    load("s " + TABLE);
    deleteAndForget("out/eu", "/s.");
    load(TABLE);
    assertHolds("eu/t");
  }

  @ParameterizedTest
  @ValueSource(strings = {"bitmap", "load"})
  void aLateHourOfAForgottenDayIsKeptOutAndMissedOnceThatIsReopened(String command)
      throws IOException {
    String hour = "h --out out/eu/h0 --command " + command;
    load("u --command bitmap --out out/us");
    load(TABLE);
    deleteAndForget("out/eu", "/");
    Lake.Run day = stallAfter(TABLE, "create .*/open/.*");
    assertThat(lake.alone(LoadLine.of(hour))).contains("out/eu was deleted and forgotten");
    assertThat(finish(day)).contains("forgotten");
    assertHolds("us/u");
    assertThat(forgetting.reopen(lake.at("out/eu"), 9)).isOne();
    assertUnreadable("out/eu/h0", "failed");
  }
}
