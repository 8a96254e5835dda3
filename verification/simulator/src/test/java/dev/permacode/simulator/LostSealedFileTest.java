package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Permacode;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.world.Damage;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The only voter loses its sealed files, which costs no more than the versions in them. */
class LostSealedFileTest extends ScriptedCluster {
  LostSealedFileTest() {
    super(new Scene(1, 3, 1, 2, 1 << 30));
    create("other");
    load(IDS, "first");
    scene.world.runFor(A_WHILE);
  }

  private List<String> sealVersions() {
    IntStream.range(0, 40).forEach(number -> load(IDS, "value-" + number));
    Host voter = scene.host(0);
    List<String> sealed =
        voter.drive().names().stream().filter(name -> name.contains("sealed-")).toList();
    assertThat(sealed).isNotEmpty();
    return sealed;
  }

  private void sealVersionsAndLoseThem() {
    sealVersions().forEach(scene.host(0).drive()::loseFile);
  }

  @Test
  void anyOneOfThemIsMended() {
    Host voter = scene.host(0);
    for (String name : sealVersions()) {
      voter.drive().damage(name, new Damage(Damage.Shape.BIT_FLIPS, 18, 19));
      call(it -> it.dictionary(IDS).verify(41));
      scene.world.runFor(A_WHILE);
      assertThat(call(it -> it.dictionary(IDS).verify(41)).problems()).as(name).isEmpty();
    }
    voter.losePower();
    voter.startIfDown();
    scene.world.runFor(A_WHILE);

    assertThat(call(it -> it.dictionary(IDS).verify(2)).problems()).isEmpty();
  }

  @Test
  void statusAndCreateGoOn() {
    sealVersionsAndLoseThem();
    assertThat(call(Permacode::status).nodes()).hasSize(3);
    create("new");
  }

  @Test
  void aNodeThatLastSawOneOfThoseVersionsStopsNoOtherDictionary() {
    scene.host(2).losePower();
    sealVersionsAndLoseThem();
    scene.host(2).startIfDown();
    scene.world.runFor(A_WHILE);

    assertThat(load("other", "apple")).isEqualTo(1);
    call(it -> it.drop(IDS));
  }
}
