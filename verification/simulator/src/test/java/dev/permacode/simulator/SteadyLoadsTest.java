package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Dictionary;
import dev.permacode.client.Load;
import dev.permacode.client.LoadOptions;
import dev.permacode.client.Permacode;
import dev.permacode.client.RowStream;
import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.cluster.Host;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Neither busy writers nor idle ones keep other work from finishing. */
class SteadyLoadsTest {
  private final Scene scene = new Scene(1, 4, 8, 64 << 20);
  private long version;

  @Test
  void aDeadNodesReplicasAreRebuiltBesideSmallLoads() {
    rebuildBesideSmallLoads(Host::losePower);
  }

  @Test
  void soAreThoseOfAMachineThatRefusesNoCall() {
    rebuildBesideSmallLoads(host -> host.process().pause());
  }

  private void rebuildBesideSmallLoads(Consumer<Host> fault) {
    for (int writers = 0; writers < 6; writers++) {
      Scene.Client writer = scene.new Client();
      Dictionary ids = writer.open();
      var _ =
          writer.start(
              _ -> {
                while (true) {
                  version = scene.load(ids);
                }
              });
    }
    assertThat(scene.world.runUntil(() -> version >= 10, Scene.LIMIT)).isTrue();
    Host lost = scene.host(3);
    fault.accept(lost);
    Scene.Client operator = scene.new Client();
    operator.call(
        it -> {
          it.drain(lost.address());
          return true;
        });
    long drained = scene.world.nanos();
    scene.awaitStatus(status -> status.nodes().size() == 3);

    assertThat(scene.since(drained)).isLessThan(Duration.ofSeconds(15));
    long reached = version;
    assertThat(scene.world.runUntil(() -> version > reached + 10, Scene.LIMIT)).isTrue();
  }

  private static Load begin(Dictionary dictionary, int part) {
    return dictionary.begin(LoadOptions.defaults().withId("hour").withPart(part, 2));
  }

  private static long commit(Load load, RowStream rows) {
    rows.add(Strings.of(List.of("last")));
    rows.end();
    return load.commit().version();
  }

  private CompletableFuture<Long> commitPart(int part) {
    Scene.Client writer = scene.new Client();
    Dictionary ids = writer.open();
    return writer.start(
        _ -> {
          Load load = begin(ids, part);
          return commit(load, load.newStream());
        });
  }

  @Test
  void aPartThatStallsOnItsInputIsNamedWhenTheOthersTimeOut() {
    Scene.Client stalled = scene.new Client();
    Dictionary ids = stalled.open();
    stalled.call(_ -> begin(ids, 0));

    assertThat(scene.finish(commitPart(1)).exceptionNow())
        .hasMessageContainingAll("no progress", "part 0 of 2", "has read nothing");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPartThatReadsSlowlyIsWaitedFor(boolean isSecondRun) {
    if (isSecondRun) {
      Scene.Client stalled = scene.new Client();
      Dictionary first = stalled.open();
      stalled.call(_ -> begin(first, 0));
      scene.world.runFor(Duration.ofSeconds(2));
    }
    Scene.Client slow = scene.new Client();
    Dictionary ids = slow.open();
    Load load = slow.call(_ -> begin(ids, 0));
    RowStream rows = slow.call(_ -> load.newStream());
    CompletableFuture<Long> other = commitPart(1);
    for (int row = 0; row < 8; row++) {
      scene.world.runFor(Duration.ofSeconds(10));
      rows.add(Strings.of(List.of("row-" + row)));
    }

    long committed = slow.call(_ -> commit(load, rows));
    assertThat(committed).isOne();
    assertThat(scene.finish(other)).isCompletedWithValue(1L);
  }

  @Test
  void aStalledLoadIsAbortedAndCanStillBeFinished() {
    Scene.Client stalled = scene.new Client();
    Dictionary ids = stalled.open();
    Load load = stalled.call(_ -> ids.begin(LoadOptions.defaults()));
    scene.world.runFor(Scene.LIMIT.plusSeconds(5));

    assertThat(stalled.call(Permacode::status).history().aborted()).isOne();
    long committed = stalled.call(_ -> commit(load, load.newStream()));
    assertThat(committed).isOne();
  }
}
