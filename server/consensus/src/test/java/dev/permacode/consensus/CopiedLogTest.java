package dev.permacode.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import dev.permacode.core.env.Address;
import dev.permacode.core.env.LocalDisk;
import dev.permacode.core.env.SystemScheduler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Only a file's owner may set its times, and a restored log may be another user's. */
class CopiedLogTest {
  private static final Address HERE = new Address("n", 1);
  private static final Owner OWNER = new Owner(1, 7, HERE, List.of(HERE));

  private static Folder folder(Path path) {
    return new Folder(new SystemScheduler(), new LocalDisk(path));
  }

  /** A small file is written within the tick of the clock in which it is made. */
  private static boolean passesForACopy(Path path) throws Exception {
    Path file = path.resolve(LogFile.NAME);
    Files.setLastModifiedTime(file, (FileTime) Files.getAttribute(file, "creationTime"));
    Object changed = Files.getAttribute(file, "unix:ctime");
    awaitNextTick(path);

    boolean copied = folder(path).open(OWNER).owner().copied();

    assertThat(Files.getAttribute(file, "unix:ctime")).as("its times are left").isEqualTo(changed);
    return copied;
  }

  private static void awaitNextTick(Path path) throws IOException {
    Path clock = path.resolve("clock");
    FileTime start = Files.getLastModifiedTime(Files.writeString(clock, "tick"));
    while (Files.getLastModifiedTime(clock).equals(start)) {
      Files.writeString(clock, "tock");
    }
  }

  @Test
  void aCopyIsToldFromItsOriginalWithoutSettingItsTimes(@TempDir Path original, @TempDir Path copy)
      throws Exception {
    Log log = new Log(OWNER, Snapshot.NONE);
    Folder written = folder(original);
    written.save(log.takeUnsaved(), log::snapshot);
    written.close();
    assumeThat(new LocalDisk(original).born(LogFile.NAME)).as("births are kept").isNotZero();
    assertThat(passesForACopy(original)).isFalse();

    Files.copy(original.resolve(LogFile.NAME), copy.resolve(LogFile.NAME));

    assertThat(passesForACopy(copy)).isTrue();
  }
}
