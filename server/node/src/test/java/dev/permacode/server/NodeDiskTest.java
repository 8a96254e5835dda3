package dev.permacode.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.env.Disk;
import dev.permacode.core.env.LocalDisk;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.SystemScheduler;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeDiskTest {
  /** A default that it inherits would hide the real disk's answer from the whole node. */
  @Test
  void everyMethodReachesTheRealDisk() {
    assertThat(Arrays.stream(NodeDisk.class.getMethods()).map(Method::getDeclaringClass))
        .doesNotContain(Disk.class);
  }

  @Test
  void noNameChangesOnceItIsClosed(@TempDir Path folder) {
    NodeDisk disk = new NodeDisk(new SystemScheduler(), new LocalDisk(folder));
    disk.create("old").close();
    disk.close();

    assertThatThrownBy(() -> disk.create("new")).hasMessageContaining("stopping");
    assertThatThrownBy(() -> disk.createBulk("new")).hasMessageContaining("stopping");
    assertThatThrownBy(() -> disk.rename("old", "new")).hasMessageContaining("stopping");
    disk.delete("old");
    assertThat(disk.list()).containsExactly("old");
  }

  @Test
  void closingWaitsForAChangeThatHasBegun(@TempDir Path folder) {
    Scheduler scheduler = new SystemScheduler();
    CompletableFuture<Boolean> begun = new CompletableFuture<>();
    Disk slow =
        new LocalDisk(folder) {
          @Override
          public void rename(String from, String to) {
            begun.complete(true);
            scheduler.sleep(Duration.ofMillis(200));
            super.rename(from, to);
          }
        };
    NodeDisk disk = new NodeDisk(scheduler, slow);
    disk.create("old").close();
    scheduler.execute(() -> disk.rename("old", "new"));
    begun.join();
    disk.close();

    assertThat(disk.list()).containsExactly("new");
  }
}
