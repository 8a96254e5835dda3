package dev.permacode.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.client.Dictionary;
import dev.permacode.client.Permacode;
import dev.permacode.core.strings.Strings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VoterDrainTest {
  @TempDir Path folder;

  private static long load(Dictionary dictionary, String value) {
    return dictionary.load(Strings.of(List.of(value))).codes().get(0);
  }

  @Test
  void aDrainedVotersSuccessorKeepsTheCatalogGoing() {
    try (LocalNodes nodes = new LocalNodes(folder, 4)) {
      Permacode client = nodes.client();
      Dictionary users = client.create("users");
      assertThat(load(users, "a")).isEqualTo(1);
      client.drain(nodes.address(0));
      LocalNodes.await(
          () -> client.status().nodes().stream().anyMatch(node -> node.replicas() == 0));
      // A cold start needs every voter, so it works only if node 0 is no longer one.
      List.of(0, 1, 2, 3).forEach(nodes::stop);
      List.of(1, 2, 3).forEach(nodes::start);
      assertThat(load(users, "b")).isEqualTo(2);
    }
  }

  @Test
  void aLostVoterIsNotWaitedForAfterAFullStop() {
    try (LocalNodes nodes = new LocalNodes(folder, 3)) {
      nodes.keepWitness();
      assertThat(load(nodes.client().create("users"), "a")).isEqualTo(1);
      List.of(0, 1, 2).forEach(nodes::stop);
      List.of(0, 1).forEach(nodes::start);
      nodes.add();
      Permacode client = nodes.client();

      assertThat(load(client.dictionary("users"), "b")).isEqualTo(2);
    }
  }

  private static List<String> votersOnceWell(Permacode client) {
    LocalNodes.await(() -> client.status().problems().isEmpty());
    return client.status().nodes().stream()
        .filter(node -> node.voter())
        .map(node -> node.address())
        .toList();
  }

  @Test
  void aSpareThatHasJoinedBeforeTakesTheVoteOfOneThatIsGone() {
    try (LocalNodes nodes = new LocalNodes(folder, 4)) {
      assertThat(load(nodes.client().create("users"), "a")).isEqualTo(1);
      List.of(0, 1, 2).forEach(nodes::stop);
      List.of(1, 2).forEach(nodes::start);
      Permacode client = nodes.client();

      client.drain(nodes.address(0));
      assertThat(votersOnceWell(client)).contains(nodes.address(3).toString()).hasSize(3);
      assertThat(load(client.dictionary("users"), "b")).isEqualTo(2);
    }
  }

  @Test
  void aVoterThatIsDownGivesUpItsVoteBeforeOneThatRuns() {
    try (LocalNodes nodes = new LocalNodes(folder, 4)) {
      Permacode client = nodes.client();
      Dictionary users = client.create("users");
      nodes.add();
      LocalNodes.await(() -> client.status().nodes().size() == 5);
      nodes.stop(2);
      LocalNodes.await(() -> client.status().nodes().stream().anyMatch(node -> !node.up()));
      CompletableFuture<Void> first =
          CompletableFuture.runAsync(() -> client.drain(nodes.address(0)));
      LocalNodes.await(() -> client.status().nodes().stream().anyMatch(node -> node.draining()));
      client.drain(nodes.address(2));
      first.join();
      assertThat(client.status().nodes())
          .filteredOn(node -> node.voter())
          .hasSize(3)
          .noneMatch(node -> node.draining());
      assertThat(load(users, "a")).isEqualTo(1);
    }
  }

  @Test
  void aVoterAtANewAddressKeepsItsVote() {
    try (LocalNodes nodes = new LocalNodes(folder, 3)) {
      Permacode client = nodes.client();
      Dictionary users = client.create("users");
      nodes.stop(2);
      nodes.readdress(2);
      nodes.start(2);
      LocalNodes.await(() -> votersOnceWell(client).contains(nodes.address(2).toString()));
      nodes.stop(0);
      nodes.start(0);
      assertThat(load(users, "a")).isEqualTo(1);
    }
  }

  @Test
  void aCopyOfTheClusterLeavesTheOriginalAlone() throws IOException {
    Path originals = folder.resolve("original");
    try (LocalNodes nodes = new LocalNodes(originals, 4)) {
      Permacode client = nodes.client();
      Dictionary users = client.create("users");
      assertThat(load(users, "a")).isEqualTo(1);
      client.drain(nodes.address(0));
      List<String> voters = votersOnceWell(client);
      List.of(0, 1, 2, 3).forEach(nodes::stop);
      LostHistoryTest.copy(originals, folder.resolve("copy"));
      List.of(0, 1, 2, 3).forEach(nodes::start);

      try (LocalNodes copies = new LocalNodes(folder.resolve("copy"), 4)) {
        Permacode other = copies.client();
        assertThat(other.resumeWithNothingLost()).containsOnlyKeys("users");
        assertThat(votersOnceWell(other)).hasSize(3).doesNotContainAnyElementsOf(voters);
        assertThat(other.status().cluster()).isNotEqualTo(client.status().cluster());
        assertThat(load(other.dictionary("users"), "b")).isEqualTo(2);
        assertThat(load(other.dictionary("users"), "c")).isEqualTo(3);
        assertThat(votersOnceWell(client)).isEqualTo(voters);
        assertThat(load(users, "c")).isEqualTo(2);
      }
    }
  }

  @Test
  void aRefusedDrainOfTheOnlyVoterChangesNothing() {
    try (LocalNodes nodes = new LocalNodes(folder, 1)) {
      nodes.add();
      Permacode client = nodes.client();
      LocalNodes.await(() -> client.status().nodes().size() == 2);
      assertThatThrownBy(() -> client.drain(nodes.address(0))).hasMessageContaining("only voter");
      assertThat(client.status().nodes()).noneMatch(node -> node.draining());
    }
  }
}
