package dev.permacode.pipeline.folders.output;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.env.SystemScheduler;
import dev.permacode.formats.ReadOptions;
import dev.permacode.formats.SpareCores;
import dev.permacode.formats.bitmap.BitmapFormat;
import dev.permacode.pipeline.columns.SoleDictionary;
import dev.permacode.pipeline.counts.Merging;
import dev.permacode.pipeline.counts.Synonyms;
import dev.permacode.pipeline.counts.Unions;
import dev.permacode.pipeline.dataset.InputFile;
import dev.permacode.pipeline.dataset.Job;
import dev.permacode.pipeline.dataset.Outlet;
import dev.permacode.pipeline.dataset.OutputPlan;
import dev.permacode.pipeline.folders.input.Selection;
import dev.permacode.pipeline.folders.manifest.OutputFolder;
import dev.permacode.pipeline.support.StepListener;
import dev.permacode.pipeline.tasks.BitmapTask;
import dev.permacode.pipeline.tasks.CountTask;
import dev.permacode.pipeline.tasks.Pipeline;
import dev.permacode.pipeline.tasks.Task;
import dev.permacode.store.Audience;
import dev.permacode.store.LocalFile;
import dev.permacode.store.Location;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Folders on a real disk, written by {@code bitmap}, which needs no cluster. */
final class BitmapFoldersTest {
  private static final SpareCores CORES = new SpareCores(new SystemScheduler(), 0);

  @TempDir Path folder;

  private Location at(String name) {
    return new LocalFile(folder.resolve(name));
  }

  private String rows(String name, String lines) throws IOException {
    Files.createDirectories(folder.resolve(name).getParent());
    Files.writeString(folder.resolve(name), "g,code\n" + lines);
    return name;
  }

  private Selection select(String... paths) {
    return Selection.of(Stream.of(paths).map(this::at).toArray(Location[]::new));
  }

  private FolderOutlet begin(String out) {
    return FolderOutlet.begin(
        at(out), OutputRequest.of("bitmap"), List.of(), new SystemScheduler());
  }

  private void bitmap(Outlet outlet, String... paths) throws Exception {
    run(
        new BitmapTask(
            select(paths),
            "code",
            List.of("g"),
            ReadOptions.DEFAULT,
            Merging.DEFAULT,
            BitmapFormat.ROARING,
            outlet));
  }

  private void bitmap(String out, String... paths) throws Exception {
    try (FolderOutlet outlet = begin(out)) {
      bitmap(outlet, paths);
    }
  }

  private long count(String... paths) throws Exception {
    return run(CountTask.ofAll(select(paths), Merging.DEFAULT)).count();
  }

  private <R> R run(Task<R> task) throws Exception {
    return new Pipeline(64 << 20, folder).run(task, StepListener.NONE);
  }

  private static OutputPlan planOf(String name) {
    return new OutputPlan(
        Job.bitmap(null, List.of(), ""),
        List.of(new OutputPlan.File(name, List.of(), OutputPlan.NewColumns.NONE)));
  }

  private String modeOf(String name) throws IOException {
    return PosixFilePermissions.toString(Files.getPosixFilePermissions(folder.resolve(name)));
  }

  @Test
  void aSlowerRunWithFewerPathsReplacesNoNewerBitmaps() throws Exception {
    String first = rows("in/1.csv", "mail,1\n");
    try (FolderOutlet slow = begin("out")) {
      bitmap("out", first, rows("in/2.csv", "mail,2\n"));
      assertThatThrownBy(() -> bitmap(slow, first)).hasMessageContaining("taken this one's place");
    }
    assertThat(count("out")).isEqualTo(2);
  }

  @Test
  void anHourThatIsRestatedToNothingHasNoBitmaps() throws Exception {
    bitmap("out", rows("old.csv", "mail,1\n"));
    bitmap("out", rows("new.csv", ""));
    assertThat(count("out")).isZero();
  }

  @Test
  void aVanishedGroupIsAnEmptyBitmapThatReadersPassOver() throws Exception {
    bitmap("days", rows("old.csv", "mail,1\nWeb,2\n"));
    for (int run = 0; run < 2; run++) {
      bitmap("days", rows("new.csv", "mail,1\nweb,3\nweb,4\n"));
      assertThat(folder.resolve("days/Web@1.roaring")).hasBinaryContent(new byte[Long.BYTES]);
      assertThat(countByName(Synonyms.UNSAID)).containsExactly(1L, 2L);
      assertThat(count("days/Web@1.roaring")).isZero();
    }
    Files.delete(folder.resolve("days/Web@1.roaring"));
    assertThat(count("days")).isEqualTo(3);
    bitmap("days", "new.csv");
    assertThat(folder.resolve("days/Web@1.roaring")).doesNotExist();
    bitmap("days", "old.csv");
    assertThat(count("days/Web@1.roaring")).isOne();
  }

  @Test
  void aBitmapInAVanishedGroupsNameIsNeitherPassedOverNorReplaced() throws Exception {
    bitmap("days", rows("old.csv", "mail,1\nweb,2\n"));
    Path web = folder.resolve("days/web.roaring");
    byte[] saved = Files.readAllBytes(web);
    bitmap("days", rows("new.csv", "mail,1\n"));
    Files.write(web, saved);
    assertThatThrownBy(() -> count("days/web.roaring")).hasMessageContaining("left over");
    bitmap("days", "new.csv");
    assertThatThrownBy(() -> bitmap("days", rows("back.csv", "mail,1\nweb,3\n")))
        .hasMessageContaining("exists already");
    assertThat(web).hasBinaryContent(saved);
  }

  @Test
  void aGroupThatHasVanishedIsEmptiedOnlyOnce() throws Exception {
    bitmap("days", rows("old.csv", "mail,1\nweb,2\n"));
    bitmap("days", rows("new.csv", "mail,1\n"));
    Path web = folder.resolve("days/web.roaring");
    Path emptied = Files.createLink(folder.resolve("emptied"), web);
    bitmap("days", "new.csv");
    assertThat(Files.isSameFile(web, emptied)).isTrue();
  }

  @Test
  void aDayOfWhichOnlyEmptyFoldersAreLeftIsClosed() throws Exception {
    bitmap("day/hour=1", rows("1.csv", "mail,1\n"));
    try (Stream<Path> all = Files.walk(folder.resolve("day"))) {
      for (Path file : all.filter(Files::isRegularFile).toList()) {
        Files.delete(file);
      }
    }
    Forgetting forgetting = new Forgetting(new SystemScheduler(), false);
    assertThat(forgetting.all(List.of(at("day")), null).closed()).isOne();
    assertThatThrownBy(() -> bitmap("day/hour=1", "1.csv")).hasMessageContaining("--reopen");
  }

  @Test
  void aGlobDoesNotPassOverAFailedHour() throws Exception {
    for (int hour : List.of(1, 2, 4)) {
      bitmap("day/hour=" + hour, rows(hour + ".csv", "mail," + hour + "\n"));
    }
    String[] files =
        Stream.of(1, 2, 4).map(hour -> "day/hour=" + hour + "/mail.roaring").toArray(String[]::new);
    begin("day/other").close();
    assertThat(count(files)).isEqualTo(3);
    begin("day/hour=5").close();
    assertThatThrownBy(() -> count(files)).hasMessageContainingAll("hour=5", "failed");
    begin("day/hour=3").close();
    assertThat(count(files[0], files[1])).isEqualTo(2);
    assertThatThrownBy(() -> count(files[1], files[2])).hasMessageContaining("hour=3");
    assertThat(count("day/hour=2", "day/hour=4")).isEqualTo(2);
  }

  @Test
  void aGlobsFoldersAreInTheOrderOfTheirNumbers() throws Exception {
    for (int hour : List.of(7, 8, 10)) {
      bitmap("day/hour=" + hour, rows(hour + ".csv", "mail," + hour + "\n"));
    }
    String[] files = {"day/hour=8/mail.roaring", "day/hour=10/mail.roaring"};
    begin("day/hour=11").close();
    assertThat(count(files)).isEqualTo(2);
    begin("day/hour=9").close();
    assertThatThrownBy(() -> count(files)).hasMessageContaining("hour=9");
  }

  @Test
  void aGlobThatMatchesInOneFolderDoesNotPassOverAFailedHour() throws Exception {
    bitmap("day/hour=1", rows("1.csv", "mail,1\nweb,1\n"));
    bitmap("day/hour=3", rows("3.csv", "web,3\n"));
    try (FolderOutlet _ = begin("day/hour=2")) {
      assertThatThrownBy(() -> count("day/hour=1/mail.roaring"))
          .hasMessageContainingAll("hour=2", "has not finished");
    }
    assertThatThrownBy(() -> count("day/hour=1/mail.roaring"))
        .hasMessageContainingAll("hour=2", "failed");
    assertThat(count("day/hour=1/web.roaring")).isOne();
    assertThat(count("day/hour=1")).isOne();
    begin("try1").close();
    bitmap("try2", "1.csv");
    assertThat(count("try2/mail.roaring")).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "/eu"})
  void norOverOneThatHasNeverBeenFinished(String below) throws Exception {
    bitmap("day=1" + below, rows("1.csv", "mail,1\nweb,1\n"));
    String mail = "day=1" + below + "/mail.roaring";
    var _ = begin("day=2" + below);
    assertThatThrownBy(() -> count(mail)).hasMessageContainingAll("day=2", "has not finished");
    bitmap("day=2" + below, rows("2.csv", "Mail,2\n"));
    assertThatThrownBy(() -> count(mail)).hasMessageContainingAll("day=2", "--as bytes");
    try (FolderOutlet _ = begin("day=2" + below)) {
      assertThat(count("day=1" + below + "/web.roaring")).isOne();
    }
  }

  @Test
  void aGlobDoesNotPassOverAGroupInAnotherSpelling() throws Exception {
    bitmap("day=1", rows("1.csv", "mail,1\ntrue,1\nweb,1\n"));
    bitmap("day=2", rows("2.csv", "mail,2\nt,2\n"));
    bitmap("day=3", rows("3.csv", "mail ,3\n"));
    String[] mail = {"day=1/mail.roaring", "day=2/mail.roaring"};
    assertThatThrownBy(() -> count(mail)).hasMessageContainingAll("day=3", "--as bytes");
    assertThatThrownBy(() -> count("day=1/true.roaring")).hasMessageContaining("day=2/t.roaring");
    assertThat(count("day=1/true.roaring", "day=2/t.roaring")).isEqualTo(2);
    assertThat(count("day=1/web.roaring")).isOne();
    assertThat(count(mail[0])).isOne();
    Merging apart = new Merging(false, Synonyms.BYTES, Map.of());
    assertThat(run(CountTask.ofAll(select(mail), apart)).count()).isEqualTo(2);
  }

  @Test
  void aFloatIsOneGroupUnderTheNamesOfTwoReleases() throws Exception {
    bitmap("days/1", rows("1.csv", "299.989990234375,1\n"));
    bitmap("days/2", rows("2.csv", "299.99,2\n"));
    assertThatThrownBy(() -> countByName(Synonyms.UNSAID)).hasMessageContaining("--as number");
    assertThat(countByName(Synonyms.NUMBER)).containsExactly(2L);
    bitmap("days/3", rows("3.csv", "1000000.125,3\n"));
    bitmap("days/4", rows("4.csv", "1000000.1,4\n"));
    assertThatThrownBy(() -> countByName(Synonyms.NUMBER)).hasMessageContaining("again");
    bitmap("days/5", rows("5.csv", "1000000.1,5\n1000000.125,6\n"));
    assertThat(countByName(Synonyms.NUMBER)).containsExactly(2L, 2L, 2L);
  }

  private List<Long> countByName(Synonyms synonyms) throws Exception {
    Unions unions = new Unions(64 << 20, new SoleDictionary());
    unions.add(select("days").codes().files().stream().map(InputFile::source).toList());
    return unions.countByName(synonyms).stream().map(Unions.Named::count).toList();
  }

  @Test
  void aLinkToAnEmptyPartitionAnswersForItsJob() throws Exception {
    bitmap("week/mon", rows("mon.csv", "mail,1\n"));
    var _ = begin("lake/tue").open(planOf("eu/mail.roaring"), CORES);
    Files.createSymbolicLink(
        folder.resolve("week/tue"), Files.createDirectories(folder.resolve("lake/tue/eu")));
    assertThatThrownBy(() -> count("week")).hasMessageContaining("has not finished");
  }

  @Test
  void anOutputThatWasPutAsideIsHiddenData() throws Exception {
    bitmap("lake/_old", rows("old.csv", "mail,1\n"));
    bitmap("lake/new", rows("new.csv", "mail,2\n"));
    assertThatThrownBy(() -> count("lake")).hasMessageContainingAll("_old", "--hidden");
    assertThat(count("lake/_old")).isOne();
  }

  @Test
  void theFoldersThatAFailedRunMadeAreShutByItsRetry() throws Exception {
    Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwxr-xr-x"));
    assertThatThrownBy(() -> bitmap("new/out", "private.csv")).hasMessageContaining("no such file");
    Files.setPosixFilePermissions(
        folder.resolve(rows("private.csv", "mail,1\n")),
        PosixFilePermissions.fromString("rw-------"));
    bitmap("new/out", "private.csv");
    assertThat(List.of(modeOf("new"), modeOf("new/out"))).containsOnly("rwx------");
    assertThat(modeOf("")).isEqualTo("rwxr-xr-x");
  }

  @Test
  void everyFolderThatIsMadeForAPrivateFileIsShut() throws Exception {
    new OutputFolder(at("day=1/customer=acme")).make(new Audience(0600, 0));
    assertThat(List.of(modeOf("day=1"), modeOf("day=1/customer=acme"))).containsOnly("rwx------");
  }

  @Test
  void whoeverMayWriteToAFolderMayWriteToItsRecords() throws Exception {
    Files.setAttribute(Files.createDirectory(folder.resolve("out")), "unix:mode", 01777);
    bitmap("out", rows("in.csv", "mail,1\n"));
    assertThat((int) Files.getAttribute(folder.resolve("out/_permacode/log"), "unix:mode") & 07777)
        .isEqualTo(0777);
  }

  @Test
  void aFolderThatCannotBeFlushedFailsNoRun() {
    assertThatCode(new LocalFile(Path.of("/proc/self"))::flush).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(strings = {"delete", "discard"})
  void anEntryThatLeadsOutOfItsFolderDeletesNothing(String list) throws Exception {
    bitmap("out", rows("in.csv", "mail,1\n"));
    Path entry = folder.resolve("out/_permacode/log/_1");
    String outside = folder.resolve(rows("report.csv", "")).toString();
    String text = Files.readString(entry);
    Files.writeString(
        entry, text.replace("\"" + list + "\":[]", "\"%s\":[\"%s\"]".formatted(list, outside)));
    // With its last draft there, the entry is yet to be carried out.
    Files.createFile(
        folder.resolve("out/_permacode/drafts/" + text.replaceAll(".*\"(_\\w+)\"}.*", "$1")));
    assertThatThrownBy(() -> bitmap("out", "in.csv")).hasMessageContaining("damaged");
    assertThat(Path.of(outside)).exists();
  }
}
