package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Request;
import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Observer;
import dev.permacode.simulator.world.DiskSpeed;
import dev.permacode.simulator.world.SimProcess;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A holder comes late to a server whose segments are all built, and have left its cache. */
class SlowCopiesTest implements Observer {
  private final Scene scene = new Scene(1, 3, 192, 32 << 20);
  private boolean hasPaused;
  private int shardsGivenUp;

  @Test
  void manySlowReadsFailNoCopy() {
    scene.cluster.runDisksAt(new DiskSpeed(100_000, 1 << 30, Duration.ofNanos(100_000), 1));
    // Only a new process has the smaller cache.
    scene.cluster.hosts().forEach(host -> host.process().kill());
    IntStream.of(0, 1).forEach(node -> scene.host(node).startIfDown());
    scene.world.runFor(Duration.ofSeconds(40));
    scene.cluster.observe(this);
    Strings rows = Strings.of(IntStream.range(0, 10_000).mapToObj(i -> "id-" + i).toList());

    assertThat(scene.finish(scene.new Client().start(it -> it.dictionary("ids").load(rows))))
        .isCompleted();
    assertThat(hasPaused).isTrue();
    assertThat(shardsGivenUp).isZero();
  }

  @Override
  public void request(SimProcess from, SimProcess to, Request<?> request) {
    if (request instanceof NodeRequest.Stage && !to.equals(from) && !hasPaused) {
      Host leader = scene.cluster.leader().orElseThrow();
      hasPaused = true;
      to.pause();
      scene.world.after(
          Duration.ofMillis(500),
          () -> {
            leader.drive().slowBy(4_000);
            to.resume();
          });
    }
  }

  @Override
  public void reply(SimProcess from, SimProcess to, Request<?> request, Reply reply) {
    if (reply instanceof Reply.Staged staged) {
      shardsGivenUp += staged.failed().length;
    }
  }
}
