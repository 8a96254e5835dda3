package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Dictionary;
import dev.permacode.simulator.cluster.Observer;
import dev.permacode.simulator.world.Damage;
import dev.permacode.simulator.world.Drive;
import dev.permacode.simulator.world.SimProcess;
import dev.permacode.storage.StoredFile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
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
    Drive.Image image = scene.host(0).drive().currentImage();
    NavigableMap<String, byte[]> files = new TreeMap<>(image.files());
    scene.host(0).drive().packs().forEach(files::remove);
    scene.host(0).stopWith(new Drive.Image(files, image.births()));
    scene.host(0).startIfDown();
    Drive drive = scene.host(0).drive();
    List<String> spoilt = new ArrayList<>();
    List<Integer> packsHeld = new ArrayList<>();
    scene.cluster.observe(
        new Observer() {
          @Override
          public void disk(SimProcess process, String operation, String file) {
            if (process.equals(scene.host(0).process())
                && operation.equals("sync")
                && file.contains(StoredFile.SUFFIX)
                && spoilt.size() < SPOILT) {
              spoilt.add(file.replace(StoredFile.UNFINISHED, ""));
              packsHeld.add(drive.packs().size());
              drive.damage(file, new Damage(Damage.Shape.BIT_FLIPS, 18, 19));
            }
          }
        });

    scene.world.runFor(Duration.ofSeconds(30));

    assertThat(spoilt).hasSize(SPOILT);
    assertThat(packsHeld).allMatch(count -> count <= 1);
    assertThat(drive.packs()).hasSize(1).doesNotContainAnyElementsOf(spoilt);
    assertThat(client.call(_ -> ids.verify(1)).problems()).isEmpty();
  }
}
