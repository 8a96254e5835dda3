package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Permacode;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.protocol.ClusterStatus;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.world.Drive;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The three voters go back to old folders, while the two other nodes run on. */
class RestoredVotersTest {
  private static final Duration A_WHILE = Duration.ofSeconds(8);

  private final Scene scene = new Scene(1, 5, 10, 64 << 20);
  private final List<Drive.Image> backups;

  RestoredVotersTest() {
    scene.world.allowLoggedErrors(true);
    assertThat(load()).isCompleted();
    backups = scene.copyDisks();
  }

  private CompletableFuture<Long> load() {
    CompletableFuture<Long> load =
        scene.finish(scene.new Client().start(it -> scene.load(it.dictionary(Cluster.DICTIONARY))));
    scene.world.runFor(A_WHILE);
    return load;
  }

  private void restoreVoters() {
    for (int node = 0; node < 3; node++) {
      scene.host(node).stopWith(backups.get(node));
    }
    scene.cluster.hosts().forEach(Host::startIfDown);
    scene.world.runFor(A_WHILE);
  }

  private ClusterStatus status() {
    return scene.new Client().call(Permacode::status);
  }

  private static Kind failureOf(CompletableFuture<?> outcome) {
    return ((PermacodeException) outcome.exceptionNow()).kind();
  }

  @Test
  void aPlacementThatOnlyRunningNodesRememberIsToldOfAndEndsWithAResume() {
    scene.new Client()
        .call(
            it -> {
              it.drain(scene.host(4).address());
              return true;
            });
    scene.awaitStatus(
        status -> status.nodes().stream().anyMatch(it -> it.draining() && it.replicas() == 0));
    scene.world.runFor(A_WHILE);

    restoreVoters();

    assertThat(status().problems().toString()).contains("a move of replicas", "permacode resume");
    assertThat(status().problems().toString()).doesNotContain("copy its files");
    assertThat(failureOf(load())).isEqualTo(Kind.HALTED);
    scene.new Client().call(it -> it.resume(Cluster.DICTIONARY, 40));
    assertThat(load()).isCompleted();
    scene.awaitStatus(
        status ->
            status.problems().isEmpty() && status.dictionaries().getFirst().shardsDegraded() == 0);
  }

  @Test
  void aResumeThatHasCommittedIsNotRefusedWhenAHigherCodeTurnsUp() {
    Host slow = scene.host(3);
    Host late = scene.host(4);
    assertThat(load()).isCompleted();
    slow.losePower();
    assertThat(load()).isCompleted();
    late.process().pause();
    restoreVoters();
    // The resume waits for this one to give the lost version up.
    slow.process().pause();
    scene.world.runFor(A_WHILE);

    CompletableFuture<?> resume = scene.new Client().start(it -> it.resume(Cluster.DICTIONARY, 80));
    scene.world.runFor(Duration.ofMillis(500));
    assertThat(status().dictionaries().getFirst().version()).isEqualTo(2);
    assertThat(resume).isNotDone();
    late.process().resume();

    assertThat(failureOf(scene.finish(resume))).isEqualTo(Kind.OUTCOME_UNKNOWN);
    assertThat(resume.exceptionNow()).hasMessageContaining("up to 120");
  }
}
