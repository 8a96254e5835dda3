package dev.permacode.pipeline.folders.output;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.PermacodeException;
import dev.permacode.pipeline.folders.manifest.OutputFolder;
import dev.permacode.pipeline.folders.output.LoadLine.Row;
import dev.permacode.store.LocalFile;
import dev.permacode.store.Location;
import dev.permacode.store.Locations;
import dev.permacode.testkit.Minio;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Random command lines overlap, stall, die and are retried, while readers look on. The real writer
 * and reader must keep the {@link Promises}. {@code -Doutputs.seeds=N} runs more of them, and
 * {@code -Doutputs.first=S} starts at another.
 */
final class OverlappingRunsTest {
  private static final int SEEDS = Integer.getInteger("outputs.seeds", 300);
  private static final int FIRST = Integer.getInteger("outputs.first", 0);
  private static final String PROMISES = "KEPT|GONE|UNMIXED|SERIAL|MISSED|MENDS|FORGOTTEN|ONCE";

  private int reads;
  private int refusals;
  private int successes;

  /** Null unless the store fails too, and users delete and forget. */
  private ObjectStore unreliable;

  private boolean adopts;

  @Test
  void inAnObjectStore() {
    for (int seed = FIRST; seed < FIRST + SEEDS; seed++) {
      trial(new Lake(new ObjectStore().at("/lake"), seed), seed);
    }
    // Writers or readers that always refused would keep every promise.
    assertThat(List.of(reads, refusals, successes)).allMatch(count -> count > SEEDS);
  }

  @Test
  void whileTheStoreFailsAndUsersDeleteAndForget() {
    tryUnreliably(SEEDS, _ -> {});
    assertThat(List.of(reads, refusals, successes)).allMatch(count -> count > SEEDS / 2);
  }

  @Test
  void whileAnEarlierReleasesOutputIsAdopted() {
    adopts = true;
    tryUnreliably(SEEDS / 2, _ -> {});
    assertThat(List.of(reads, refusals, successes)).allMatch(count -> count > SEEDS / 10);
  }

  /** Each takes from the writer the evidence for one of its rules. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "/open/ | \"names\":\\[.*] | \"names\":[]",
        "/out/_permacode/log/ | \"floor\":\\d+ | \"floor\":1",
        "/log/ | \"forgotten\":true | \"forgotten\":false",
        "/_permacode- | \"rows\":1 | \"rows\":0",
        "_-2_ | \"names\":\\[.*] | \"names\":[]"
      })
  void aRecordThatForgetsIsFoundOut(String place, String field, String emptied) {
    assertThatThrownBy(
            () ->
                tryUnreliably(
                    3_000,
                    store ->
                        store.garbling =
                            (key, text) ->
                                key.contains(place) ? text.replaceAll(field, emptied) : text))
        .hasMessageFindingMatch(PROMISES);
  }

  private void tryUnreliably(int seeds, Consumer<ObjectStore> plant) {
    for (int seed = FIRST; seed < FIRST + seeds; seed++) {
      unreliable = new ObjectStore();
      Lake lake = new Lake(unreliable.at("/lake"), seed);
      plant.accept(unreliable);
      trial(lake, seed);
    }
  }

  @Test
  void inALocalFolder(@TempDir Path folder) throws IOException {
    for (int seed = FIRST; seed < FIRST + Math.ceilDiv(SEEDS, 10); seed++) {
      trial(new Lake(new LocalFile(folder.toRealPath().resolve("" + seed)), seed), seed);
    }
  }

  @Test
  void eachRunOfAPairIsOvertakenByTheOtherAtEveryStep() {
    onVirtualThread(() -> overtakeInPairs((_, _, _) -> {}));
  }

  @Test
  void inS3() throws Exception {
    Location bucket = Locations.of("s3://" + Minio.shared().newBucket());
    for (int seed = FIRST; seed < FIRST + Math.ceilDiv(SEEDS, 200); seed++) {
      trial(new Lake(bucket.resolve("" + seed), seed), seed);
    }
  }

  @Test
  void aStoreThatCreatesAFileTwiceIsFoundOut() {
    Actors.Fault replaces =
        (method, target, _) -> {
          if (method.equals("create")) {
            target.delete();
          }
        };
    assertThatThrownBy(() -> onVirtualThread(() -> overtakeInPairs(replaces)))
        .hasMessageFindingMatch(PROMISES);
  }

  private static void overtakeInPairs(Actors.Fault fault) {
    for (List<String> pair :
        List.of(
            List.of("a", "b"),
            List.of("a --id h1", "b --id h2"),
            List.of("a --id h1 --append", "b --id h2"),
            List.of("a --id h1 --append", "a=y --id h2 --append"),
            List.of("a --id h1 --append", "b --revision 2 --overwrite"),
            List.of("eu/a", "b --revision 2 --out out/eu"))) {
      overtake(LoadLine.of(pair.getFirst()), LoadLine.of(pair.getLast()), fault);
      overtake(LoadLine.of(pair.getLast()), LoadLine.of(pair.getFirst()), fault);
    }
  }

  private static void overtake(LoadLine slow, LoadLine quick, Actors.Fault fault) {
    boolean lives = true;
    for (int pause = 0; lives; pause++) {
      Lake lake = new Lake(new ObjectStore().at("/lake"), pause);
      lake.actors.fault = fault;
      Promises promises = new Promises(lake);
      Actors.Actor paused = lake.start(slow, 0).actor;
      lives = paused.step(pause);
      paused.pause();
      var _ = lake.alone(quick);
      assertThat(paused.stepThroughSleeps(100_000)).isFalse();
      var _ = promises.read("out");
      assertThat(lake.confirmed()).as("MENDS: one of two runs succeeds").isNotEmpty();
    }
  }

  @Test
  void aStoreThatPublishesADraftTwiceIsFoundOut() {
    assertThatThrownBy(
            () -> {
              for (int seed = 0; seed < 1_000; seed++) {
                ObjectStore store = new ObjectStore();
                Lake lake = new Lake(store.at("/lake"), seed);
                Map<String, byte[]> copies = new HashMap<>();
                lake.actors.fault =
                    (method, _, _) -> {
                      if (method.equals("publish")) {
                        copies.putAll(store.uploads);
                        store.uploads.putAll(copies);
                      }
                    };
                trial(lake, seed);
              }
            })
        .hasMessageFindingMatch(PROMISES);
  }

  /** Too rare at random: it needs a pause at one request, and a death at another. */
  @Test
  void aRunWithLateFilesIsOvertakenByAReplayAndDies() {
    onVirtualThread(OverlappingRunsTest::overtakeAtEveryStep);
  }

  private static void overtakeAtEveryStep() {
    LoadLine replay = LoadLine.of("eu/a us/b");
    for (int pause = 0, more = 1; more > 0; pause += 5) {
      more = 0;
      for (int death = 0; ; death += 7) {
        Lake lake = new Lake(new ObjectStore().at("/lake"), pause);
        Promises promises = new Promises(lake);
        assertThat(lake.alone(replay)).isEmpty();
        Actors.Actor late = lake.start(LoadLine.of("eu/a us/b eu/c us/d"), 0).actor;
        more |= late.step(pause) ? 1 : 0;
        late.pause();
        var _ = lake.alone(replay);
        boolean lives = late.stepThroughSleeps(death);
        late.kill();
        var _ = promises.read("out");
        if (!lives) {
          break;
        }
      }
    }
  }

  @Test
  void aReaderIsOvertakenByAFirstRunAtEveryStep() throws IOException {
    for (int pause = 0; ; pause++) {
      Lake lake = new Lake(new ObjectStore().at("/lake"), pause);
      Promises promises = new Promises(lake);
      Actors.Actor writer = lake.start(LoadLine.of("a eu/b"), 0).actor;
      while (!lake.at("out").isFolder()) {
        assertThat(writer.step(1)).isTrue();
      }
      writer.pause();
      Actors.Actor reader = lake.actors.start(false, () -> promises.read("out"));
      boolean lives = reader.step(pause);
      assertThat(writer.step(Integer.MAX_VALUE)).isFalse();
      assertThat(reader.step(Integer.MAX_VALUE)).isFalse();
      if (!lives) {
        break;
      }
    }
  }

  private void trial(Lake lake, int seed) {
    try {
      onVirtualThread(() -> play(lake));
    } catch (AssertionError broken) {
      String runs = lake.runs.stream().map(Object::toString).collect(Collectors.joining("\n"));
      throw new AssertionError(
          "Seed %d: %s%n%s".formatted(seed, broken.getMessage(), runs), broken);
    } finally {
      lake.actors.killAll();
    }
  }

  /** Turns pass between virtual threads without the kernel, which is slow on a busy machine. */
  static void onVirtualThread(Actors.Body body) {
    FutureTask<Boolean> task =
        new FutureTask<>(
            () -> {
              body.run();
              return true;
            });
    Thread.startVirtualThread(task);
    try {
      var _ = task.get();
    } catch (ExecutionException | InterruptedException e) {
      throw e.getCause() instanceof AssertionError broken ? broken : new AssertionError(e);
    }
  }

  private void play(Lake lake) throws IOException {
    Actors actors = lake.actors;
    Random random = actors.random;
    Promises promises = new Promises(lake);
    boolean bitmaps = random.nextInt(10) == 0 && !adopts;
    String ending = bitmaps ? any(random, "", ".roaring") : "";
    boolean isLone = random.nextInt(10) == 0 && !adopts;
    boolean forgets = random.nextInt(6) == 0;
    double appending = any(random, 0.0, 0.1, 0.4, 0.9);
    List<String> folders = bitmaps || random.nextInt(5) < 2 ? List.of("out") : Lake.FOLDERS;
    actors.killRate = any(random, 0.0, 0.002, 0.008);
    actors.pauseRate = any(random, 0.0, 0.005, 0.02);
    lake.outageRate = any(random, 0.0, 0.15);
    actors.failRate = unreliable == null ? 0 : any(random, 0.0, 0.001, 0.004);
    List<LoadLine> lines = new ArrayList<>();
    if (adopts) {
      lake.plantEarlier(LoadLine.of(any(random, "a", "eu/a", "a eu/b us/c") + " --id h1"));
    }
    for (int left = 3 + random.nextInt(8); left > 0; left--) {
      if (adopts && random.nextBoolean()) {
        var _ = actors.start(true, () -> adopt(lake));
        actors.advance(any(random, 10, 100, 600));
      }
      if (lines.isEmpty() || (!isLone && lines.size() < 5 && random.nextDouble() < 0.55)) {
        lines.add(bitmaps ? bitmap(random, ending) : next(random, lines, folders, appending));
        var _ = lake.start(lines.getLast());
      } else if (random.nextBoolean()) {
        var _ = lake.start(any(random, lines));
      } else {
        LoadLine line = any(random, lines);
        var _ = lake.start(line, random.nextInt(line.parts()));
      }
      for (int look = 0; look < 2; look++) {
        actors.advance(any(random, 10, 60, 200, 600));
        String top = random.nextBoolean() ? "out" : any(random, folders);
        var _ = actors.start(false, () -> promises.read(top));
      }
      if (unreliable != null) {
        disturb(lake, promises, !isLone && !bitmaps && !adopts);
      }
      if (forgets && !lake.records("open").isEmpty()) {
        promises.hasForgotten = true;
        Location note = any(random, lake.records("open"));
        var _ = actors.start(true, () -> forget(() -> new Forgetting(actors, false).run(note)));
      }
    }
    actors.finish();
    var _ = promises.read("out");
    successes += (int) lake.runs.stream().filter(Lake.Run::succeeded).count();
    actors.killRate = 0;
    actors.failRate = 0;
    actors.pauseRate = 0;
    lake.outageRate = 0;
    LoadLine last =
        isLone || bitmaps ? lines.getFirst() : LoadLine.of("a=z --revision 99 --overwrite");
    if (!new OutputFolder(lake.at("out")).earlierManifests().isEmpty()) {
      // As the retry does that adopt asks for, where a killed run has begun to delete data.
      for (String partition : List.of("out/eu", "out/us")) {
        var _ =
            new LogWriter(actors, false, "load", false)
                .settle(new OutputFolder(lake.at(partition)));
      }
      var _ = Adoption.adopt(lake.at("out"), actors, false);
    }
    if (!promises.deleted.isEmpty()) {
      promises.reopenedAt = Math.min(promises.reopenedAt, last.revision() - 1);
      var _ = new Forgetting(actors, false).reopen(lake.at("out/eu"), last.revision() - 1);
    }
    String mends = "MENDS: a lone retry succeeds, and a higher revision mends any folder";
    assertThat(lake.alone(last)).as(mends).isEmpty();
    assertThat(promises.read("out"))
        .as("%s: %s", mends, promises.lastRefusal)
        .isEqualTo(List.copyOf(last.rows()));
    assertThat(lake.records("open")).as(mends).isEmpty();
    assertThat(lake.records("drafts")).as(mends).isEmpty();
    for (Lake.Run run : lake.runs) {
      if ((run.succeeded() || !promises.hasForgotten)
          && (run.line.revision() == last.revision() || bitmaps)
          && promises.deleted.isEmpty()) {
        lake.repeatNotesOf(run);
      }
    }
    assertThat(promises.read("out"))
        .as(
            "MENDS: the late notes of finished, failed and killed runs stop no reader: %s",
            promises.lastRefusal)
        .isNotNull();
    reads += promises.reads;
    refusals += promises.refusals;
  }

  private void disturb(Lake lake, Promises promises, boolean mayForget) throws IOException {
    Actors actors = lake.actors;
    int choice = actors.random.nextInt(12);
    if (choice < 3) {
      unreliable.uploads.clear();
    } else if (choice == 3 && mayForget) {
      String id = any(actors.random, "h1", "h2");
      promises.hasForgotten = true;
      var _ =
          actors.start(
              true, () -> forget(() -> new Forgetting(actors, false).id(lake.at("out"), id)));
    } else if (choice == 4
        && mayForget
        && lake.at("out/_permacode").isFolder()
        && lake.delete("out/eu")) {
      promises.hasForgotten = true;
      promises.deleted.add("out/eu");
      promises.begunBeforeDeletion.addAll(lake.begun);
      assertThat(new Forgetting(actors, false).deleted(lake.at("out/eu"))).as("FORGOTTEN").isOne();
      promises.reopenedAt = Long.MAX_VALUE;
    } else if (choice > 9 && !promises.deleted.isEmpty() && promises.reopenedAt == Long.MAX_VALUE) {
      promises.reopenedAt = 2 + lake.begun.stream().mapToLong(LoadLine::revision).max().orElse(1);
      assertThat(new Forgetting(actors, false).reopen(lake.at("out/eu"), promises.reopenedAt))
          .as("FORGOTTEN")
          .isOne();
    }
  }

  private static void adopt(Lake lake) {
    try {
      var _ = Adoption.adopt(lake.at("out"), lake.actors, false);
    } catch (PermacodeException | IOException refused) {
      assertThat(refused)
          .hasMessageFindingMatch("is busy|Run this again|has begun to|^/lake/out/.*json$");
    }
  }

  private void forget(Actors.Body command) throws Exception {
    try {
      command.run();
    } catch (PermacodeException | IOException refused) {
      assertThat(refused)
          .hasMessageFindingMatch(
              unreliable == null
                  ? "has begun to (publish|replace)"
                  : "has begun to|still has files|is busy|Run this again|Another run|--revision|^/lake/out/eu/_|can't be written"
                      + (adopts ? "|permacode adopt" : ""));
    }
  }

  /** Its files are those of a table, or with a bitmap's ending, one for each group. */
  private static LoadLine bitmap(Random random, String ending) {
    SortedSet<Row> rows = new TreeSet<>();
    for (Row row : export(random, List.of("out"), "out")) {
      rows.add(new Row(row.folder(), row.name() + ending, row.bytes()));
    }
    return new LoadLine("out", "", 0, false, true, "bitmap", "in", 1, rows);
  }

  /** A new export, a late file, another hour or a restatement. Revisions are often misused. */
  private static LoadLine next(
      Random random, List<LoadLine> lines, List<String> folders, double appending) {
    String out = random.nextInt(5) == 0 ? any(random, folders) : "out";
    SortedSet<Row> rows = export(random, folders, out);
    long top = lines.stream().mapToLong(LoadLine::revision).max().orElse(1);
    boolean appends = random.nextDouble() < appending;
    String id = appends ? any(random, "h1", "h2") : any(random, "", "", "h1");
    LoadLine line =
        new LoadLine(
            out, id, any(random, 1L, top, top, top + 1), appends, true, "load", "in", 1, rows);
    if (appending == 0) {
      // Only defaults, and inputs that grow: the runs that are most like each other.
      lines.forEach(earlier -> addAll(rows, earlier.rows(), out));
      line = new LoadLine(out, "", 1, false, true, "load", "in", 1, rows);
    } else if (!lines.isEmpty() && random.nextBoolean()) {
      LoadLine earlier = any(random, lines);
      SortedSet<Row> others = export(random, folders, earlier.out());
      boolean grows = random.nextBoolean();
      addAll(others, grows ? earlier.rows() : Set.of(), earlier.out());
      line = earlier.with(grows ? earlier.revision() : top + 1, 1, others);
    }
    // The dictionary holds a load of parts to one number of parts, and to one listing.
    for (LoadLine twin : lines) {
      if (!line.id().isEmpty()
          && twin.id().equals(line.id())
          && twin.revision() == line.revision()) {
        return twin.parts() > 1 ? twin : line;
      }
    }
    boolean splits = !line.id().isEmpty() && random.nextInt(4) == 0;
    return line.with(line.revision(), splits ? 2 : 1, line.rows());
  }

  private static SortedSet<Row> export(Random random, List<String> folders, String out) {
    List<String> places = folders.stream().filter(each -> LoadLine.isUnder(each, out)).toList();
    SortedSet<Row> rows = new TreeSet<>();
    for (int left = any(random, 0, 1, 2, 2, 3); left > 0; left--) {
      Row row =
          new Row(any(random, places), any(random, "a", "b", "c"), any(random, "x", "x", "y"));
      if (random.nextInt(6) == 0) {
        row = new Row(row.folder(), row.name(), LoadLine.COPY);
      }
      addAll(rows, Set.of(row), out);
    }
    return rows;
  }

  private static void addAll(SortedSet<Row> rows, Set<Row> others, String out) {
    for (Row row : others) {
      if (LoadLine.isUnder(row.folder(), out)) {
        rows.removeIf(row::isAt);
        rows.add(row);
      }
    }
  }

  private static <T> T any(Random random, List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  @SafeVarargs
  private static <T> T any(Random random, T... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
