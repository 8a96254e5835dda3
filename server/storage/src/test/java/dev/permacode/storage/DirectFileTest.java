package dev.permacode.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DirectFileTest {
  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({"0, 0", "1, 0", "1048576, 0", "9000001, 0", "9000001, 64", "8388608, 4096"})
  void whatManyThreadsWriteReadsBackAtEveryStage(int size, long memoryMib) throws IOException {
    Random random = new Random(size);
    byte[] bytes = new byte[size];
    random.nextBytes(bytes);
    List<int[]> ranges = new ArrayList<>();
    for (int at = 0, length; at < size; at += length) {
      length = Math.min(size - at, 1 + random.nextInt(1 << (1 + random.nextInt(21))));
      ranges.add(new int[] {at, length});
    }
    Collections.shuffle(ranges, random);

    try (Disk.File file = new DirectDisk(folder, memoryMib << 20).createBulk("a")) {
      ranges.parallelStream()
          .forEach(
              range -> {
                file.write(range[0], bytes, range[0], range[1]);
                assertHolds(file, bytes, range);
              });
      ranges.parallelStream().forEach(range -> assertHolds(file, bytes, range));
      file.sync();
      ranges.forEach(range -> assertHolds(file, bytes, range));
      assertThatThrownBy(() -> file.read(size, new byte[1], 0, 1)).hasMessageContaining("short");
    }
    assertThat(Arrays.mismatch(Files.readAllBytes(folder.resolve("a")), bytes)).isEqualTo(-1);
  }

  @ParameterizedTest
  @CsvSource({"512", "4096", "16384", "131072", "1048576"})
  void memoryIsAlignedAsDirectIoOnSuchBlocksNeeds(int fileSystemBlockBytes) {
    BlockPool pool = BlockPool.forWrites(0, fileSystemBlockBytes);

    assertThat(pool.alignment % fileSystemBlockBytes).isZero();
    assertThat(pool.blockBytes % pool.alignment).isZero();
    assertThat(pool.take().memory().alignmentOffset(0, fileSystemBlockBytes)).isZero();
  }

  private static void assertHolds(Disk.File file, byte[] bytes, int[] range) {
    byte[] read = new byte[range[1]];
    file.read(range[0], read, 0, read.length);
    assertThat(Arrays.mismatch(read, 0, read.length, bytes, range[0], range[0] + range[1]))
        .isEqualTo(-1);
  }

  @ParameterizedTest
  @CsvSource({"10", "1048576", "1048586"})
  void aGapIsNeverSynced(int gapAt) {
    try (Disk.File file = new DirectDisk(folder, 0).createBulk("a")) {
      file.write(0, new byte[gapAt], 0, gapAt);
      file.write(gapAt + 1L, new byte[100], 0, 100);
      assertThatThrownBy(file::sync).hasMessageContaining("never written");
    }
  }

  @Test
  void aFileWaitsWhileOthersFillTheBacklogAndGivesBackItsPlaces() throws IOException {
    DirectDisk disk = new DirectDisk(folder, 0);
    int places = disk.loadsBacklog.drainPermits();
    byte[] block = new byte[BlockPool.forWrites(0, 4096).blockBytes];
    try (Disk.File sound = disk.createBulk("a");
        Disk.File failing = disk.createBulk("b")) {
      CompletableFuture<Void> write =
          CompletableFuture.runAsync(() -> sound.write(0, block, 0, block.length));
      assertThatThrownBy(() -> write.get(300, TimeUnit.MILLISECONDS))
          .isInstanceOf(TimeoutException.class);
      disk.loadsBacklog.release(places);
      write.join();
      sound.sync();

      Files.delete(folder.resolve("b"));
      failing.write(0, block, 0, block.length);
      assertThatThrownBy(failing::sync).isInstanceOf(PermacodeException.class);
    }
    assertThat(disk.loadsBacklog.availablePermits()).isEqualTo(places);
  }

  @Test
  void aBlockThatCouldNotBeStoredFailsTheSync() throws IOException {
    try (Disk.File file = new DirectDisk(folder, 1 << 30).createBulk("a")) {
      Files.delete(folder.resolve("a"));
      int length = BlockPool.forWrites(1 << 30, 4096).blockBytes;
      file.write(0, new byte[length], 0, length);
      assertThatThrownBy(file::sync)
          .isInstanceOf(PermacodeException.class)
          .hasMessageContaining("Can't use");
    }
  }
}
