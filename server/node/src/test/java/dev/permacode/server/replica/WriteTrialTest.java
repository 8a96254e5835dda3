package dev.permacode.server.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Disk;
import dev.permacode.core.env.LocalDisk;
import dev.permacode.server.ForwardingFile;
import dev.permacode.server.ManualClock;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WriteTrialTest {
  private final ManualClock clock = new ManualClock();
  private final DiskWatch watch = new DiskWatch(clock);
  private long largestFile = 1 << 20;

  private Disk limited(Path folder) {
    return new LocalDisk(folder) {
      @Override
      public File create(String name) {
        return new ForwardingFile(super.create(name)) {
          @Override
          public void write(long position, byte[] from, int offset, int length) {
            if (position + length > largestFile) {
              throw PermacodeException.unavailable("File too large");
            }
            super.write(position, from, offset, length);
          }
        };
      }
    };
  }

  @Test
  void aLimitOnTheSizeOfFilesShowsForAsLongAsItLasts(@TempDir Path folder) {
    Disk disk = limited(folder);
    WriteTrial trial = new WriteTrial(clock, disk, watch, new LastLoad());
    try (Disk.File file = watch.watched(disk.create("large"))) {
      assertThatThrownBy(() -> file.write(largestFile, new byte[1], 0, 1));
    }

    trial.startIfDue();
    trial.startIfDue();
    assertThat(trial.trouble()).contains("large files", "File too large");

    largestFile *= 2;
    trial.startIfDue();
    assertThat(trial.trouble()).isEmpty();
    assertThat(disk.list()).containsExactly("large");
  }
}
