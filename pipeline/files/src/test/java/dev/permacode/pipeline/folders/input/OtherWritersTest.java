package dev.permacode.pipeline.folders.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.pipeline.dataset.InputFile;
import dev.permacode.pipeline.dataset.Inputs;
import dev.permacode.store.LocalFile;
import dev.permacode.store.Location;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Folders that other programs wrote, which have no manifests. */
final class OtherWritersTest {
  @TempDir Path folder;

  private void write(String... names) throws IOException {
    for (String name : names) {
      Files.createDirectories(folder.resolve(name).getParent());
      Files.writeString(folder.resolve(name), "1\n");
    }
  }

  private Inputs find(String... paths) throws IOException {
    return FolderSearch.ofCodes(
        Selection.of(
            Stream.of(paths)
                .map(path -> new LocalFile(folder.resolve(path)))
                .toArray(Location[]::new)));
  }

  @Test
  void theEmptyFolderOfAFailedSparkWriteIsNoEmptyHour() throws Exception {
    write("day/hour=6/_SUCCESS", "day/hour=7/_SUCCESS", "day/hour=7/a.txt");
    Files.createDirectories(folder.resolve("day/hour=7/country=xx"));
    assertThat(find("day").files()).hasSize(1);
    Files.createDirectories(folder.resolve("day/hour=8"));
    assertThatThrownBy(() -> find("day")).hasMessageContainingAll("hour=8", "_SUCCESS");
  }

  @Test
  void aListingTellsTheOrderOfFilesOfOneNameAndSize() throws Exception {
    write("a/part.txt", "b/part.txt", "mount/a/part.txt", "mount/b/part.txt");
    assertThat(find("a", "b").listing())
        .isEqualTo(find("mount/a", "mount/b").listing())
        .isNotEqualTo(find("b", "a").listing());
  }

  @Test
  void aPartitionOfAJobThatIsUnfinishedAboveIsRefused() throws Exception {
    String job = "-0a1b2c3d-0000-4000-8000-00000000000";
    String ours = "t/day=1/hour=7/part-0" + job + "1.txt";
    write(ours, "t/_temporary/0/task/day=1/hour=8/part-0" + job + "2.txt");
    assertArriving(ours);

    write("t/_SUCCESS");
    assertThat(find("t/day=1/hour=7").files()).hasSize(1);
    assertThat(find(ours).files()).hasSize(1);
    assertThatThrownBy(() -> find("t/day=1")).hasMessageContaining("still arriving");

    for (String staged :
        List.of(
            "t/.spark-staging-1/day=1/hour=7/b.txt",
            "t/_temporary/0/task/day=1/hour=6/part-1" + job + "1.txt")) {
      write(staged);
      assertArriving(ours);
      Files.delete(folder.resolve(staged));
    }
    Files.setLastModifiedTime(folder.resolve("t/_SUCCESS"), FileTime.fromMillis(1000));
    assertArriving(ours);
  }

  @Test
  void aSuccessVouchesOnlyForOlderFiles() throws Exception {
    write("t/hour=7/a.txt", "t/_SUCCESS");
    Files.createDirectories(folder.resolve("t/_temporary/0"));
    assertThat(find("t").files()).hasSize(1);
    Files.setLastModifiedTime(folder.resolve("t/_SUCCESS"), FileTime.fromMillis(1000));
    assertThatThrownBy(() -> find("t")).hasMessageContaining("still arriving");
  }

  @Test
  void aFailedJobsFlagStopsThePartitionsThatNoSuccessVouchesFor() throws Exception {
    write("t/hour=6/a.txt", "t/hour=6/_SUCCESS", "t/hour=7/a.txt", "t/_FAILED");
    assertThat(find("t/hour=6").files()).hasSize(1);
    assertArriving("t/hour=7/a.txt");

    write("t/_SUCCESS");
    Files.createDirectory(folder.resolve("t/hour=8"));
    assertThat(find("t/hour=7").files()).hasSize(1);
    assertThatThrownBy(() -> find("t/hour=8")).hasMessageContaining("_FAILED");
  }

  @Test
  void aLinkToAPartitionIsJudgedWithItsTable() throws Exception {
    write("t/hour=7/a.txt", "window/hour=6/a.txt");
    Files.createSymbolicLink(folder.resolve("window/hour=7"), Path.of("../t/hour=7"));
    assertThat(find("window").files()).hasSize(2);
    write("t/_temporary/0/task/hour=7/b.txt");
    assertThatThrownBy(() -> find("window")).hasMessageContaining("still arriving");

    write("delta/hour=8/a.txt", "delta/_delta_log/0.json", "other/hour=6/a.txt");
    Files.createSymbolicLink(folder.resolve("other/hour=8"), Path.of("../delta/hour=8"));
    assertThatThrownBy(() -> find("other")).hasMessageContaining("Delta");
  }

  private void assertArriving(String file) {
    for (String path : List.of(file, Path.of(file).getParent().toString())) {
      assertThatThrownBy(() -> find(path)).hasMessageContaining("still arriving");
    }
  }

  @Test
  void anEmptyFlagIsPassedOverUnlessItMayHideAFolder() throws Exception {
    write("in/a.txt");
    Files.createFile(folder.resolve("in/READY"));
    assertThat(find("in").files()).hasSize(1);
    assertThat(find("in/READY", "in/a.txt").files()).hasSize(1);
    Files.createFile(folder.resolve("in/hour=8"));
    assertThat(find("in").files()).extracting(InputFile::name).contains("hour=8");
  }

  @Test
  void aBrokenHiddenEntryBesideANamedFileIsNoConcernOfIts() throws Exception {
    write("home/a.txt");
    Files.createSymbolicLink(folder.resolve("home/.loop"), Path.of(".loop"));
    assertThat(find("home/a.txt").files()).hasSize(1);
  }
}
