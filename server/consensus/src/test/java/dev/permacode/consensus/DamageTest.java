package dev.permacode.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class DamageTest {
  private static final Tuning TUNING = new Tuning(60, 1 << 20, 1024, 512);

  @TempDir Path root;

  enum Harm {
    SNAPSHOT_BIT,
    SNAPSHOT_LOST,
    CLOSED_SEGMENT_BIT,
    CLOSED_SEGMENT_CUT,
    CLOSED_SEGMENT_LOST,
    /** Makes the first record seem to run past the end of the file, as a torn one does. */
    OPEN_SEGMENT_LENGTH,
    META_GARBLED,
    META_LOST,
    ROSTER_BIT;

    void inflict(TestCluster cluster, int node) throws IOException {
      Path snapshot = cluster.files(node, "snapshot.*").getFirst();
      Path closed =
          cluster.files(node, "log_[0-9]+-.*").stream()
              .max(
                  Comparator.comparingLong(
                      file -> Long.parseLong(CatalogFolder.name(file).replaceAll(".*-", ""))))
              .orElseThrow();
      Path meta = cluster.files(node, "raft-meta").getFirst();
      switch (this) {
        case SNAPSHOT_BIT -> flip(snapshot, 20);
        case SNAPSHOT_LOST -> Files.delete(snapshot);
        case CLOSED_SEGMENT_BIT -> flip(closed, 100);
        case CLOSED_SEGMENT_CUT ->
            Files.write(closed, Arrays.copyOf(Files.readAllBytes(closed), 100));
        case CLOSED_SEGMENT_LOST -> Files.delete(closed);
        case OPEN_SEGMENT_LENGTH -> flip(openSegment(cluster, node), 8);
        case META_GARBLED -> Files.writeString(meta, "term=x\nvotedFor=\n");
        case META_LOST -> Files.delete(meta);
        case ROSTER_BIT -> flip(cluster.files(node, "voters").getFirst(), 12);
      }
    }
  }

  private static void flip(Path file, int offset) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[offset] ^= (byte) 0x80;
    Files.write(file, bytes);
  }

  private static Path openSegment(TestCluster cluster, int node) {
    return cluster.files(node, "log_inprogress.*").getFirst();
  }

  /**
   * Leaves each node with a snapshot, closed segments after it, and an open one of a few records.
   */
  private static List<String> fill(TestCluster cluster, int... nodes) {
    cluster.commit("c", 100);
    cluster.settle(nodes);
    cluster.stop(nodes);
    cluster.start(nodes);
    cluster.commit("d", 3);
    return cluster.settle(nodes);
  }

  @Test
  void everyKindOfDamageHealsFromTheOtherVoters() throws IOException {
    try (TestCluster cluster = TestCluster.started(root, 3, TUNING)) {
      List<String> commands = fill(cluster, 0, 1, 2);
      cluster.stop(2);
      Path sound = cluster.backUp(2);
      for (Harm harm : Harm.values()) {
        cluster.restore(2, sound);
        harm.inflict(cluster, 2);
        cluster.start(2);
        assertThat(cluster.settle(2)).as("%s", harm).isEqualTo(commands);
        assertThat(cluster.files(2, "damaged.*")).as("%s", harm).hasSize(1);
        cluster.stop(2);
      }
    }
  }

  @Test
  void aVoterAloneRefusesToStartOnDamageButDropsATornWrite() throws IOException {
    try (TestCluster cluster = TestCluster.started(root, 1, TUNING)) {
      List<String> commands = fill(cluster, 0);
      cluster.stop(0);
      Path sound = cluster.backUp(0);
      for (Harm harm : Harm.values()) {
        if (harm != Harm.ROSTER_BIT) {
          harm.inflict(cluster, 0);
          assertThatThrownBy(() -> cluster.start(0))
              .as("%s", harm)
              .hasMessageContaining("The catalog is damaged");
          cluster.restore(0, sound);
        }
      }
      tear(cluster, 0);
      cluster.start(0);
      assertThat(cluster.settle(0)).isEqualTo(commands);
    }
  }

  /** Adds the start of a record, and then the zeros that Ratis had laid down for the rest. */
  private static void tear(TestCluster cluster, int node) throws IOException {
    Path segment = openSegment(cluster, node);
    byte[] start = Arrays.copyOfRange(Files.readAllBytes(segment), 8, 20);
    Files.write(segment, Arrays.copyOf(start, 200), StandardOpenOption.APPEND);
  }

  @Test
  void aPowerLossThatTearsEveryLogLosesNothing() throws IOException {
    try (TestCluster cluster = TestCluster.started(root, 3, TUNING)) {
      List<String> commands = fill(cluster, 0, 1, 2);
      cluster.stop(0, 1, 2);
      for (int node = 0; node < 3; node++) {
        tear(cluster, node);
      }
      cluster.start(0, 1, 2);
      assertThat(cluster.settle(0, 1, 2)).isEqualTo(commands);
      assertThat(cluster.files(0, "damaged.*")).isEmpty();
    }
  }

  @Test
  void votersThatAreAllDamagedDoNotFoundAnEmptyCatalog() throws IOException {
    try (TestCluster cluster = TestCluster.started(root, 3, TUNING)) {
      fill(cluster, 0, 1, 2);
      cluster.stop(0, 1, 2);
      for (int node = 0; node < 3; node++) {
        Harm.SNAPSHOT_BIT.inflict(cluster, node);
      }
      cluster.start(0, 1, 2);
      cluster.awaitWaitingFor(0, "Restore one voter's catalog");
      cluster.assertNoLeader();
    }
  }

  @Test
  void aLeaderThatFindsItsSnapshotDamagedHealsInsteadOfSendingIt() throws IOException {
    try (TestCluster cluster = TestCluster.started(root, 3, TUNING)) {
      List<String> commands = fill(cluster, 0, 1, 2);
      int leader = cluster.leader();
      int wiped = cluster.others(leader)[0];
      cluster.stop(wiped);
      cluster.wipe(wiped);
      Harm.SNAPSHOT_BIT.inflict(cluster, leader);
      cluster.start(wiped);
      cluster.settle(wiped);
      assertThat(cluster.settle(0, 1, 2)).isEqualTo(commands);
      assertThat(cluster.files(leader, "damaged.*")).hasSize(1);
    }
  }
}
