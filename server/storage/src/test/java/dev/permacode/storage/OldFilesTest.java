package dev.permacode.storage;

import static dev.permacode.storage.Reference.numbered;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Files that format version 1 wrote stay readable, whatever writers do now. */
class OldFilesTest {
  private static final Path KEPT = Path.of("src/test/resources/format-1");

  @Test
  void filesOfFormatOneGiveTheSameCodes() throws IOException {
    // The history that wrote them: a merged file, a uniform block, and a staged slab with drops.
    Reference reference = new Reference(2, 64, 1);
    TestReplica writer = new TestReplica(reference, 1);
    for (int version = 0; version < 8; version++) {
      TestReplica.load(numbered(version * 20, version * 20 + 20), writer);
    }
    writer.tidy();
    Reference.Load late = reference.begin(numbered(150, 260));
    writer.stage(late);
    List<String> uuids =
        IntStream.range(25, 125).mapToObj(i -> Reference.value(8 * i + 3)).toList();
    TestReplica.load(uuids, writer);
    reference.commit(late);

    TestReplica reader = new TestReplica(reference, 2);
    try (Stream<Path> files = Files.list(KEPT)) {
      for (Path file : files.toList()) {
        reader.disk.put(file.getFileName().toString(), Files.readAllBytes(file));
      }
    }
    assertThat(reader.disk.list()).hasSize(3);
    reader.restart();
    reference.heads.forEach(reader::assertAnswers);
  }
}
