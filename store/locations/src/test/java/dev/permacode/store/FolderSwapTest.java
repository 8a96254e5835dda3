package dev.permacode.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderSwapTest {
  @TempDir Path folder;

  private SwapFile file() {
    return new LocalFile(folder.resolve("record")).asSwapFile();
  }

  private static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }

  @Test
  void aWriteLandsOnlyOnTheRevisionThatItNames() throws IOException {
    assertThat(file().read()).isEmpty();
    Optional<String> first = file().swap(Optional.empty(), bytes("a"));
    assertThat(file().swap(Optional.empty(), bytes("b"))).isEmpty();
    Optional<String> second = file().swap(first, bytes("c"));
    assertThat(file().swap(first, bytes("d"))).isEmpty();

    SwapFile.Revision found = file().read().orElseThrow();
    assertThat(found.bytes()).isEqualTo(bytes("c"));
    assertThat(second).contains(found.tag());

    assertThat(file().swap(second, bytes("e"))).isPresent();
    assertThat(new LocalFile(folder.resolve("record")).names()).hasSize(2);
    assertThat(new LocalFile(folder).names()).containsExactly("record");
  }

  @Test
  void itsBirthOutlastsSwapsAndNoCopyHasIt() throws Exception {
    Optional<String> first = file().swap(Optional.empty(), bytes("a"));
    long birth = file().read().orElseThrow().birth();
    // File systems keep times in ticks of a few milliseconds.
    Thread.sleep(50);

    String second = file().swap(first, bytes("b")).orElseThrow();
    Path copy = Files.createDirectory(folder.resolve("copy"));
    for (String name : List.of(second + ".head", second + ".record")) {
      Files.copy(folder.resolve("record").resolve(name), copy.resolve(name));
    }

    assertThat(file().read().orElseThrow().birth()).isEqualTo(birth);
    assertThat(new LocalFile(copy).asSwapFile().read().orElseThrow().birth()).isGreaterThan(birth);
  }

  @Test
  void aFileThatHasGoneIsNotMadeAgainByALateWrite() throws IOException {
    Optional<String> first = file().swap(Optional.empty(), bytes("a"));
    Files.move(folder.resolve("record"), folder.resolve("away"));

    assertThat(file().swap(first, bytes("b"))).isEmpty();
    assertThat(file().read()).isEmpty();
  }

  @Test
  void aHeadWithoutItsBytesReadsAsEmptyAndCanBeReplaced() throws IOException {
    Optional<String> first = file().swap(Optional.empty(), bytes("a"));
    Files.delete(folder.resolve("record/" + first.orElseThrow() + ".record"));

    assertThat(file().read().orElseThrow().bytes()).isEmpty();
    assertThat(file().swap(first, bytes("b"))).isPresent();
  }

  @Test
  void aCopyOverAnEarlierCopyIsRefused() throws IOException {
    String first = file().swap(Optional.empty(), bytes("a")).orElseThrow();
    assertThat(file().swap(Optional.of(first), bytes("b"))).isPresent();
    Files.write(folder.resolve("record/" + first + ".record"), bytes("a"));
    Files.createFile(folder.resolve("record/" + first + ".head"));

    assertThatThrownBy(file()::read).hasMessageContaining("several files");
  }

  @Test
  void bytesWithoutAHeadAreNotTakenForNoFile() throws IOException {
    Files.delete(
        folder.resolve(
            "record/" + file().swap(Optional.empty(), bytes("a")).orElseThrow() + ".head"));

    assertThatThrownBy(file()::read).hasMessageContaining(".head");
  }
}
