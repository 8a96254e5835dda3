package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Dictionary;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Observer;
import dev.permacode.simulator.world.Damage;
import dev.permacode.simulator.world.DiskError;
import dev.permacode.simulator.world.SimProcess;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A pack file that can't be opened, or that takes the room which its repair needs. */
class BadFileTest implements Observer {
  private static final Duration WHILE = Duration.ofSeconds(10);

  private final Scene scene = new Scene(1, 3, 4, 64 << 20);
  private final Scene.Client client = scene.new Client();
  private final Dictionary ids = client.open();
  private final Host odd = scene.host(2);
  private String bad = "";
  private boolean unopenable;

  @BeforeEach
  void load() {
    client.call(_ -> scene.load(ids));
    scene.world.runFor(Duration.ofSeconds(2));
    bad = odd.drive().packs().getFirst();
    scene.cluster.observe(this);
  }

  @Override
  public void disk(SimProcess process, String operation, String file) {
    if (!process.equals(odd.process()) || !file.equals(bad)) {
      return;
    }
    if (unopenable) {
      odd.drive().failNext(DiskError.REFUSAL);
    } else if (operation.equals("delete")) {
      odd.drive().mend();
    }
  }

  private void assertHealed() {
    scene.world.runFor(WHILE);
    assertThat(client.call(_ -> ids.verify(1)).problems()).isEmpty();
  }

  private void restart() {
    odd.losePower();
    odd.startIfDown();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneThatCannotBeOpenedIsCopiedAfresh(boolean foundAtAStart) {
    unopenable = true;
    if (foundAtAStart) {
      restart();
    }

    assertHealed();
  }

  @Test
  void aNodeStartsThoughItsCheckTimesCannotBeOpened() {
    bad = "checks";
    unopenable = true;
    restart();
    scene.world.runFor(WHILE);

    assertThat(odd.process().isAlive()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRuinedOneMakesRoomOnceBothOtherHoldersHaveItsStrings(boolean foundAtAStart) {
    odd.drive().leaveRoomFor(odd.drive().size(bad) / 2);
    if (foundAtAStart) {
      odd.losePower();
      ruin();
      odd.startIfDown();
    } else {
      scene.host(1).losePower();
      ruin();
      scene.world.runFor(WHILE);
      assertThat(odd.drive().packs()).contains(bad);
      scene.host(1).startIfDown();
    }

    assertHealed();
  }

  @Test
  void oneThatOnlyFailsToReadIsKeptOnAFullDisk() {
    odd.drive().leaveRoomFor(0);
    odd.drive().failReadsOf(bad);
    restart();
    scene.world.runFor(WHILE);

    assertThat(odd.drive().packs()).contains(bad);
  }

  private void ruin() {
    odd.drive().damage(bad, new Damage(Damage.Shape.CUT_SHORT, 10, 11));
  }
}
