package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.ClientOptions;
import dev.permacode.client.Load;
import dev.permacode.client.LoadOptions;
import dev.permacode.client.LoadResult;
import dev.permacode.client.Permacode;
import dev.permacode.client.RowStream;
import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.testkit.KnownIssue;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The leader falls before a writer has heard of its commit, and the voters' syncs are slow. */
class SlowSyncsTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private final Scene scene = new Scene(1, 3, 4, 64 << 20);

  private CompletableFuture<LoadResult> commitWithSyncsOf(Duration time) {
    Scene.Client writer = scene.new Client();
    Permacode patient =
        scene.cluster.connect(writer.process, ClientOptions.defaults().withTimeout(PATIENCE));
    Load load =
        writer.call(
            _ -> {
              Load begun = patient.dictionary(Cluster.DICTIONARY).begin(LoadOptions.defaults());
              RowStream stream = begun.newStream();
              stream.add(Strings.of(List.of("apple")));
              stream.end();
              begun.prepare();
              return begun;
            });
    Host leader = scene.cluster.leader().orElseThrow();
    scene
        .cluster
        .hosts()
        .forEach(it -> scene.cluster.network.cut(it.name(), writer.process.host()));
    CompletableFuture<LoadResult> commit = writer.start(_ -> load.commit());
    scene.world.runFor(Duration.ofSeconds(3));
    assertThat(commit).isNotDone();
    Scene.Client reader =
        Stream.generate(() -> scene.new Client())
            .filter(it -> !it.process.host().equals(writer.process.host()))
            .findFirst()
            .orElseThrow();
    assertThat(reader.call(it -> it.dictionary(Cluster.DICTIONARY).latest()).version()).isOne();

    for (Host host : scene.cluster.hosts()) {
      host.drive()
          .beforeOperation(
              (operation, name) -> {
                if (operation.equals("sync") && name.startsWith(Host.CATALOG)) {
                  host.process().sleep(time);
                }
              });
    }
    leader.process().kill();
    scene.world.runFor(Duration.ofSeconds(3));
    leader.startIfDown();
    scene.cluster.network.mendAll();
    assertThat(scene.world.runUntil(commit::isDone, PATIENCE.multipliedBy(5))).isTrue();
    return commit;
  }

  @Test
  void aWriterHearsOfItsCommitIfEachTakesASecond() {
    assertThat(commitWithSyncsOf(Duration.ofSeconds(1))).isCompleted();
  }

  @Test
  void andIfEachTakesTen() throws Exception {
    CompletableFuture<LoadResult> commit = commitWithSyncsOf(Duration.ofSeconds(10));

    KnownIssue.expectFailure("resend-outlives-its-commit", () -> assertThat(commit).isCompleted());
  }
}
