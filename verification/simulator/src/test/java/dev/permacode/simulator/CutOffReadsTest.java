package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Snapshot;
import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.testkit.KnownIssue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** New clients read while one node of three is cut off from the others, and misses a load. */
class CutOffReadsTest extends OperatedCluster {
  private static final Strings USERS =
      Strings.of(IntStream.range(0, 200).mapToObj(row -> "user-" + row).toList());

  CutOffReadsTest() {
    super(new Scene(1, 3, 3, 24, 1 << 30, true));
  }

  private long slowReadsOfForty(boolean isCutOffFromClients) {
    call(it -> it.dictionary(IDS).load(USERS));
    scene.world.runFor(A_WHILE);
    Host cutOff =
        cluster.hosts().stream().filter(it -> it.leadingTerm() == 0).findFirst().orElseThrow();
    Stream.concat(
            cluster.hosts().stream().map(Host::name),
            isCutOffFromClients ? Cluster.CLIENT_HOSTS.stream() : Stream.empty())
        .forEach(
            other -> {
              cluster.network.cut(other, cutOff.name());
              cluster.network.cut(cutOff.name(), other);
            });
    load(IDS, "one more");
    List<CompletableFuture<Strings>> reads = new ArrayList<>();
    for (int reader = 0; reader < 40; reader++) {
      reads.add(
          scene.new Client()
              .start(
                  it -> {
                    Snapshot latest = it.dictionary(IDS).latest();
                    return latest.decode(latest.encode(USERS));
                  }));
      scene.world.runFor(Duration.ofMillis(100));
    }
    scene.world.runFor(Duration.ofSeconds(15));
    return reads.stream().filter(it -> !it.isDone() || it.isCompletedExceptionally()).count();
  }

  @Test
  void theyPassOverANodeThatTheyCannotReach() {
    assertThat(slowReadsOfForty(true)).isZero();
  }

  @Test
  void andOverOneThatTheyCan() throws Exception {
    long slow = slowReadsOfForty(false);

    KnownIssue.expectFailure(
        "cut-off-node-holds-new-clients-reads-for-minutes", () -> assertThat(slow).isZero());
  }
}
