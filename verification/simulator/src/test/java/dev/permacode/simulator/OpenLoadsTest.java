package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Dictionary;
import dev.permacode.client.Load;
import dev.permacode.client.LoadOptions;
import dev.permacode.client.Permacode;
import dev.permacode.client.RowStream;
import dev.permacode.core.protocol.ClusterStatus;
import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.cluster.Cluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Small nodes take few open loads. The others wait in line, with a timeout of 20 s. */
class OpenLoadsTest {
  /** Each takes 400 bytes for a third of the 2,048 shards, out of 8 MiB. */
  private static final int ROOM = 31;

  private final Scene scene = new Scene(1, 3, 2048, 32 << 20);
  private final Scene.Client client = scene.new Client();
  private final Dictionary ids = client.open();
  private final List<Load> open = new ArrayList<>();

  OpenLoadsTest() {
    scene.awaitStatus(ClusterStatus::ready);
    while (open.size() < ROOM) {
      open.add(client.call(_ -> ids.begin(LoadOptions.defaults())));
    }
  }

  private CompletableFuture<Load> lineUp(Scene.Client writer) {
    var load = writer.start(it -> it.dictionary(Cluster.DICTIONARY).begin(LoadOptions.defaults()));
    scene.world.runFor(Duration.ofMillis(500));
    return load;
  }

  private void endOne() {
    client.call(
        _ -> {
          open.removeFirst().close();
          return true;
        });
  }

  @Test
  void noMoreOpenThanTheHeapHoldsAndTheWaitEndsIfNoneGetsFurther() {
    CompletableFuture<Load> extra = lineUp(client);
    ClusterStatus status = client.call(Permacode::status);
    assertThat(status.loads()).hasSize(ROOM);
    assertThat(status.problems()).anyMatch(it -> it.startsWith(ROOM + " loads are open already"));

    scene.world.runFor(Duration.ofSeconds(25));

    assertThat(extra).isCompletedExceptionally();
    assertThat(extra.exceptionNow()).hasMessageContaining(ROOM + " loads are open already");
  }

  @Test
  void loadsOpenInTurnHoweverLongTheLineTakes() {
    List<CompletableFuture<Load>> line =
        IntStream.range(0, 5).mapToObj(_ -> lineUp(client)).toList();

    for (int turn = 1; turn <= line.size(); turn++) {
      scene.world.runFor(Duration.ofSeconds(6));
      endOne();
      scene.world.runFor(Duration.ofSeconds(2));
      assertThat(line.subList(0, turn)).allSatisfy(load -> assertThat(load).isCompleted());
      assertThat(line.subList(turn, line.size())).noneMatch(CompletableFuture::isDone);
    }
  }

  @Test
  void oneWaitsForAsLongAsAnOpenLoadReads() {
    CompletableFuture<Load> extra = lineUp(client);
    RowStream rows = client.call(_ -> open.getFirst().newStream());

    for (int batch = 0; batch < 8; batch++) {
      Strings more = Strings.of(List.of("id-" + batch));
      client.call(
          _ -> {
            rows.add(more);
            return true;
          });
      scene.world.runFor(Duration.ofSeconds(5));
    }
    assertThat(extra).isNotDone();
    endOne();

    assertThat(scene.finish(extra)).isCompleted();
  }

  /** Its driver may be the very one that waits, to open a load of another column. */
  @Test
  void theHeartbeatsOfALoadWithACrewAreNoProgress() {
    client.call(_ -> open.getFirst().ticket());
    CompletableFuture<Load> extra = lineUp(client);

    assertThat(scene.finish(extra)).isCompletedExceptionally();
  }

  @Test
  void aWriterThatDiesInLineLosesItsPlace() {
    Scene.Client doomed = scene.new Client();
    var _ = lineUp(doomed);
    CompletableFuture<Load> next = lineUp(client);
    doomed.kill();
    endOne();

    assertThat(scene.finish(next)).isCompleted();
  }
}
