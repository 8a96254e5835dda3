package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Dictionary;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.world.SimProcess;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Disks freeze, fill and die together under loads. Once they are mended, all is soon well. */
class MixedDiskFaultsTest {
  private static final Duration SOON = Duration.ofSeconds(15);

  static IntStream seeds() {
    return IntStream.rangeClosed(1, 6);
  }

  private static void harm(Host host, Random random, CompletableFuture<Boolean> thawed) {
    SimProcess process = host.process();
    switch (random.nextInt(5)) {
      case 0 ->
          host.drive()
              .beforeOperation(
                  (operation, _) -> {
                    if (operation.equals("sync")) {
                      process.join(thawed);
                    }
                  });
      case 1 -> host.drive().leaveRoomFor(0);
      case 2 -> host.drive().failOperations(100);
      default -> {}
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void loadsAndReplicasRecoverSoon(int seed) {
    Scene scene = new Scene(seed, 3 + seed % 3, 3, 12, 64 << 20, true, Duration.ofSeconds(20));
    scene.world.allowLoggedErrors(true);
    Random random = new Random(seed);
    Scene.Client writer = scene.new Client();
    Dictionary ids = writer.open();
    for (int round = 0; round < 3; round++) {
      CompletableFuture<Boolean> thawed = new CompletableFuture<>();
      scene.cluster.hosts().forEach(host -> harm(host, random, thawed));
      for (int left = random.nextInt(2, 15); left > 0; left--) {
        var _ = writer.start(_ -> scene.load(ids));
        scene.world.runFor(Duration.ofSeconds(2));
      }
      thawed.complete(true);
      scene.cluster.hosts().forEach(host -> host.drive().mend());
      scene.cluster.hosts().forEach(Host::startIfDown);
      long mended = scene.world.nanos();

      writer.call(_ -> scene.load(ids));
      scene.awaitStatus(
          status ->
              status.problems().isEmpty()
                  && status.dictionaries().getFirst().shardsDegraded() == 0);

      assertThat(scene.since(mended)).isLessThan(SOON);
    }
  }
}
