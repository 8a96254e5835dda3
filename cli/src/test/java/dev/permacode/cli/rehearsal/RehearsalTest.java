package dev.permacode.cli.rehearsal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.cli.commands.Commands;
import dev.permacode.core.env.Address;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.core.security.PortSecurity;
import java.io.IOException;
import java.net.ConnectException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A process only logs that its rehearsal has failed, so nothing else would show a broken one. */
class RehearsalTest {
  private static MadeUpCluster newCluster() throws IOException {
    return new MadeUpCluster(
        new SystemScheduler(new UnloggedThreads()), PortSecurity.LOOPBACK_ONLY, Duration.ZERO);
  }

  @Test
  void aNodesScriptPlaysToItsEnd() throws IOException {
    try (MadeUpCluster cluster = newCluster()) {
      NodeScript script = new NodeScript(1, () -> {});
      script.play(cluster);
      script.playEncore(cluster);
      assertThat(cluster.client.status().history().committed()).isPositive();
      assertThat(cluster.client.list()).isEmpty();
    }
  }

  @Test
  void aWorkersScriptPlaysToItsEndAndLeavesNoFile(@TempDir Path spill) throws IOException {
    try (MadeUpCluster cluster = newCluster()) {
      new WorkerScript(spill, List.of(), Commands::run).play(cluster);
      assertThat(cluster.client.status().history().committed()).isPositive();
      assertThat(cluster.client.list()).isEmpty();
    }
    assertThat(spill).isEmptyDirectory();
  }

  @Test
  void realWorkEndsItAndClosesItsPorts() throws Exception {
    CompletableFuture<Address> begun = new CompletableFuture<>();
    CompletableFuture<Boolean> interrupted = new CompletableFuture<>();
    Rehearsal.Script endless =
        cluster -> {
          begun.complete(cluster.address());
          try {
            Thread.sleep(Duration.ofDays(1));
          } catch (InterruptedException expected) {
            interrupted.complete(true);
          }
        };
    try (var _ =
        new Rehearsal(
            PortSecurity.LOOPBACK_ONLY, Duration.ofDays(1), () -> true, begun::isDone, endless)) {
      assertThat(interrupted.get(2, TimeUnit.MINUTES)).isTrue();
    }
    Address address = begun.resultNow();
    assertThatThrownBy(() -> new Socket(address.host(), address.port()).close())
        .isInstanceOf(ConnectException.class);
  }
}
