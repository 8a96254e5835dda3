package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Dictionary;
import dev.permacode.client.Load;
import dev.permacode.client.LoadOptions;
import dev.permacode.client.RowStream;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.cluster.Host;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A name passes to another dictionary, and not everyone hears of it. */
class SwappedNamesTest extends ScriptedCluster {
  private final Host stale;

  SwappedNamesTest() {
    super(new Scene(1, 3, 2, 1 << 30));
    create("next");
    load(IDS, "apple");
    load("next", "banana");
    scene.world.runFor(Duration.ofSeconds(2));
    stale = cluster.leader().orElseThrow();
  }

  private void swapNames() {
    call(
        it -> {
          it.rename(IDS, "old");
          it.rename("next", IDS);
          return true;
        });
  }

  private void cutOff(Host host) {
    for (Host other : cluster.hosts()) {
      cluster.network.cut(host.name(), other.name());
      cluster.network.cut(other.name(), host.name());
    }
    scene.world.runFor(A_WHILE);
  }

  private static String firstOf(Dictionary dictionary) {
    return dictionary.at(1).decode(new Codes(new long[] {1})).text(0);
  }

  @Test
  void aClientOfAVoterThatIsCutOffOpensTheNewDictionary() {
    cutOff(stale);
    swapNames();

    assertThat(scene.new Client(stale.address()).<String>call(it -> firstOf(it.dictionary(IDS))))
        .isEqualTo("banana");
    assertThat(
            scene.new Client(stale.address())
                .<Long>call(it -> scene.load(it.dictionary(IDS).fixed())))
        .isEqualTo(2);
  }

  @Test
  void aKeptDictionaryFindsWhoHasItsName() {
    Scene.Client gateway = scene.new Client(stale.address());
    Dictionary kept = gateway.open();
    cutOff(stale);
    swapNames();

    assertThat(gateway.<String>call(_ -> firstOf(kept.fixedAnew()))).isEqualTo("banana");
  }

  @Test
  void withNoLeaderTheVoterThatKnowsMostIsBelieved() {
    cutOff(stale);
    swapNames();
    scene.world.runFor(Duration.ofSeconds(1));
    cutOff(cluster.leader().orElseThrow());

    assertThat(scene.new Client(stale.address()).<String>call(it -> firstOf(it.dictionary(IDS))))
        .isEqualTo("banana");
  }

  @Test
  void anOpenLoadBeginsItsNextAttemptAfterARename() {
    Scene.Client writer = scene.new Client();
    Dictionary ids = writer.open();
    LoadOptions hour = LoadOptions.defaults().withId("hour");
    Load load = writer.call(_ -> ids.begin(hour));
    swapNames();
    writer.pauseFor(Scene.LIMIT.multipliedBy(2));

    long version =
        writer.call(
            _ -> {
              RowStream rows = load.newStream();
              rows.add(Strings.of(List.of("cherry")));
              rows.end();
              return load.commit().version();
            });

    assertThat(this.<Long>call(it -> it.dictionary("old").latest().version())).isEqualTo(version);
  }
}
