package dev.permacode.simulator.world;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.env.Disk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class WorldTest {
  private static final Duration SECOND = Duration.ofSeconds(1);

  private final World world = new World(1, null);
  private final SimProcess process = new SimProcess(world, "a");
  private final List<String> steps = new ArrayList<>();

  @Test
  void aPausedProcessCarriesOnAndAKilledOneDoesNot() {
    process.execute(
        () -> {
          while (steps.add("step")) {
            process.sleep(SECOND);
          }
        });
    world.runFor(Duration.ofMillis(500));
    process.pause();
    world.runFor(Duration.ofMinutes(1));
    assertThat(steps).hasSize(1);
    process.resume();
    world.runFor(Duration.ofMillis(500));
    process.kill();
    world.runFor(Duration.ofMinutes(1));
    assertThat(steps).hasSize(2);
  }

  @Test
  void othersRunDuringASyncUnlessItHoldsAMonitor() {
    Disk disk = new Drive(world).mount(process);
    process.execute(
        () -> {
          world.after(Duration.ZERO, () -> steps.add("other"));
          synchronized (steps) {
            disk.syncDirectory();
            steps.add("locked");
          }
          disk.syncDirectory();
          steps.add("unlocked");
        });
    world.runFor(SECOND);
    assertThat(steps).containsExactly("locked", "other", "unlocked");
  }

  @Test
  void waitingOnANetworkThreadFailsTheRun() {
    process.after(SECOND, () -> process.sleep(SECOND));
    assertThatThrownBy(() -> world.runFor(Duration.ofMinutes(1))).hasMessageContaining("waits in");
  }

  @Test
  void aPowerLossKeepsWhatWasSyncedAndMayDoAnythingToTheRest() {
    Drive drive = new Drive(world);
    Disk disk = drive.mount(process);
    byte[] ones = new byte[4_096];
    Arrays.fill(ones, (byte) 1);
    Disk.File kept = disk.create("kept");
    kept.write(0, ones, 0, ones.length);
    kept.sync();
    disk.syncDirectory();
    disk.create("unsynced").write(0, ones, 0, ones.length);
    Set<String> fates = new HashSet<>();
    for (int losses = 0; losses < 200; losses++) {
      Drive.Image image = drive.imageAfterPowerLoss();
      assertThat(image.files().get("kept")).isEqualTo(ones);
      byte[] left = image.files().get("unsynced");
      fates.add(
          left == null
              ? "gone"
              : left.length < ones.length ? "short" : Arrays.equals(left, ones) ? "whole" : "torn");
    }
    assertThat(fates).containsExactlyInAnyOrder("gone", "short", "whole", "torn");
  }

  @Test
  void aFileThatIsReplacedBeforeItsNameIsSyncedStaysReplaced() {
    Drive drive = new Drive(world);
    Disk disk = drive.mount(process);
    Disk.File file = disk.create("record.tmp");
    file.write(0, new byte[1], 0, 1);
    file.sync();
    disk.rename("record.tmp", "record");
    drive.damage("record", new Damage(Damage.Shape.REPLACED, 0, 1));
    disk.syncDirectory();
    assertThat(drive.imageAfterPowerLoss().files().get("record")).containsExactly(1);
  }
}
