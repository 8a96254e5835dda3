package dev.permacode.pipeline.folders.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.store.LocalFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class PortionsTest {
  @TempDir Path folder;
  private Selection year;

  private void write(String... names) throws IOException {
    for (String name : names) {
      Files.createDirectories(folder.resolve(name).getParent());
      Files.writeString(folder.resolve(name), "x");
    }
  }

  @BeforeEach
  void writeAYear() throws IOException {
    year = Selection.of(new LocalFile(folder));
    for (String hour : List.of("1/0", "1/1", "2/0", "2/1")) {
      write(hour + "/a.roaring", hour + "/b.roaring");
    }
  }

  private static List<String> filesOf(List<Selection> portions) throws IOException {
    List<String> names = new ArrayList<>();
    for (Selection portion : portions) {
      portion.codes().files().forEach(file -> names.add(file.source().name()));
    }
    return names;
  }

  @Test
  void thePortionsHaveTheFilesOfTheWhole() throws IOException {
    write(".DS_Store", "3/0/.keep", "2/loose.roaring", ".git/c.roaring");
    Files.createDirectories(folder.resolve("4/0"));

    assertThat(Portions.of(year, 2)).hasSize(3);
    assertThat(filesOf(Portions.of(year, 2))).hasSize(9).isEqualTo(filesOf(List.of(year)));
  }

  @Test
  void whatTheWholeIsRefusedForAPortionIs() throws IOException {
    write("2/_old/a.roaring");
    assertThatThrownBy(() -> filesOf(Portions.of(year, 2))).hasMessageContaining("--hidden");

    write("1/_temporary/a.roaring");
    assertThatThrownBy(() -> filesOf(Portions.of(year, 2))).hasMessageContaining("still arriving");
  }
}
