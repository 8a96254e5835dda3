package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.cluster.Host;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A load is confirmed on two of three replicas, and both lose it before the third has a copy. */
class TwoLostCopiesTest extends ScriptedCluster {

  TwoLostCopiesTest() {
    super(new Scene(1, 3, 1, 64 << 20));
    scene.host(2).process().pause();
    assertThat(load(IDS, "apple")).isOne();
    cluster.hosts().forEach(Host::losePower);
    for (Host host : cluster.hosts().subList(0, 2)) {
      host.drive().packs().forEach(host.drive()::loseFile);
    }
    cluster.hosts().forEach(Host::startIfDown);
    scene.world.runFor(A_WHILE);
  }

  @Test
  void thereIsNoMissAndNoSecondCode() {
    failure(Kind.UNAVAILABLE, it -> it.dictionary(IDS).at(1).find(Strings.of(List.of("apple"))));
    failure(Kind.UNAVAILABLE, it -> load(it, IDS, "apple"));
  }
}
