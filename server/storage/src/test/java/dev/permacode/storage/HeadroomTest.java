package dev.permacode.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Strings leave the catalog its room. */
class HeadroomTest {
  private static final long MORE_THAN_ANY_DISK = 1L << 60;
  private static final byte[] PAGE = new byte[4096];

  @TempDir Path folder;
  private final AtomicLong kept = new AtomicLong();

  private static void assertFull(Runnable step) {
    assertThatThrownBy(step::run)
        .isInstanceOfSatisfying(
            PermacodeException.class,
            e -> assertThat(e.kind()).isEqualTo(PermacodeException.Kind.DISK_FULL));
  }

  @Test
  void aBulkFileWaitsForRoomThatSmallRecordsMayUse() {
    kept.set(MORE_THAN_ANY_DISK);
    Disk disk = new DirectDisk(folder, 64 << 20, kept::get);
    assertThat(disk.freeBytes()).isZero();
    try (Disk.File bulk = disk.createBulk("strings");
        Disk.File record = disk.create("witness")) {
      assertFull(() -> bulk.write(0, PAGE, 0, PAGE.length));
      record.write(0, PAGE, 0, PAGE.length);
      record.sync();

      kept.set(0);
      bulk.write(0, PAGE, 0, PAGE.length);
      bulk.sync();
    }
  }

  @Test
  void oneWhoseRoomWasTakenMeanwhileIsNotKept() {
    try (Disk.File bulk = new DirectDisk(folder, 64 << 20, kept::get).createBulk("strings")) {
      bulk.write(0, PAGE, 0, PAGE.length);
      kept.set(MORE_THAN_ANY_DISK);
      assertFull(bulk::sync);
    }
  }

  @Test
  void itGrowsWithTheCatalog() throws IOException {
    Headroom headroom = new Headroom(folder, folder, _ -> false);
    long before = headroom.getAsLong();
    Files.write(folder.resolve("log"), new byte[3 << 20]);

    assertThat(before).isBetween(1L << 20, 64L << 20);
    assertThat(headroom.getAsLong()).isGreaterThan(before + (5 << 20));
  }

  @Test
  void butNotWithFilesThatAreOnlyKept() throws IOException {
    Headroom headroom = new Headroom(folder, folder, "kept"::equals);
    long before = headroom.getAsLong();
    Files.write(folder.resolve("kept"), new byte[3 << 20]);
    assertThat(headroom.getAsLong()).isEqualTo(before);
  }
}
