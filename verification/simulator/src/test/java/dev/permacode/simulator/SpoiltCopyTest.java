package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Dictionary;
import dev.permacode.simulator.world.Damage;
import dev.permacode.simulator.world.Drive;
import dev.permacode.storage.StoredFile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node has lost its strings, and its disk spoils the first copies that it fetches. */
class SpoiltCopyTest {
  private static final int SPOILT = 4;

  @Test
  void theyAreFoundAtOnceAndDoNotPileUp() {
    Scene scene = new Scene(1, 3, 1, 64 << 20);
    Scene.Client client = scene.new Client();
    Dictionary ids = client.open();
    client.call(_ -> scene.load(ids));
    scene.world.runFor(Duration.ofSeconds(12));
    Drive drive = scene.host(0).drive();
    List<String> spoilt = new ArrayList<>();
    List<Integer> packsHeld = new ArrayList<>();
    drive.beforeOperation(
        (operation, file) -> {
          if (operation.equals("sync")
              && file.contains(StoredFile.SUFFIX)
              && spoilt.size() < SPOILT) {
            spoilt.add(file.replace(StoredFile.UNFINISHED, ""));
            packsHeld.add(drive.packs().size());
            drive.damage(file, new Damage(Damage.Shape.BIT_FLIPS, 18, 19));
          }
        });

    drive.packs().forEach(drive::loseFile);
    scene.world.runFor(Duration.ofSeconds(30));

    assertThat(spoilt).hasSize(SPOILT);
    assertThat(packsHeld).allMatch(count -> count <= 1);
    assertThat(drive.packs()).hasSize(1).doesNotContainAnyElementsOf(spoilt);
    assertThat(client.call(_ -> ids.verify(1)).problems()).isEmpty();
  }
}
