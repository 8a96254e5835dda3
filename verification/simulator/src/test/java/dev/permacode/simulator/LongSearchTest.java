package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.world.DiskSpeed;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Each node has one shard, whose search takes longer than a node may stand still. */
class LongSearchTest {
  @Test
  void aSearchThatStillReadsEarnsNoStrike() {
    Scene scene = new Scene(1, 3, 3, 32 << 20);
    Random random = new Random(1);
    List<String> known =
        Stream.generate(() -> new UUID(random.nextLong(), random.nextLong()).toString())
            .limit(240_000)
            .toList();
    scene.new Client().call(it -> it.dictionary(Cluster.DICTIONARY).load(Strings.of(known)));
    scene.world.runFor(Duration.ofSeconds(10));
    scene.cluster.runDisksAt(new DiskSpeed(60, 1 << 15, Duration.ofMillis(1), 64));
    // Only a new process has the smaller cache.
    for (Host host : scene.cluster.hosts()) {
      host.process().kill();
      host.startIfDown();
    }
    scene.world.runFor(Duration.ofMinutes(10));
    Strings hour = Strings.of(known.subList(0, 6_000));
    long start = scene.world.nanos();

    var load = scene.new Client().start(it -> it.dictionary(Cluster.DICTIONARY).load(hour));
    scene.world.runUntil(load::isDone, Duration.ofMinutes(10));

    assertThat(load).isCompleted();
    assertThat(scene.since(start)).as("the search is long").isGreaterThan(Duration.ofSeconds(40));
    assertThat(load.resultNow().result().strikes()).isZero();
  }
}
