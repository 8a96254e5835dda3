package dev.permacode.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Dictionary;
import dev.permacode.client.Permacode;
import dev.permacode.core.protocol.ClusterStatus.EndedLoad;
import dev.permacode.core.strings.Strings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a node does between being told to stop and closing. */
class HandoverTest {
  @TempDir Path folder;

  private static Strings ids(String prefix) {
    return Strings.of(IntStream.range(0, 3000).mapToObj(i -> prefix + i).toList());
  }

  private static long offersTaken(Node node) {
    return node.state().requests().stream()
        .filter(reading -> reading.kind().equals("Offer"))
        .mapToLong(reading -> Arrays.stream(reading.buckets()).sum() - reading.failed())
        .sum();
  }

  private static Node leader(LocalNodes nodes, Permacode client) {
    String address = client.status().leader();
    return IntStream.range(0, 3)
        .filter(node -> nodes.address(node).toString().equals(address))
        .mapToObj(nodes::node)
        .findAny()
        .orElseThrow();
  }

  @Test
  void aStoppingLeaderGivesUpItsLeadAndItsShareOfNewLoads() {
    try (LocalNodes nodes = new LocalNodes(folder, 3)) {
      Permacode client = nodes.client();
      Dictionary users = client.create("users");
      LocalNodes.await(
          () -> IntStream.range(0, 3).allMatch(n -> nodes.node(n).unready().isEmpty()));
      Node stopping = leader(nodes, client);
      LocalNodes.await(
          () -> users.load(ids("a")).result().version() > 0 && offersTaken(stopping) > 0);

      stopping.handOver(Duration.ofSeconds(20));

      assertThat(stopping.unready()).isEqualTo("It is stopping.");
      LocalNodes.await(() -> stopping.state().cluster().isEmpty());
      long offers = offersTaken(stopping);
      assertThat(users.load("later", ids("b")).result().added()).isEqualTo(3000);
      assertThat(offersTaken(stopping)).isEqualTo(offers);
      assertThat(client.status().history().recent())
          .extracting(EndedLoad::loadId)
          .contains("later");

      client.create("opened-since").load(ids("c"));
      assertThat(offersTaken(stopping)).isEqualTo(offers);
      LocalNodes.await(
          () ->
              client.status().nodes().stream()
                  .anyMatch(node -> node.trouble().equals("It is stopping.")));
    }
  }
}
