package dev.permacode.pipeline.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.store.LocalFile;
import dev.permacode.store.Location;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
    return Inputs.ofCodes(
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
}
