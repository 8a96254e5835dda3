package dev.permacode.pipeline.folders.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.env.SystemScheduler;
import dev.permacode.formats.ReadOptions;
import dev.permacode.formats.bitmap.BitmapFormat;
import dev.permacode.pipeline.counts.Merging;
import dev.permacode.pipeline.dataset.InputFile;
import dev.permacode.pipeline.dataset.Part;
import dev.permacode.pipeline.folders.output.FolderOutlet;
import dev.permacode.pipeline.folders.output.OutputRequest;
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
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which files a PATH stands for. */
final class FoldersTest {
  @TempDir Path folder;

  private Path write(String name, String text) throws IOException {
    Files.createDirectories(folder.resolve(name).getParent());
    return Files.writeString(folder.resolve(name), text);
  }

  private Location at(String name) {
    return new LocalFile(folder.resolve(name));
  }

  private List<String> find(Hidden hidden, String format, String... paths) throws IOException {
    Selection selection =
        new Selection(Stream.of(paths).map(this::at).toList(), null, format, hidden, false);
    return selection.values(Part.WHOLE).files().stream().map(InputFile::name).toList();
  }

  private List<String> findWhatThereIs(String path) throws IOException {
    Selection selection = new Selection(List.of(at(path)), null, null, Hidden.REFUSE, true);
    return selection.values(Part.WHOLE).files().stream().map(InputFile::name).toList();
  }

  private void bitmap(String text, String out) throws Exception {
    bitmap(write(out.replace('/', '-') + ".csv", text), "code", "g", out);
  }

  private void bitmap(Path input, String column, String by, String out) throws Exception {
    try (FolderOutlet outlet =
        FolderOutlet.begin(at(out), OutputRequest.of("bitmap"), List.of(), new SystemScheduler())) {
      run(
          new BitmapTask(
              Selection.of(new LocalFile(input)),
              column,
              by == null ? List.of() : List.of(by),
              ReadOptions.DEFAULT,
              Merging.DEFAULT,
              BitmapFormat.ROARING,
              outlet));
    }
  }

  private <R> R run(Task<R> task) throws Exception {
    return new Pipeline(64 << 20, folder).run(task, StepListener.NONE);
  }

  private long count(String... paths) throws Exception {
    Location[] locations = Stream.of(paths).map(this::at).toArray(Location[]::new);
    return run(CountTask.ofAll(Selection.of(locations), Merging.DEFAULT)).count();
  }

  @ParameterizedTest
  @CsvSource({
    "_delta_log/00000000000000000000.json, Delta, true",
    "metadata/00001-5b0c.metadata.json, Iceberg, true",
    ".hoodie/hoodie.properties, Hudi, true",
    "_spark_metadata/0, Spark stream, true",
    "_started_4711, Databricks, false",
    "day=1/_committed_4711, Databricks, true",
    "day=1/base_0000005/bucket_00000, Hive, true",
    "delta_0000006_0000006_0000/bucket_00000, Hive, false"
  })
  void aTableWhoseLogSaysWhichFilesCountIsRefused(String marker, String table, boolean partition)
      throws Exception {
    write("lake/t/day=1/a.csv", "x");
    write("lake/t/" + marker, "x");
    for (String path : partition ? List.of("lake", "lake/t/day=1") : List.of("lake", "lake/t")) {
      assertThatThrownBy(() -> find(Hidden.SKIP, null, path)).hasMessageContaining(table);
    }
    Path file = write("lake/t/" + (partition ? "day=1/b.csv" : "b.csv"), "x");
    Files.createSymbolicLink(write("links/c.csv", "x").resolveSibling("b.csv"), file);
    for (String path : List.of(file.toString(), "links", "links/b.csv", "lake/t/" + marker)) {
      assertThatThrownBy(() -> findWhatThereIs(path), path)
          .hasMessageContainingAll(table, "Spark")
          .hasMessageNotContaining("current");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "ducklake-0197e5c1-3f5a-7c0d-9a55-6d2f1c8e7a10.parquet, DuckLake",
    "00000-3-0b7e5c1e-3f5a-4c0d-9a55-6d2f1c8e7a10-0-00001.parquet, Iceberg",
    "00000-0-0b7e5c1e-3f5a-4c0d-9a55-6d2f1c8e7a10.parquet, Iceberg"
  })
  void aTableWhoseLogIsElsewhereIsKnownByItsFilesNames(String name, String table) throws Exception {
    write("data/" + name, "x");
    for (String path : List.of("data", "data/" + name)) {
      assertThatThrownBy(() -> findWhatThereIs(path)).hasMessageContaining(table);
    }
  }

  @ParameterizedTest
  @CsvSource({".staging-7/5d0c9f3a", "_work/0/blob.bin", "_part-1", ".b.incomplete"})
  void whateverIsHiddenAndHasBytesMayBeData(String name) throws Exception {
    write("in/a.csv", "x");
    write("in/" + name, "");
    assertThat(find(Hidden.REFUSE, null, "in")).containsExactly("a.csv");

    write("in/" + name, "x");
    assertThatThrownBy(() -> find(Hidden.REFUSE, null, "in"))
        .hasMessageContainingAll(name, "--hidden skip");
    assertThat(find(Hidden.SKIP, null, "in")).containsExactly("a.csv");
  }

  @Test
  void aShellsGlobDoesNotPassOverAHiddenFileThatItBrings() throws Exception {
    write("in/a.csv", "x");
    write("in/_part-1", "x");
    assertThatThrownBy(() -> find(Hidden.REFUSE, null, "in/_part-1", "in/a.csv"))
        .hasMessageContaining("--hidden skip");
    assertThat(find(Hidden.SKIP, null, "in/_part-1", "in/a.csv")).containsExactly("a.csv");
  }

  @Test
  void namesThatOnlyResembleMarkersAreData() throws Exception {
    List<String> names = List.of("base_2024/a.csv", "delta_1_2/a.csv", "metadata/a.json");
    for (String name : names) {
      write("in/" + name, "x");
    }
    assertThat(find(Hidden.REFUSE, null, "in")).isEqualTo(names);
  }

  @Test
  void leftoversArePassedOverAndOtherHiddenDataIsNot() throws Exception {
    for (String name :
        List.of(
            "_day=1/a.csv",
            "_SUCCESS",
            "._a.csv",
            ".a.csv.crc",
            "lost+found/a.csv",
            ".git/a.txt",
            ".gitignore",
            ".ipynb_checkpoints/a.csv")) {
      write("in/" + name, "x");
    }
    assertThat(find(Hidden.REFUSE, null, "in")).containsExactly("_day=1/a.csv");
    assertThat(find(Hidden.REFUSE, null, "in/_day=1", "in/lost+found")).containsExactly("a.csv");

    write("in/.net/a.csv", "x");
    write("in/_b.csv", "x");
    assertThatThrownBy(() -> find(Hidden.REFUSE, null, "in"))
        .hasMessageContainingAll(".net/a.csv", "--hidden read");
    assertThat(find(Hidden.SKIP, null, "in")).containsExactly("_day=1/a.csv");
    assertThat(find(Hidden.READ, null, "in"))
        .containsExactly(".net/a.csv", "_b.csv", "_day=1/a.csv");
  }

  @ParameterizedTest
  @CsvSource({
    "_temporary/0/task_1/b.csv",
    ".hive-staging_1/-ext-1/000000_0",
    "b.csv._COPYING_",
    ".part-1.inprogress.7",
    ".b.csv.Xy12Zq",
    "b.csv.part",
    ".temp-beam-0b7e/5d0c9f3a",
    "beam-temp-out-5f0c1e9aef1211ee8d6a0242ac110002/0b0e.out.csv",
    "_FAILURE"
  })
  void dataThatIsStillArrivingIsRefused(String name) throws Exception {
    write("in/a.csv", "x");
    Path pending = write("in/" + name, "x");
    String asAGlobHasIt = "in/" + Path.of(name).getName(0);
    assertThatThrownBy(() -> find(Hidden.SKIP, "csv", "in"))
        .hasMessageContainingAll(asAGlobHasIt, "still arriving", "--allow-incomplete");
    assertThatThrownBy(() -> find(Hidden.REFUSE, null, "in/a.csv", asAGlobHasIt))
        .hasMessageContaining("still arriving");
    assertThat(findWhatThereIs("in")).containsExactly("a.csv");

    Files.delete(pending);
    write("in/_SUCCESS", "");
    assertThat(find(Hidden.REFUSE, null, "in")).containsExactly("a.csv");
  }

  @Test
  void aNameThatIsNotUtf8IsRefused() throws Exception {
    write("in/city=Bern/a.csv", "x");
    Process mkdir =
        new ProcessBuilder("bash", "-c", "mkdir $'in/city=Z\\xfcrich'")
            .directory(folder.toFile())
            .start();
    assertThat(mkdir.waitFor()).isZero();
    assertThatThrownBy(() -> find(Hidden.REFUSE, null, "in"))
        .hasMessageContainingAll("city=Z", "not UTF-8");
  }

  @Test
  void aFileOfNoBytesIsPassedOverOnlyAsHiveLeavesIt() throws Exception {
    write("in/000000_0", "x");
    write("in/000001_0", "");
    assertThat(find(Hidden.REFUSE, "parquet", "in")).containsExactly("000000_0.parquet");

    write("cut/a.csv", "");
    write("cut/b.parquet", "");
    assertThatThrownBy(() -> find(Hidden.REFUSE, null, "cut"))
        .hasMessageContainingAll("b.parquet", "--allow-incomplete");
    assertThat(findWhatThereIs("cut")).containsExactly("a.csv");
  }

  @Test
  void aFolderIsNotPassedOverForHavingALeftoverFilesName() throws Exception {
    List<String> names = List.of("file=a.crc/a.csv", "page=~/a.csv");
    for (String name : names) {
      write("in/" + name, "x");
    }
    assertThat(find(Hidden.REFUSE, null, "in")).isEqualTo(names);
    assertThat(find(Hidden.REFUSE, null, "in/page=~")).containsExactly("a.csv");

    write("in/_logs/b.csv", "x");
    assertThatThrownBy(() -> find(Hidden.REFUSE, null, "in")).hasMessageContaining("_logs/b.csv");
    assertThatThrownBy(() -> find(Hidden.REFUSE, null, "in/page=~", "_mistyped"))
        .hasMessageContainingAll("_mistyped", "no such file");
  }

  @Test
  void aFormatServesFilesWithNoKnownEndingOrElseOverrulesTheNames() throws Exception {
    write("in/data.0.parq", "x");
    write("in/more.csv", "x");
    assertThat(find(Hidden.REFUSE, "parquet", "in"))
        .containsExactly("data.0.parq.parquet", "more.csv");
    assertThat(find(Hidden.REFUSE, "csv.gz", "in/more.csv")).containsExactly("more.csv.gz");
  }

  @Test
  void aChangedFileOfTheSameSizeIsRefusedUnderAnyOfItsNames() throws Exception {
    bitmap("g,code\na,1\n", "one");
    bitmap("g,code\na,2\n", "two");
    Path file = folder.resolve("one/a.roaring");
    Files.createSymbolicLink(file, Files.move(file, folder.resolve("cached")));
    Files.createSymbolicLink(folder.resolve("link.roaring"), file);
    assertThat(count("link.roaring", "two")).isEqualTo(2);

    Files.write(folder.resolve("cached"), Files.readAllBytes(folder.resolve("two/a.roaring")));
    for (String path : List.of("one", "one/a.roaring", "link.roaring")) {
      assertThatThrownBy(() -> count(path, "two")).hasMessageContaining("was cut or changed");
    }
  }

  @Test
  void integersThatPandasWroteAsFloatsNameNoBitmap() throws Exception {
    assertThatThrownBy(() -> bitmap("g,code\n7.0,1\n,2\n-8.0,3\n", "floats"))
        .hasMessageContainingAll("'7.0'", "--as integer", "--as bytes");
    bitmap("g,code\n7.0,1\n,2\n7.1,3\n", "releases");
    assertThat(count("releases/7.0.roaring")).isOne();
  }

  @Test
  void mergedFoldersAndLeftoversAreRefused() throws Exception {
    bitmap("g,code\na,1\n", "one");
    bitmap("g,code\na,1\nb,2\n", "two");
    Files.copy(folder.resolve("two/b.roaring"), folder.resolve("one/b.roaring"));
    assertThatThrownBy(() -> count("one")).hasMessageContaining("b.roaring is left over");
    assertThatThrownBy(() -> count("one/a.roaring", "one/b.roaring"))
        .hasMessageContaining("left over");

    Files.createDirectory(folder.resolve("empty"));
    assertThatThrownBy(() -> count("two", "empty")).hasMessageContaining("no input files");
  }

  @Test
  void aManifestThatLeadsOutOfItsFolderDeletesNothing() throws Exception {
    bitmap("g,code\na,1\n", "out");
    Path outside = write("keep.roaring", "x");
    Path manifest = folder.resolve("out").resolve(at("out").list("_permacode-").firstKey());
    Files.writeString(manifest, Files.readString(manifest).replace("a.roaring", "../keep.roaring"));
    assertThatThrownBy(() -> bitmap("g,code\nb,1\n", "out")).hasMessageContaining("damaged");
    assertThat(outside).exists();
  }

  @ParameterizedTest
  @CsvSource({"rw-------, ------", "rw-r-----, r-.---", "r--r-----, r-.---"})
  void nobodyCanReadAnOutputWhoCouldNotReadItsInput(String mode, String others) throws Exception {
    Path input = write("in/t.txt", "1\n");
    Files.setPosixFilePermissions(input, PosixFilePermissions.fromString(mode));
    write("in/open.txt", "2\n");
    assertThat(modesOfAnOutputOf(input.getParent()))
        .hasSize(5)
        .contains(mode)
        .allMatch(each -> each.endsWith("---") && each.substring(3).matches(others));
  }

  @Test
  void anInputThatAllCanReadLeavesItToTheUmaskWhereverItIsStaged() throws Exception {
    Path input = write("in/t.txt", "1\n");
    String usual = PosixFilePermissions.toString(Files.getPosixFilePermissions(input));
    Files.setPosixFilePermissions(input, PosixFilePermissions.fromString("rwxrwxrwx"));
    Files.setPosixFilePermissions(input.getParent(), PosixFilePermissions.fromString("rwx------"));
    assertThat(modesOfAnOutputOf(input)).filteredOn(usual::equals).hasSize(4);
  }

  @Test
  void aGroupGetsNothingThatWasMeantForAnother() {
    Audience staff = new Audience(0660, 50);
    assertThat(staff.and(new Audience(0644, 50)).mode()).isEqualTo(0640);
    assertThat(staff.and(new Audience(0640, 51)).mode()).isEqualTo(0600);
    assertThat(new Audience(0664, 50).and(new Audience(0664, 51)).mode()).isEqualTo(0644);
    assertThat(staff.and(new Audience(0644, 51))).isEqualTo(new Audience(0640, 50));
  }

  private static boolean saysNothingOfTheInput(Path path) {
    return (Files.isDirectory(path) && path.toString().contains("_permacode"))
        || path.getParent().endsWith("_permacode/done");
  }

  private List<String> modesOfAnOutputOf(Path input) throws Exception {
    bitmap(input, null, null, "out");
    List<String> modes = new ArrayList<>();
    try (Stream<Path> paths = Files.walk(folder.resolve("out"))) {
      for (Path path : paths.filter(each -> !saysNothingOfTheInput(each)).toList()) {
        modes.add(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)));
      }
    }
    return modes;
  }
}
