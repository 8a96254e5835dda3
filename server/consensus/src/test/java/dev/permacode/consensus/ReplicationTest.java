package dev.permacode.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.PermacodeException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(180)
class ReplicationTest {
  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void commitsInOrderAndRestartsFromASnapshotAtNewAddresses(int seats) {
    int[] all = IntStream.range(0, seats).toArray();
    try (TestCluster cluster = TestCluster.started(root, seats, TestCluster.SMALL)) {
      List<String> commands = cluster.commit("c", 150);
      assertThat(cluster.settle(all)).isEqualTo(commands);
      cluster.stop(all);
      assertThat(cluster.files(0, "snapshot.*[0-9]")).hasSize(1);
      assertThat(cluster.files(0, "log_0-.*")).isEmpty();

      cluster.host = "second";
      cluster.start(all);
      assertThat(cluster.settle(all)).isEqualTo(commands);
      assertThat(cluster.machine(0).restores).isEqualTo(1);
      byte[] count = cluster.node(cluster.leader()).submit(TestCluster.bytes("more")).join();
      assertThat(ByteBuffer.wrap(count).getInt()).isEqualTo(151);
    }
  }

  @Test
  void aFollowerFarBehindIsSentASnapshot() {
    try (TestCluster cluster = TestCluster.started(root, 3, TestCluster.SMALL)) {
      cluster.settle(0, 1, 2);
      int behind = cluster.others(cluster.leader())[0];
      cluster.cutOff(behind);
      List<String> commands = cluster.commit("a longer command, for many chunks ", 150);
      cluster.reconnect(behind);
      assertThat(cluster.settle(behind)).isEqualTo(commands);
      assertThat(cluster.machine(behind).restores).isPositive();

      cluster.stop(behind);
      cluster.start(behind);
      assertThat(cluster.settle(behind)).isEqualTo(commands);
      assertThat(cluster.files(behind, "damaged.*")).isEmpty();
    }
  }

  @Test
  void aLeaderThatIsCutOffConfirmsNothingAndItsLongTailIsOverruled() throws IOException {
    try (TestCluster cluster = TestCluster.started(root, 3, TestCluster.SMALL)) {
      cluster.commit("before");
      cluster.settle(0, 1, 2);
      int old = cluster.leader();
      cluster.node(old).barrier().join();
      cluster.cutOff(old);
      // Nothing was committed since the last barrier, which is when a stale read is tempting.
      CompletableFuture<Boolean> barrier = cluster.node(old).barrier();
      List<CompletableFuture<byte[]>> lost =
          IntStream.range(0, 300)
              .mapToObj(n -> cluster.node(old).submit(TestCluster.bytes("lost" + n)))
              .toList();
      assertThatThrownBy(barrier::join).hasCauseInstanceOf(PermacodeException.class);
      cluster.awaitWaitingFor(old, cluster.address(cluster.others(old)[0]) + " does not answer");

      List<String> after = cluster.commit("after", 150);
      cluster.reconnect(old);
      assertThat(cluster.settle(0, 1, 2)).hasSize(151).startsWith("before").containsAll(after);
      assertThat(lost).allMatch(CompletableFuture::isCompletedExceptionally);
      // If it led again, it would send a follower whatever its log still holds.
      cluster.stop(old);
      for (Path segment : cluster.files(old, "log_.*")) {
        assertThat(Files.readString(segment, StandardCharsets.ISO_8859_1)).doesNotContain("lost");
      }
    }
  }

  @Test
  void onlyTheLeaderTakesCommandsAndOnlyUpToTheLimit() {
    try (TestCluster cluster =
        TestCluster.started(root, 3, new Tuning(4096, 1 << 20, 4 << 20, 1 << 20))) {
      String largest = "x".repeat(RatisConsensus.MAX_COMMAND_BYTES);
      cluster.commit(largest);
      RatisConsensus follower = cluster.node(cluster.others(cluster.leader())[0]);
      assertThatThrownBy(follower.submit(new byte[1])::join).hasMessageContaining("does not lead");
      assertThatThrownBy(follower.barrier()::join).hasMessageContaining("does not lead");
      assertThatThrownBy(
              cluster.node(cluster.leader()).submit(TestCluster.bytes(largest + "x"))::join)
          .hasMessageContaining("over the limit");
      assertThat(cluster.settle(0, 1, 2).equals(List.of(largest))).isTrue();
      cluster.await("a snapshot for size alone", () -> !cluster.files(0, "snapshot.*").isEmpty());
    }
  }

  @Test
  void aVoterStopsRatherThanSkipACommand() {
    try (TestCluster cluster = TestCluster.started(root, 3, Tuning.DEFAULT)) {
      cluster.commit("first");
      cluster.settle(0, 1, 2);
      int victim = cluster.others(cluster.leader())[0];
      cluster.machine(victim).poison = "second";
      cluster.commit("second");
      cluster.commit("third");
      cluster.awaitWaitingFor(victim, "could not apply");
      assertThat(cluster.node(victim).rejoined()).isFalse();
      assertThat(cluster.machine(victim).commands()).containsExactly("first");
    }
  }

  @Test
  void garbageIsRefusedAndHarmsNothing() {
    try (TestCluster cluster = TestCluster.started(root, 3, Tuning.DEFAULT)) {
      AtomicReference<Envelope> seen = new AtomicReference<>();
      cluster.tap =
          (_, _, request) -> {
            seen.set(Envelope.parse(request));
            return null;
          };
      cluster.commit("before");
      cluster.settle(0, 1, 2);
      Envelope real = seen.get();
      Random random = new Random(1);
      for (int round = 0; round < 500; round++) {
        byte[] noise = new byte[1 + random.nextInt(60)];
        random.nextBytes(noise);
        Envelope.Topic topic = Envelope.Topic.values()[1 + round % 6];
        byte[] addressed =
            new Envelope(topic, real.from(), real.to(), real.roster(), ByteBuffer.wrap(noise))
                .toBytes();
        RatisConsensus target = cluster.node(real.to());
        assertThat(Envelope.parse(target.handle(addressed).join()).topic())
            .isEqualTo(Envelope.Topic.REFUSAL);
        for (byte[] malformed : List.of(noise, Arrays.copyOf(addressed, round % 40))) {
          assertThatThrownBy(target.handle(malformed)::join)
              .hasCauseInstanceOf(PermacodeException.class);
        }
      }
      cluster.commit("after");
      assertThat(cluster.settle(0, 1, 2)).containsExactly("before", "after");
    }
  }

  @Test
  void aFolderInUseOrMadeForOtherSeedsIsRefused() {
    try (TestCluster cluster = TestCluster.started(root, 1, Tuning.DEFAULT)) {
      cluster.commit("only");
      assertThatThrownBy(() -> new TestCluster(root, 1, Tuning.DEFAULT).start(0))
          .hasMessageContaining("Another node is using");
    }
    assertThatThrownBy(() -> new TestCluster(root, 3, Tuning.DEFAULT).start(0))
        .hasMessageContaining("as many seeds");
  }
}
