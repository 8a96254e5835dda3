package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Dictionary;
import dev.permacode.simulator.cluster.Host;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A client looks a name up for each pinned read, as a gateway does, while there is no leader. */
class LeaderlessReadsTest extends OperatedCluster {
  private final Scene.Client gateway = scene.new Client();
  private final Dictionary named;

  LeaderlessReadsTest() {
    super(new Scene(1, 3, 3, 1, 1 << 30, true));
    create("next");
    load(IDS, "apple");
    load("next", "banana");
    named = gateway.open();
    scene.world.runFor(A_WHILE);
  }

  private long lookUp() {
    return gateway.call(_ -> named.fixedAnew().id());
  }

  @ParameterizedTest
  @CsvSource({"2, false", "2, true", "3, false", "3, true"})
  void oneSearchServesManyCalls(int voters, boolean areSilent) {
    for (Host host : cluster.hosts().subList(0, voters)) {
      if (areSilent) {
        host.process().pause();
      } else {
        host.losePower();
      }
    }
    scene.world.runFor(A_WHILE);
    lookUp();

    int calls = 0;
    for (long start = scene.world.nanos(); scene.since(start).compareTo(A_WHILE) < 0; calls++) {
      assertThat(lookUp()).isEqualTo(named.id());
      scene.world.runFor(Duration.ofMillis(20));
    }

    // A search for each call would allow ten.
    assertThat(calls).isGreaterThan(100);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 700, 1400, 2100})
  void aRenameAsSoonAsALeaderIsBackIsSeenByTheNextCall(int millis) {
    long next = call(it -> it.dictionary("next").id());
    List<Host> paused = cluster.hosts().subList(0, 2);
    paused.forEach(host -> host.process().pause());
    scene.world.runFor(A_WHILE);
    lookUp();
    scene.world.runFor(Duration.ofMillis(millis));
    lookUp();

    paused.forEach(host -> host.process().resume());
    run(it -> it.rename(IDS, "old"));
    run(it -> it.rename("next", IDS));

    assertThat(lookUp()).isEqualTo(next);
  }
}
