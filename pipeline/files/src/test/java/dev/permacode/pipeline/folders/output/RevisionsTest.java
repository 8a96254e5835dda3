package dev.permacode.pipeline.folders.output;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.env.SystemScheduler;
import dev.permacode.formats.SpareCores;
import dev.permacode.pipeline.dataset.Output;
import dev.permacode.pipeline.folders.input.Selection;
import dev.permacode.pipeline.folders.manifest.Revision;
import dev.permacode.store.Location;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The rule for one command after another, and the folders that copies and deletions leave. */
final class RevisionsTest extends OneLake {
  @Test
  void aRevisionIsOnlyAddedTo() throws IOException {
    load("a");
    load("a b");
    refuse("a", "b.txt", "--revision 2");
    refuse("a=y b", "a.txt", "byte for byte");
    refuse("c --id other", "a run with no id", "--append");
    load("c --id late --append");
    load("a b");
    assertHolds("a b c");
  }

  @Test
  void aRunThatDiedAfterItsCommitIsNotMadeGoodByFewerFiles() throws Exception {
    LoadLine whole = LoadLine.of("a b c --id h7");
    try (FolderOutlet outlet =
            FolderOutlet.begin(lake.at("out"), whole.request(0), List.of(), new SystemScheduler());
        Output output = outlet.open(whole.plan(0), new SpareCores(lake.actors, 0))) {
      var _ = output.commit(() -> 1);
    }
    assertThat(lake.alone(LoadLine.of("a --id h7"))).contains("lacks b.txt, c.txt", "--revision 2");
    assertUnreadable("out", "load h7 failed");
    load("a b c --id h7");
    assertHolds("a b c");
  }

  @Test
  void aHigherRevisionReplacesItAndALowerOneIsRefused() throws IOException {
    load("a");
    load("b --revision 7");
    refuse("a b --revision 6 --overwrite", "at revision 7", "a new --id", "--revision 8");
    refuseAndMiss("c --id late --append", "--append, the same --id and --revision 7");
    load("c --id late --append --revision 7");
    assertHolds("b c");
  }

  @Test
  void anHourOfAFlatFolderIsRestatedByItsId() throws IOException {
    load("a --id h1 --append");
    load("b --id h2 --append");
    refuse("c --id h1 --revision 2", "b.txt", "give --append", "--overwrite");
    load("c --id h1 --revision 2 --append");
    refuse("a --id h1 --append", "at revision 2");
    refuseAndMiss("a --id h3 --append", "not used again");
    forgetNotes();
    refuse("b --id h3 --append", "belongs to load h2");
    assertHolds("b c");
  }

  @Test
  void aPartitionIsRestatedByItself() throws IOException {
    load("eu/a us/b");
    load("c --revision 2 --out out/eu");
    refuse("eu/a us/b", "out/eu", "at revision 2");
    load("us/b us/d");
    assertHolds("eu/c us/b us/d");
  }

  @Test
  void aPartitionIsDroppedOnlyWithOverwrite() throws IOException {
    load("eu/a us/b");
    refuse("eu/a --revision 2", "out/us", "--overwrite");
    load("eu/a --revision 2 --overwrite");
    refuse("b --out out/us", "at revision 2");
    assertHolds("eu/a");
  }

  @Test
  void aRunThatFailsEarlyIsMissedInEveryPartitionAndOneThatFailsLaterInItsOwn() throws Exception {
    load("eu/a us/b");
    LoadLine late = LoadLine.of("eu/c --id late --append");
    FolderOutlet outlet =
        FolderOutlet.begin(lake.at("out"), late.request(0), List.of(), new SystemScheduler());
    assertUnreadable("out/us", "load late has not finished");
    outlet.open(late.plan(0), new SpareCores(lake.actors, 0)).close();
    outlet.close();
    assertUnreadable("out/eu", "load late failed");
    assertThat(lake.read("out/us")).hasSize(1);
  }

  @Test
  void aRunThatHasPublishedSomeOfItsFilesIsNotForgotten() throws Exception {
    Actors.Actor killed = lake.start(LoadLine.of("a eu/b --id h"), 0).actor;
    while (lake.plainFiles().isEmpty()) {
      assertThat(killed.step(1)).isTrue();
    }
    killed.kill();
    Location note = lake.records("open").getLast();
    assertThatThrownBy(() -> forgetting.run(note)).hasMessageContaining("--id 'h'");
    assertThat(forgetting.deleted(lake.at("out"))).isZero();
    assertUnreadable("out/eu", "load h");
    delete("out/a.txt");
    assertThat(forgetting.id(lake.at("out"), "h")).isOne();
    assertThat(lake.read("out")).isEmpty();
    refuse("a eu/b --id h", "at revision 2");
  }

  @Test
  void aGlobOfOneNameDoesNotPassOverARestatedHour() throws IOException {
    load("a --out out/hour=1");
    load("a --out out/hour=2");
    load("a --revision 2 --out out/hour=3");
    Selection glob = Selection.of(lake.at("out/hour=1/a.txt"), lake.at("out/hour=2/a.txt"));
    assertThatThrownBy(() -> glob.codes()).hasMessageContaining("hour=3/a.r2.txt");
    // Leaving out a sound hour too shows that the PATHs were chosen.
    load("a --out out/hour=4");
    assertThat(glob.codes().files()).hasSize(2);
  }

  @Test
  void aGlobMissesADayWhoseFilesAreAllRestated() throws IOException {
    load("01-10 01-11 01-10-ads 01-11-ads --id first --append");
    load("02-10 02-10-ads --id second --append --revision 2");
    assertThatThrownBy(
            () -> Selection.of(lake.at("out/01-10-ads.txt"), lake.at("out/01-11-ads.txt")).codes())
        .hasMessageContaining("02-10-ads.r2");
    load("01-10 01-11 --id first --append --out plain");
    load("02-10 --id second --append --revision 2 --out plain");
    Selection day = Selection.of(lake.at("plain/01-10.txt"), lake.at("plain/01-11.txt"));
    assertThatThrownBy(() -> day.codes()).hasMessageContaining("02-10.r2.txt");
  }

  @Test
  void aRunThatWasPausedDoesNotWaitAsLongAgainForItsTurn() {
    Lake.Run paused = stallAfter("a --id g --append", "draft .*json");
    load("b --id h --append");
    stallAfter(paused.actor, "draft .*json");
    load("c --id i --append");
    lake.actors.time += Duration.ofDays(1).toNanos();
    long resumed = lake.actors.time;
    assertThat(paused.actor.step(10_000)).as("it sleeps").isTrue();
    lake.actors.advance(Duration.ofDays(3).toNanos());
    assertThat(paused.error).isEmpty();
    assertThat(Duration.ofNanos(lake.actors.time - resumed)).isLessThan(Duration.ofMinutes(1));
  }

  @Test
  void aForgottenFileStaysAwayUntilTheNextRevision() throws IOException {
    load("a b");
    delete("out/a.txt");
    assertUnreadable("out", "a.txt is missing", "permacode forget");
    assertThat(forgetting.deleted(lake.at("out/a.txt"))).isOne();
    refuse("a b", "a.txt was forgotten");
    load("b c");
    assertHolds("b c");
    load("a --revision 2");
    assertHolds("a");
  }

  @Test
  void soDoesAForgottenPartition() throws IOException {
    load("eu/a us/b");
    delete("out/eu/");
    assertUnreadable("out", "eu is missing", "permacode forget");
    assertThat(forgetting.deleted(lake.at("out"))).isOne();
    assertThat(forgetting.deleted(lake.at("out"))).isZero();
    refuse("eu/c us/b", "out/eu", "forgotten");
    assertThat(forgetting.reopen(lake.at("out/eu"), 2)).isOne();
    load("eu/c us/b --revision 2");
    assertHolds("eu/c us/b");
  }

  @Test
  void aFolderThatHasLostItsManifestsIsNoEmptyHour() throws IOException {
    load("eu/a us/b");
    delete("out/eu/a.txt");
    delete("out/eu/_permacode-");
    assertUnreadable("out", "out/eu", "manifests have gone");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " --id other"})
  void aCopyThatKeepsTwoRevisionsIsRefused(String id) {
    load("a");
    Map<String, byte[]> first = Map.copyOf(store.objects);
    load("a --revision 2" + id);
    store.objects.putAll(first);
    assertUnreadable("out", "a.txt is still there");
  }

  @Test
  void twoOutputsThatWereCopiedIntoOneFolderAreRefusedIfTheyShareAName() {
    load("a --id one");
    load("a --id two --out other");
    Map.copyOf(store.objects)
        .forEach((key, bytes) -> store.objects.put(key.replace("/other/", "/out/"), bytes));
    assertUnreadable("out", "two manifests");
  }

  /** Each part writes to a DIR of its own, as on separate machines. */
  private void loadInParts(String... folders) {
    for (int part = 0; part < folders.length; part++) {
      Lake machine = new Lake(store.at("/machine" + part), 0);
      assertThat(machine.alone(LoadLine.of("a b c --id all --parts " + folders.length))).isEmpty();
      String own = "/machine" + part + "/out/";
      String others =
          "(?s).*([abc](?<!%s)\\.txt|-(?!%d)\\d-of-\\d\\.json)".formatted("abc".charAt(part), part);
      for (var file : Map.copyOf(store.objects).entrySet()) {
        String key = file.getKey();
        if (key.startsWith(own) && !key.matches(others)) {
          store.objects.put(key.replace(own, "/lake/" + folders[part] + "/"), file.getValue());
        }
      }
    }
  }

  @Test
  void partsMayBeGatheredIntoOneFolder() throws IOException {
    loadInParts("out", "out", "out");
    assertHolds("a b c");
  }

  @Test
  void aPartsFolderMayBeRestatedOrForgotten() throws IOException {
    loadInParts("out/day=4/hour=23", "out/day=5/hour=0", "out/day=5/hour=1");
    assertUnreadable("out/day=5", "part 0/3");
    load("d --id all --revision 2 --out out/day=5/hour=0");
    assertThat(lake.read("out")).hasSize(3);

    delete("out/day=4/");
    assertUnreadable("out", "part 0/3", "--id all");
    assertThat(forgetting.parts(lake.at("out/day=4/hour=23"), "all")).isOne();
    assertThat(lake.read("out")).hasSize(2);
  }

  @Test
  void aRunDoesNotVouchForADraftThatWasDeleted() {
    lake.actors.fault =
        (method, target, _) -> {
          if (method.equals("publish") && target.name().equals("a.txt")) {
            store.uploads.values().removeIf(bytes -> bytes[0] == 'x');
          }
        };
    assertThat(lake.alone(LoadLine.of("a"))).contains("a.txt was removed");
    lake.actors.fault = (_, _, _) -> {};
    load("a");
  }

  @Test
  void anHourOpensNoOtherHoursManifest() {
    List<Long> costs = new ArrayList<>();
    for (int hour = 0; hour < 20; hour++) {
      long before = lake.actors.time;
      load("%d=%s --id h%d --append".formatted(hour, "x".repeat(hour + 1), hour));
      costs.add(lake.actors.time - before);
    }
    assertThat(costs.subList(1, costs.size())).containsOnly(costs.getLast());
  }

  @ParameterizedTest
  @CsvSource({
    "a.csv, 1, a.csv",
    "a.csv.gz, 2, a.r2.csv.gz",
    "a.r2.csv, 1, a.r2.r1.csv",
    "a.r2.csv, 2, a.r2.r2.csv"
  })
  void noTwoRevisionsShareAName(String input, long revision, String output) {
    assertThat(new Revision("", revision).nameFor(input)).isEqualTo(output);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPartitionThatIsDeletedAndRestatedAwayCanBeForgotten(boolean isDeletedFirst)
      throws IOException {
    load("eu/a us/b");
    if (isDeletedFirst) {
      delete("out/eu/");
    }
    load("us/b --revision 2 --overwrite");
    store.objects.keySet().removeIf(key -> key.startsWith("/lake/out/eu/"));
    var _ = forgetting.deleted(lake.at("out/eu"));
    assertHolds("us/b");
  }
}
