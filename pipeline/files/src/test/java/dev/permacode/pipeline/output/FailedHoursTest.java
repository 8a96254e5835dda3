package dev.permacode.pipeline.output;

import static dev.permacode.pipeline.output.FolderOutlet.Option.REPLACE_PARTITIONS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.pipeline.input.Inputs;
import dev.permacode.pipeline.manifest.Claim;
import dev.permacode.pipeline.manifest.Ledger;
import dev.permacode.pipeline.manifest.Part;
import dev.permacode.pipeline.output.FolderOutlet.Option;
import dev.permacode.store.LocalFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Loads with no id that fail beside other output, on a real disk. */
final class FailedHoursTest extends HourlyLoads {
  @Test
  void anHourThatFailedOnItsInputIsMissedUntilItIsLoaded() throws Exception {
    fail(write("in/2.txt", BAD));
    assertMissed();
    load(write("in/3.txt", "cat"));
    Files.delete(folder.resolve("in/2.txt"));
    load(write("in/4.txt", "dog"));
    assertMissed();
    load(write("in/2.txt", "bob"));
    assertThat(read("out")).containsExactly("1.txt", "2.txt", "3.txt", "4.txt");
  }

  @Test
  void theNextHourDoesNotEraseAFailureInAnEmptyFolder() throws Exception {
    out = "new";
    fail(write("in/2.txt", BAD));
    load(write("in/3.txt", "cat"));
    assertThatThrownBy(() -> read("new")).hasMessageContaining("failed");
  }

  @Test
  void aCorrectedCommandMakesGoodTheOneThatFailed() throws Exception {
    column = BAD;
    fail(write("in/2.txt", "bob"));
    fail(write("late/3.txt", "cat"));
    column = "user";
    load("in/2.txt");
    assertMissed();
    load("late");
    assertThat(read("out")).hasSize(3);
  }

  @Test
  void aGlobMakesGoodAFailureOnceItsJunkHasGone() throws Exception {
    fail(write("in/2.txt", "bob"), write("in/junk.txt", BAD));
    load("in/2.txt");
    assertMissed();
    Files.delete(folder.resolve("in/junk.txt"));
    load("in/2.txt");
    assertThat(read("out")).hasSize(2);
  }

  @Test
  void oneOfTwoFoldersMakesGoodNoFailureOfBoth() throws Exception {
    write("eu/2.txt", "bob");
    write("us/3.txt", BAD);
    fail("eu", "us");
    load("eu");
    assertMissed();
  }

  /** Until in/2.txt arrives, nothing tells this from a mistyped PATH and its correction. */
  @Test
  void anHourThatIsLateIsMissedAgainOnceItArrives() throws Exception {
    fail("in/2.txt");
    assertMissed();
    load(write("in/3.txt", "cat"));
    assertThat(read("out")).hasSize(2);
    write("in/2.txt", "bob");
    assertMissed();
    load("in/2.txt");
    assertThat(read("out")).hasSize(3);
  }

  @Test
  void aFolderThatWasEmptyIsMadeGoodByItsFiles() throws Exception {
    write("late/_SUCCESS", "");
    fail("late");
    load(write("in/3.txt", "cat"));
    assertThat(read("out")).hasSize(2);
    write("late/2.txt", "bob");
    assertMissed();
    load("late/2.txt");
    assertThat(read("out")).hasSize(3);
  }

  @Test
  void aPatternThatMatchedNothingIsMissedOnceItDoes() throws Exception {
    fail("in/2-*.txt");
    fail("late/h?/*.txt");
    load(write("in/3.txt", "cat"));
    assertThat(read("out")).hasSize(2);
    for (String late : List.of("in/2-a.txt", "late/h4/4.txt")) {
      write(late, "rows of " + late);
      assertMissed();
      load(late);
      assertThat(read("out")).contains(Path.of(late).getFileName().toString());
    }
  }

  @Test
  void aLateFolderIsMissedUntilAllOfItsFilesAreLoaded() throws Exception {
    fail("late");
    write("late/3.txt", "cat");
    load(write("late/2.txt", "bob"));
    assertMissed();
    load("late/3.txt");
    assertThat(read("out")).hasSize(3);
  }

  @Test
  void aLateInputMayComeAsALink() throws Exception {
    column = BAD;
    fail("in/2.txt");
    column = "user";
    Files.createSymbolicLink(folder.resolve("in/2.txt"), folder.resolve(write("x/y.txt", "bob")));
    load("in/2.txt");
    assertThat(read("out")).hasSize(2);
  }

  @Test
  void aFailureIsMadeGoodFileByFile() throws Exception {
    column = BAD;
    fail(write("in/2.txt", "bob"), write("in/3.txt", "cat"));
    column = "user";
    load("in/2.txt");
    assertMissed();
    load("in/3.txt");
    assertThat(read("out")).hasSize(3);
  }

  @Test
  void aRetryMayFetchItsInputToAnotherFolder() throws Exception {
    write("first/2.txt", BAD);
    fail("first");
    write("second/2.txt", "bob");
    load("second");
    assertThat(read("out")).hasSize(2);
  }

  @Test
  void aReplayDoesNotClearTheFailureOfALoadThatWasToOverwriteIt() throws Exception {
    options = new Option[] {Option.OVERWRITE};
    failOnceListed(write("fixed/1.txt", "amy"));
    load("in/1.txt");
    assertMissed();
    load(write("fetched/1.txt", "amy"));
    assertThat(read("out")).hasSize(1);
  }

  @Test
  void aReplayClearsTheFailureOfAnotherThatFetchedItsInputElsewhere() throws Exception {
    failOnceListed(write("second/1.txt", "ann"));
    load(write("third/1.txt", "ann"));
    assertThat(read("out")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"landing", "_incoming", ".spool"})
  void theNextHourDoesNotClearAFailureThatCameBeforeTheListing(String landing) throws Exception {
    write(landing + "/2.txt", "bob");
    write(landing + "/2b.txt.part", "b");
    fail(landing);
    Files.move(folder.resolve(landing), folder.resolve("archive"));
    write(landing + "/3.txt", "cat");
    load(landing);
    assertMissed();
  }

  @ParameterizedTest
  @ValueSource(strings = {"2.txt.part", "000002_0"})
  void norOneOfAnHourThatHadNoFileWithAnEnding(String name) throws Exception {
    write("landing/" + name, "bob");
    write("landing/_temporary/0/part.txt", "b");
    fail("landing");
    Files.move(folder.resolve("landing"), folder.resolve("archive"));
    write("landing/3.txt", "cat");
    load("landing");
    assertMissed();
  }

  @Test
  void aGlobThatCameTooEarlyIsMadeGoodByItsFiles() throws Exception {
    fail("a/*");
    write("a/_SUCCESS", "");
    load(write("a/2.txt", "bob"));
    assertThat(read("out")).hasSize(2);

    fail(write("b/3.txt.part", "cat"));
    Files.move(folder.resolve("b/3.txt.part"), folder.resolve("b/3.txt"));
    load("b/3.txt");
    assertThat(read("out")).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"_temporary/0/2.txt", ".hive-staging_1/2.txt", "2.txt._COPYING_"})
  void aGlobThatFoundOnlyStagedDataIsMissedUntilThatIsLoaded(String staged) throws Exception {
    write("h2/" + staged, "bob");
    Path staging = folder.resolve("h2/" + staged.replaceAll("/.*", ""));
    fail(staging.toString());
    Files.move(staging, folder.resolve("moved"));
    write("h2/2.txt", "bob");
    load(write("h3/3.txt", "cat"));
    assertMissed();
    load("h2/2.txt", write("h2/_SUCCESS", ""));
    assertThat(read("out")).hasSize(3);
  }

  @Test
  void theFirstFileOfAnHourThatIsStillStagedDoesNotMakeItGood() throws Exception {
    write("h2/_temporary/0/3.txt", "cat");
    fail("h2/_temporary", write("h2/2.txt", "bob"));
    load("h2/2.txt");
    assertMissed();
    Files.move(folder.resolve("h2/_temporary/0/3.txt"), folder.resolve("h2/3.txt"));
    assertMissed();
    load("h2/2.txt", "h2/3.txt");
    assertThat(read("out")).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {".6eF5b5da", "_.gstmp"})
  void aRetryClearsTheFailureOfALoadThatMetADownload(String ending) throws Exception {
    write("h2/2.txt" + ending, "b");
    assertThatThrownBy(() -> load("h2")).hasMessageContaining("still arriving");
    Files.move(folder.resolve("h2/2.txt" + ending), folder.resolve("h2/2.txt"));
    load("h2");
    assertThat(read("out")).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "d1/"})
  void aGlobWithOneMoreFileDoesNotUndoTheRestatementOfItsFailure(String day) throws Exception {
    out = "lake";
    load(write("first/d0/x.txt", "xena").replaceAll("/.*", "") + (day.isEmpty() ? "/d0" : ""));
    String withdrawn = write("raw/" + day + "a.txt", "withdrawn");
    failOnceListed(day.isEmpty() ? withdrawn : "raw");
    options = new Option[] {REPLACE_PARTITIONS};
    write("fix/" + day + "b.txt", "right");
    load("fix");
    options = new Option[] {Option.APPEND};
    String[] glob = {day.isEmpty() ? withdrawn : "raw", write("more/c.txt", "cat")};
    assertThatThrownBy(() -> load(glob)).hasMessageContaining("has replaced");
    forgetClaims();
    assertThatThrownBy(() -> load(glob)).hasMessageContaining("--overwrite");
    assertThat(folder.resolve("lake/" + day + "a.txt")).doesNotExist();
  }

  @Test
  void aRetryDoesNotUndoTheRestatementOfADayThatWasStillStaged() throws Exception {
    write("raw/d1/a.txt", "amy");
    write("raw/d2/_temporary/0/p.txt", "bots");
    fail("raw");
    Files.move(folder.resolve("raw/d2/_temporary"), folder.resolve("moved"));
    write("raw/d2/p.txt", "bots");
    write("fix/d2/b.txt", "right");
    restateWithId("fix");
    assertThatThrownBy(() -> load("raw")).hasMessageContaining("has replaced");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norOneThatOnlyLeftAFileOut(boolean foundNothing) throws Exception {
    if (foundNothing) {
      fail("raw");
    }
    write("raw/d1/a.txt", "amy");
    write("raw/d1/bots.txt", "bots");
    if (!foundNothing) {
      failOnceListed("raw");
    }
    write("fix/d1/a.txt", "amy");
    restateWithId("fix");
    if (foundNothing) {
      forgetClaims();
    }
    assertThatThrownBy(() -> load("raw")).hasMessageContaining("--overwrite");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anHourBetweenKeepsAFailedDayOutOnlyIfThatWasRestated(boolean restates) throws Exception {
    options = new Option[] {restates ? REPLACE_PARTITIONS : Option.APPEND};
    write("raw/d0/x.txt", "xena");
    write("raw/d1/a.txt", "withdrawn");
    write("raw/d2/c.txt", "cat");
    failOnceListed("raw");
    write("fix/d1/b.txt", "right");
    restateWithId("fix");
    Files.move(folder.resolve("raw/d1"), folder.resolve("held1"));
    Files.move(folder.resolve("raw/d2"), folder.resolve("held2"));
    write("raw/d3/d.txt", "dog");
    load("raw");
    Files.move(folder.resolve("held2"), folder.resolve("raw/d2"));
    load("raw");
    Files.move(folder.resolve("held1"), folder.resolve("raw/d1"));
    assertThatThrownBy(() -> load("raw")).hasMessageContaining("has replaced");
    assertThat(read("out"))
        .containsExactlyInAnyOrder("1.txt", "d0/x.txt", "d1/b.txt", "d2/c.txt", "d3/d.txt");
  }

  @Test
  void aNightWithFewerFilesThanAFailedOneDoesNotStopTheNext() throws Exception {
    options = new Option[] {REPLACE_PARTITIONS};
    write("raw/d1/a.txt", "first a");
    write("raw/d1/b.txt", "first b");
    failOnceListed("raw");
    write("fix/d2/c.txt", "cat");
    restateWithId("fix");
    Files.delete(folder.resolve("raw/d1/b.txt"));
    write("raw/d1/c.txt", "second c");
    load("raw");
    write("raw/d1/b.txt", "third b");
    load("raw");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "d1/"})
  void aRetryFromAnotherFolderDoesNotUndoARestatement(String day) throws Exception {
    write("first/" + day + "a.txt", "withdrawn");
    failOnceListed("first");
    write("fix/" + day + "b.txt", "right");
    restateWithId("fix");
    write("second/" + day + "a.txt", "withdrawn");
    assertThatThrownBy(() -> load("second")).hasMessageContaining("has replaced");
    forgetClaims();
    assertThatThrownBy(() -> load("second")).hasMessageContaining("--overwrite");
    assertThat(read("out")).contains(day + "b.txt").doesNotContain(day + "a.txt");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "+"})
  void aFailedNightDoesNotStopExportsToNewFolders(String growth) throws Exception {
    options = new Option[] {REPLACE_PARTITIONS};
    failOnceListed(write("night0/all.txt", "0"));
    for (int night = 1; night < 4; night++) {
      load(write("night" + night + "/all.txt", night + growth.repeat(night)));
    }
    assertThat(read("out")).containsExactly("all.txt");
  }

  @ParameterizedTest
  @CsvSource({"true, false", "true, true", "false, false", "false, true"})
  void aRetryDoesNotUndoARestatementThatAddedToItsFiles(boolean killed, boolean named)
      throws Exception {
    options = new Option[] {REPLACE_PARTITIONS};
    String first = write("raw/a.txt", "amy");
    if (killed) {
      announce(first).checkApart(Inputs.ofValues(select(first), Part.WHOLE));
    } else {
      failOnceListed(first);
    }
    write("raw/b.txt", "bob");
    if (named) {
      restateWithId("raw");
    } else {
      load(first, "raw/b.txt");
    }
    fail(first);
    fail(write("fetched/a.txt", "amy"));
    assertThat(read("out")).containsExactly("a.txt", "b.txt");
    if (!named) {
      load(write(first, "the next export"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"_temporary/0/3.txt", ".3.txt.Ab12Cd"})
  void theFirstFileOfAFolderThatIsStillStagedDoesNotMakeItGood(String staged) throws Exception {
    write("h2/2.txt", "bob");
    write("h2/" + staged, "cat");
    fail("h2");
    load("h2/2.txt");
    assertMissed();
    Files.move(folder.resolve("h2/" + staged), folder.resolve("h2/3.txt"));
    load("h2/2.txt");
    assertMissed();
    load("h2/3.txt");
    assertThat(read("out")).hasSize(3);
  }

  @Test
  void aRefusedReplayLeavesWordOfANewFileBesideOneWithItsStem() throws Exception {
    write("raw/d1/a.txt", "withdrawn");
    write("raw/d2/c.txt", "cat");
    load("raw");
    write("fix/d1/b.txt", "right");
    restateWithId("fix");
    write("raw/d2/c.csv", "user\ndog");
    fail("raw");
    assertMissed();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStagedDayStaysOutOnceItsFailureIsForgottenOrTakenOver(boolean forgotten) throws Exception {
    write("raw/d1/a.txt", "amy");
    load("raw");
    write("raw/d2/_temporary/0/p.txt", "bots");
    fail("raw");
    Files.move(folder.resolve("raw/d2"), folder.resolve("moved"));
    write("fix/d2/b.txt", "right");
    restateWithId("fix");
    if (forgotten) {
      forgetClaims();
    }
    load("raw");
    Path staged = folder.resolve(write("raw/d2/p.txt", "bots"));
    Files.setLastModifiedTime(staged, FileTime.fromMillis(1000));
    assertThatThrownBy(() -> load("raw")).hasMessageContaining("--overwrite");
    Files.delete(folder.resolve("raw/d2/p.txt"));
    write("raw/d2/b.txt", "right");
    for (String hour : List.of("cat", "dog")) {
      write("raw/d3/" + hour + ".txt", hour);
      load("raw");
    }
    assertThat(read("out/d2")).containsExactly("b.txt");
  }

  @Test
  void aGlobThatMetStagedFilesDoesNotUndoItsRestatement() throws Exception {
    write("h2/_temporary/0/3.txt", "cat");
    fail("h2/_temporary", write("h2/2.txt", "bob"));
    Files.move(folder.resolve("h2/_temporary/0/3.txt"), folder.resolve("h2/3.txt"));
    write("fix/b.txt", "right");
    restateWithId("fix");
    assertThatThrownBy(() -> load("h2/2.txt", "h2/3.txt")).hasMessageContaining("has replaced");
    assertThat(folder.resolve("out/2.txt")).doesNotExist();
  }

  @Test
  void aRetryDoesNotUndoARestatementWithNoIdThatOnlyLeftAFileOut() throws Exception {
    write("raw/d1/a.txt", "amy");
    write("raw/d1/bots.txt", "bots");
    failOnceListed("raw");
    write("fix/d1/a.txt", "amy");
    options = new Option[] {REPLACE_PARTITIONS};
    load("fix");
    options = new Option[] {Option.APPEND};
    assertThatThrownBy(() -> load("raw")).hasMessageContaining("has replaced");
  }

  @Test
  void theNextHoursGlobClearsTheClaimOfOneThatWasKilled() throws Exception {
    String[] killed = {"in/1.txt", write("in/2.txt", "bob")};
    announce(killed).checkApart(Inputs.ofValues(select(killed), Part.WHOLE));
    load("in/1.txt", write("in/3.txt", "cat"));
    assertThatThrownBy(() -> read("out")).hasMessageContaining("permacode forget");
    load("in/1.txt", "in/2.txt", "in/3.txt");
    assertThat(read("out")).hasSize(3);
  }

  @Test
  void anExportOfAFailedNightsSizeIsNoRetry() throws Exception {
    options = new Option[] {REPLACE_PARTITIONS};
    failOnceListed(write("night0/all.txt", "amy"));
    load(write("night1/all.txt", "al"));
    load(write("night2/all.txt", "bob"));
  }

  @Test
  void aStagedHourThatWasLoadedStopsNoLateFile() throws Exception {
    write("raw/d2/a.txt", "amy");
    write("raw/d2/_temporary/0/b.txt", "bob");
    fail("raw");
    write("fix/d1/c.txt", "right");
    restateWithId("fix");
    Files.move(folder.resolve("raw/d2/_temporary"), folder.resolve("moved"));
    write("raw/d2/b.txt", "bob");
    load("raw");
    Path late = folder.resolve(write("raw/d1/late.txt", "cat"));
    Files.setLastModifiedTime(late, FileTime.from(Instant.now().plusSeconds(60)));
    load("raw");
  }

  @Test
  void aRestatingJobsOwnRetryStopsNoOlderFile() throws Exception {
    options = new Option[] {REPLACE_PARTITIONS};
    write("raw/d1/a.txt", "amy");
    write("raw/d1/_temporary/0/b.txt", "bob");
    fail("raw");
    Files.move(folder.resolve("raw/d1/_temporary"), folder.resolve("moved"));
    write("raw/d1/b.txt", "bob");
    failOnceListed("raw");
    write("raw/d1/c.txt", "cat");
    load("raw");
    Path older = folder.resolve(write("raw/d1/d.txt", "dog"));
    Files.setLastModifiedTime(older, FileTime.fromMillis(1000));
    load("raw");
  }

  private Output openPart(String path, int index) throws Exception {
    Inputs inputs = Inputs.ofValues(select(path), Part.WHOLE);
    return new FolderOutlet(new LocalFile(folder.resolve(out)))
        .open(Work.planOf("day", false, new Part(index, 2), inputs), Work.CORES);
  }

  @Test
  void aKilledPartStaysOutOfADayThatWasOnlyEmptied() throws Exception {
    write("p0/d1/h0/a.txt", "amy");
    write("p1/d1/h1/b.txt", "bob");
    var _ = openPart("p1", 1).commit(() -> Work.MARK);
    try (Output output = openPart("p0", 0)) {
      output.write(output.commit(() -> Work.MARK), (_, _) -> 1);
    }
    Files.move(folder.resolve("out/d1/h0"), folder.resolve("expired"));
    assertThat(Forgetting.forgetMissing(new LocalFile(folder.resolve("out/d1")))).isOne();
    assertThatThrownBy(() -> openPart("p1", 1)).hasMessageContaining("has removed");
  }

  private String[] exportNight(int night, int files) throws IOException {
    String[] glob = new String[files];
    for (int file = 0; file < 4; file++) {
      String name = "export/part-" + file + ".txt";
      Files.deleteIfExists(folder.resolve(name));
      if (file < files) {
        glob[file] = write(name, night + "-" + file);
      }
    }
    return glob;
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4})
  void aKilledNightDoesNotStopAGlobOverFreshExports(int filesOfNextNight) throws Exception {
    options = new Option[] {REPLACE_PARTITIONS};
    String[] killed = exportNight(0, 3);
    announce(killed).checkApart(Inputs.ofValues(select(killed), Part.WHOLE));
    int night = 1;
    for (int files : List.of(filesOfNextNight, 1, 2, 4, 3)) {
      load(exportNight(night++, files));
      assertThat(read("out")).hasSize(files);
    }
  }

  @Test
  void aRefusedReplayLeavesNoWordOfAFileThatHasOnlyChangedItsEnding() throws Exception {
    write("raw/d1/a.txt", "withdrawn");
    write("raw/d2/c.txt", "cat");
    load("raw");
    write("fix/d1/b.txt", "right");
    restateWithId("fix");
    Files.delete(folder.resolve("raw/d2/c.txt"));
    write("raw/d2/c.csv", "user\ncat");
    fail("raw");
    assertThat(read("out")).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {".6eF5b5da", ".part"})
  void aFileThatIsStillArrivingDoesNotPassForDeleted(String ending) throws Exception {
    fail(write("h2/a.txt", "amy"), write("h2/b.txt" + ending, "b"));
    load("h2/a.txt");
    assertMissed();
  }

  @Test
  void aDownloadThatIsOnlyRenamedGivesTheSameInput() throws Exception {
    options = new Option[] {REPLACE_PARTITIONS};
    Path download = folder.resolve(write("h2/a.txt.part", "amy"));
    Files.setLastModifiedTime(download, FileTime.fromMillis(1000));
    fail("h2");
    Files.move(download, folder.resolve("h2/a.txt"));
    options = new Option[] {Option.APPEND};
    load(write("h3/3.txt", "cat"));
    options = new Option[] {REPLACE_PARTITIONS};
    load("h2");
    assertThat(read("out")).containsExactlyInAnyOrder("a.txt", "3.txt");
  }

  @Test
  void aCorrectedCommandMayFollowAForgottenFailure() throws Exception {
    fail(write("h2/2.txt", "bob"), write("h2/junk.txt", BAD));
    forgetClaims();
    load("h2/2.txt");
    assertThat(read("out")).hasSize(2);
  }

  @Test
  void aRestatementFromSomeOfAFailedLoadsPathsMayBeRepeated() throws Exception {
    fail(write("h2/2.txt", "bob"), write("h2/junk.txt", BAD));
    options = new Option[] {REPLACE_PARTITIONS};
    for (String rows : List.of("bob", "bob", "ben")) {
      load(write("h2/2.txt", rows));
    }
    assertThat(read("out")).containsExactly("2.txt");
  }

  @Test
  void aFileThatIsStillArrivingIsMissedBesideLoadedOnes() throws Exception {
    write("in/2.txt.part", "b");
    fail("in");
    assertMissed();
    Files.move(folder.resolve("in/2.txt.part"), folder.resolve("in/2.txt"));
    load("in");
    assertThat(read("out")).hasSize(2);
  }

  @Test
  void anEarlierRunDoesNotClearAFailureWithMoreFiles() throws Exception {
    write("late/2.txt", "bob");
    whileLoading(
        () -> {
          write("late/3.txt", BAD);
          fail("late");
        },
        "late");
    assertMissed();
    write("late/3.txt", "cat");
    load("late");
    assertThat(read("out")).hasSize(3);
  }

  @Test
  void anotherLoadDoesNotReviveAFailureThatWasMadeGoodMeanwhile() throws Exception {
    fail("in/2.txt");
    write("in/2.txt", "bob");
    try (FolderOutlet outlet = announce(write("in/3.txt", "cat"))) {
      Claim word =
          new Ledger(outlet.folder())
              .claims().stream().filter(Claim::failed).findAny().orElseThrow();
      assertThat(outlet.mayCorrect(word)).isFalse();
    }
  }

  @Test
  void aFailureAtThePathOfAForgottenFileIsMissed() throws Exception {
    load(write("in/2.txt", "bob"));
    Files.delete(folder.resolve("out/2.txt"));
    assertThat(Forgetting.forgetMissing(new LocalFile(folder.resolve("out")))).isOne();
    fail(write("in/2.txt", BAD));
    assertMissed();
  }

  @Test
  void aForgottenFailureOfAGrowingFolderStopsOnlyItsOwnFiles() throws Exception {
    write("in/2.txt", BAD);
    fail("in");
    forgetClaims();
    write("in/2.txt", "bob");
    assertThatThrownBy(() -> load("in")).hasMessageContaining("forget");
    Files.delete(folder.resolve("in/2.txt"));
    write("in/3.txt", "cat");
    load("in");
    assertThat(read("out")).containsExactly("1.txt", "3.txt");
  }

  @Test
  void aNightThatFoundNoInputIsNoFirstRunOfTheNext() throws Exception {
    write("hourly/day=1/a.txt", "bob");
    load("hourly");
    options = new Option[] {REPLACE_PARTITIONS};
    fail("final");
    options = new Option[0];
    write("next/day=2/a.txt", "withdrawn");
    load("next");
    options = new Option[] {REPLACE_PARTITIONS};
    write("final/day=2/all.txt", "right");
    load("final");
    assertThat(read("out/day=2")).containsExactly("all.txt");
  }

  @ParameterizedTest
  @ValueSource(ints = {60, -60})
  void aRetryLeavesLaterJobsOnlyIfItsInputIsAsItWas(int secondsLater) throws Exception {
    options = new Option[] {REPLACE_PARTITIONS};
    Path input = folder.resolve(write("final/all.txt", "first"));
    FileTime exported = Files.getLastModifiedTime(input);
    write("final/junk.txt", BAD);
    fail("final");
    Files.delete(folder.resolve("final/junk.txt"));
    options = new Option[] {Option.APPEND};
    load(write("in/2.txt", "bob"));
    options = new Option[] {REPLACE_PARTITIONS};
    write("final/all.txt", "other");
    Files.setLastModifiedTime(input, FileTime.from(exported.toInstant().plusSeconds(secondsLater)));
    assertThatThrownBy(() -> load("final"))
        .hasMessageContainingAll("may be a rerun", "--overwrite");
    assertMissed();
    write("final/all.txt", "first");
    Files.setLastModifiedTime(input, exported);
    load("final");
    assertThat(read("out")).containsExactly("2.txt", "all.txt");
  }

  @Test
  void aGlobOverDaysDoesNotPassOverAFailedDay() throws Exception {
    for (int hour : List.of(2, 3)) {
      out = "t/day=1/hour=" + hour;
      load(write("in/%d.txt".formatted(hour), "user " + hour));
    }
    String[] glob = {"t/day=1/hour=2/2.txt", "t/day=1/hour=3/3.txt"};
    out = "t/day=2/hour=0";
    try (FolderOutlet _ = announce(write("in/4.txt", "dog"))) {
      assertThat(read(glob)).hasSize(2);
    }
    assertThatThrownBy(() -> read(glob)).hasMessageContainingAll("day=2", "failed");
    out = "t/day=3/hour=0";
    load(write("in/5.txt", "eve"));
    assertThat(read(glob)).hasSize(2);
  }

  @Test
  void aFailedHourDoesNotStopTheReadingOfAnothersOnlyFile() throws Exception {
    for (int hour : List.of(2, 4)) {
      out = "day/hour=" + hour;
      load(write("in/%d.txt".formatted(hour), "user " + hour));
    }
    out = "day/hour=3";
    fail(write("in/3.txt", BAD));
    assertThat(read("day/hour=4/4.txt")).hasSize(1);
  }

  @Test
  void aMistypedPathExcusesNoOtherOfItsCommand() throws Exception {
    fail(write("in/2.txt", "bob"), "in/mistyped.txt");
    load(write("in/3.txt", "cat"));
    assertMissed();
    load("in/2.txt", write("in/4.txt", "dog"));
    assertThat(read("out")).hasSize(4);
  }

  @Test
  void aFailedRerunOfAFinishedHourIsNotMissed() throws Exception {
    column = BAD;
    fail("in/1.txt");
    Files.delete(folder.resolve("in/1.txt"));
    fail("in/1.txt");
    assertThat(read("out")).hasSize(1);
  }

  @Test
  void aFailedRestatementOfTheSamePathIsMissed() throws Exception {
    options = new Option[] {REPLACE_PARTITIONS};
    fail(write("in/1.txt", BAD));
    assertMissed();
    load(write("in/1.txt", "bob"));
    load("in/1.txt");
    assertThat(read("out")).hasSize(1);
  }

  @Test
  void aFileThatIsGivenItsRightEndingIsTheSameInput() throws Exception {
    write("late/2.dat", BAD);
    fail("late");
    Files.delete(folder.resolve("late/2.dat"));
    write("late/2.txt", "bob");
    load("late");
    assertThat(read("out")).hasSize(2);
  }

  @Test
  void aFolderOfOtherProgramsFilesGetsNoWord() throws Exception {
    out = "in";
    fail(write("late/2.txt", BAD));
    assertThat(read("in")).containsExactly("1.txt");
  }

  @Test
  void anInputHasGoneWhenALinkBelowThePathLeadsElsewhere() throws Exception {
    options = new Option[0];
    write("v1/a.txt", "withdrawn");
    write("v2/b.txt", "right");
    Path hour = Files.createDirectories(folder.resolve("day")).resolve("hour=7");
    Files.createSymbolicLink(hour, Path.of("../v1"));
    load("day");
    Files.delete(hour);
    Files.createSymbolicLink(hour, Path.of("../v2"));
    assertThatThrownBy(() -> load("day")).hasMessageContainingAll("v1/a.txt", "--append");
  }

  @Test
  void filesThatAreNewerThanTheThirdReleasesRestatementAreNoLateRun() throws Exception {
    options = new Option[] {REPLACE_PARTITIONS};
    load(write("in/2.txt", "bob"));
    try (Stream<Path> files = Files.list(folder.resolve("out"))) {
      for (Path file : files.toList()) {
        Files.writeString(file, Work.asTheThirdRelease(Files.readString(file)));
        Files.setLastModifiedTime(file, FileTime.fromMillis(2000));
      }
    }
    Files.setLastModifiedTime(folder.resolve("in/1.txt"), FileTime.fromMillis(1000));
    assertThatThrownBy(() -> load("in/1.txt")).hasMessageContaining("has replaced");
    load(write("in/3.txt", "cat"));
  }

  @Test
  void aRunThatIsInterruptedAsItBeginsIsMissed() throws Exception {
    write("in/2.txt", "bob");
    Thread.currentThread().interrupt();
    try {
      announce("in/2.txt").close();
    } finally {
      assertThat(Thread.interrupted()).isTrue();
    }
    assertMissed();
  }
}
