package dev.permacode.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a full disk leaves behind when it strikes while a voter writes down a new term. */
class FullDiskTest {
  @TempDir Path root;

  @Test
  void everyVoterKeepsItsLogWhenItsTermIsEmptied() throws IOException {
    try (TestCluster cluster = TestCluster.started(root, 3, TestCluster.SMALL)) {
      List<String> committed = cluster.commit("kept", 5);
      cluster.stop(0, 1, 2);
      for (int node = 0; node < 3; node++) {
        Files.write(cluster.files(node, "raft-meta").getFirst(), new byte[0]);
      }
      cluster.start(0, 1, 2);
      assertThat(cluster.settle(0, 1, 2)).containsAll(committed);
    }
  }

  @Test
  void votersThatCouldNotWriteTheirTermsElectALeaderOnceTheyCan() throws IOException {
    try (TestCluster cluster = TestCluster.started(root, 3, TestCluster.SMALL)) {
      List<String> committed = cluster.commit("kept", 5);
      int leader = cluster.leader();
      List<Path> obstacles = new ArrayList<>();
      for (int node = 0; node < 3; node++) {
        Path draft = cluster.files(node, "raft-meta").getFirst().resolveSibling("raft-meta.tmp");
        obstacles.add(Files.createDirectory(draft));
      }
      cluster.cutOff(leader);
      cluster.await(
          "an election to fail for want of a written term",
          () ->
              Arrays.stream(cluster.others(leader))
                  .anyMatch(
                      node -> cluster.node(node).waitingFor().orElse("").contains("its log")));
      cluster.reconnect(leader);
      for (Path obstacle : obstacles) {
        Files.deleteIfExists(obstacle);
      }
      cluster.commit("after");
      assertThat(cluster.settle(0, 1, 2)).containsAll(committed).contains("after");
    }
  }
}
