package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Permacode;
import dev.permacode.client.Snapshot;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Host;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A reader reaches every voter, and stands still after it has asked one that is cut off. */
class PausedReaderTest extends OperatedCluster {
  private static final Codes FIRST = new Codes(new long[] {1});

  private final Host stale = scene.host(0);
  private final Scene.Client reader = scene.new Client(stale.address());

  PausedReaderTest() {
    super(new Scene(1, 3, 3, 1, 1 << 30, false));
    create("next");
    load(IDS, "apple");
    load("next", "banana");
    scene.world.runFor(A_WHILE);
  }

  private void cutOff() {
    for (Host other : cluster.hosts().subList(1, 3)) {
      cluster.network.cut(stale.name(), other.name());
      cluster.network.cut(other.name(), stale.name());
    }
    scene.world.runFor(A_WHILE);
  }

  private <T> T withAPauseAfter(int millis, Function<Permacode, T> read) {
    CompletableFuture<T> result = reader.start(read);
    scene.world.runFor(Duration.ofMillis(millis));
    reader.pauseFor(Duration.ofMillis(4200));
    return scene.finish(result).resultNow();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5, 20})
  void itGetsNoFormerDictionaryOfAName(int millis) {
    cutOff();
    run(it -> it.rename(IDS, "old"));
    run(it -> it.rename("next", IDS));

    Strings first = withAPauseAfter(millis, it -> it.dictionary(IDS).at(1).decode(FIRST));

    assertThat(first.text(0)).isEqualTo("banana");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5, 20})
  void itGetsNoErasedValue(int millis) {
    Snapshot old = reader.call(it -> it.dictionary(IDS).at(1));
    cutOff();
    Cluster.CLIENT_HOSTS.forEach(client -> cluster.network.cut(client, stale.name()));
    call(it -> it.dictionary(IDS).latest().erase(FIRST).awaitHidden());
    Cluster.CLIENT_HOSTS.forEach(client -> cluster.network.mend(client, stale.name()));

    assertThat(withAPauseAfter(millis, _ -> old.decode(FIRST)).nullCount()).isOne();
  }
}
