package dev.permacode.storage;

import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.permacode.core.env.Disk;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real files, and the real kernel. */
class ReadsTogetherTest {
  private static final int SIZE = 1_000_003;

  @TempDir Path folder;
  private final byte[] bytes = new byte[SIZE];
  private final ReadsTogether together = new ReadsTogether(BlockPool.forReads(4096));
  private DirectDisk disk;

  @BeforeEach
  void write() throws IOException {
    new Random(1).nextBytes(bytes);
    Files.write(folder.resolve("a"), bytes);
    disk = new DirectDisk(folder, 0);
    disk.openBulk("a").close();
    assumeTrue(disk.mostReadsTogether() > 1, "The folder has no direct I/O.");
  }

  private static Disk.Read read(Disk.File file, long position, int length) {
    return new Disk.Read(file, position, new byte[length]);
  }

  private void assertRight(Disk.Read read) {
    int from = (int) read.position();
    assertThat(read.into()).isEqualTo(Arrays.copyOfRange(bytes, from, from + read.into().length));
  }

  @Test
  void manyThreadsGetTheBytesAtAnyPlaceAndOfAnyLength() {
    try (Disk.File file = disk.openBulk("a")) {
      IntStream.range(0, 200)
          .parallel()
          .forEach(
              seed -> {
                Random random = new Random(seed);
                List<Disk.Read> reads =
                    random
                        .ints(random.nextInt(40), 0, SIZE)
                        .mapToObj(
                            at -> read(file, at, Math.min(SIZE - at, 1 << random.nextInt(20))))
                        .toList();
                assertThat(disk.readTogether(reads)).hasSize(reads.size()).doesNotContain(false);
                reads.forEach(this::assertRight);
              });
    }
  }

  @Test
  void theKernelDoesEachReadThatItCan() {
    try (Disk.File file = disk.openBulk("a")) {
      Disk.File closed = disk.openBulk("a");
      closed.close();
      List<Disk.Read> reads =
          List.of(
              read(file, 4096, 8192),
              read(closed, 0, 10),
              read(file, SIZE - 10, 10),
              read(file, SIZE - 10, 11),
              read(file, 7, 1));
      assertThat(together.attempt(reads)).containsExactly(true, false, true, false, true);
      Stream.of(0, 2, 4).map(reads::get).forEach(this::assertRight);
      assertThat(disk.readTogether(reads)).containsExactly(true, false, true, false, true);
    }
  }

  @Test
  void aFileIsFoundByItsNewNameAndStaysReadableWithNone() {
    disk.rename("a", "b" + StoredFile.UNFINISHED);
    try (Disk.File renamed = disk.openBulk("b" + StoredFile.UNFINISHED)) {
      disk.rename("b" + StoredFile.UNFINISHED, "b");
      assertThat(together.attempt(List.of(read(renamed, 0, 10)))).containsExactly(true);
      try (Disk.File deleted = disk.openBulk("b")) {
        disk.delete("b");
        List<Disk.Read> reads = List.of(read(deleted, 5, 10), read(renamed, 9, 10));
        assertThat(disk.readTogether(reads)).containsExactly(true, true);
        reads.forEach(this::assertRight);
      }
    }
  }

  @Test
  void aFileThatHasTakenTheNameIsNotReadInItsPlace() throws IOException {
    try (Disk.File file = disk.openBulk("a")) {
      Files.write(folder.resolve("b"), new byte[SIZE]);
      disk.rename("b", "a");
      assertTwoReadsAreRight(file);
    }
  }

  private void assertTwoReadsAreRight(Disk.File file) {
    List<Disk.Read> reads = List.of(read(file, 5, 10), read(file, 70_000, 5000));
    assertThat(disk.readTogether(reads)).containsExactly(true, true);
    reads.forEach(this::assertRight);
  }

  @Test
  void aFileThatIsCutShortFailsOnlyTheReadsPastItsEnd() throws IOException {
    try (Disk.File file = disk.openBulk("a");
        FileChannel writer = FileChannel.open(folder.resolve("a"), WRITE)) {
      writer.truncate(10_000);
      List<Disk.Read> reads =
          List.of(read(file, 8192, 4096), read(file, 4096, 4096), read(file, 20_000, 1));
      assertThat(disk.readTogether(reads)).containsExactly(false, true, false);
      assertRight(reads.get(1));
    }
  }

  @Test
  void anInterruptNeitherEndsTheWaitNorClosesTheFile() {
    try (Disk.File file = disk.openBulk("a")) {
      Thread.currentThread().interrupt();
      assertTwoReadsAreRight(file);
      assertThat(Thread.interrupted()).isTrue();
      assertThat(read(file, 0, 1).attempt()).isTrue();
    }
  }

  /** The numbers are those of io_setup, io_getevents and io_submit. */
  @ParameterizedTest
  @ValueSource(ints = {206, 208, 209})
  @EnabledOnOs(architectures = "amd64")
  void readsGoOnWhereAContainerForbidsACall(int call) throws Exception {
    try (Disk.File file = disk.openBulk("a")) {
      ForbiddenCall.runWithout(call, () -> assertTwoReadsAreRight(file));
      assertThat(disk.mostReadsTogether()).isOne();
    }
  }

  /** An erasure is done only when the deleted files' blocks are free. */
  @Test
  void aDescriptorIsClosedWithItsFileButNotUnderAReader() throws IOException {
    DirectReader file = (DirectReader) disk.openBulk("a");
    Path link = Path.of("/proc/self/fd/" + file.borrowDescriptor());
    Path real = folder.resolve("a").toRealPath();
    file.close();
    assertThat(link.toRealPath()).isEqualTo(real);
    file.returnDescriptor();
    assertThat(Files.exists(link) && link.toRealPath().equals(real)).isFalse();
  }
}
