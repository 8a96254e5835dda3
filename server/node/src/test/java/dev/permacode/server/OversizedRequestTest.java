package dev.permacode.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.client.ClientOptions;
import dev.permacode.client.DictionaryOptions;
import dev.permacode.client.Permacode;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.strings.Strings;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Requests that would take more of a node's heap than it has. */
class OversizedRequestTest {
  private static final String LONG = "x".repeat(1 << 20);

  @TempDir Path folder;

  private static DictionaryOptions shards(int count) {
    return DictionaryOptions.defaults().withReplicas(1).withShards(count);
  }

  @Test
  void shardsThatTheNodesHaveNoRoomForAreRefused() {
    try (SoloNode node = new SoloNode(folder, 32 << 20);
        Permacode client = node.client(ClientOptions.defaults())) {
      assertThatThrownBy(() -> client.create("huge", shards(65_536)))
          .hasMessageContainingAll("2041 MiB", "has 96 MiB", "fewer shards");
      client.create("large", shards(3072));
      assertThatThrownBy(() -> client.create("second", shards(1024)))
          .hasMessageContaining("fewer shards");
      assertThat(
              client.create("second", shards(256)).load(Strings.of(List.of("ann"))).codes().get(0))
          .isEqualTo(1);
    }
  }

  /** A node makes its requests with the same constructors. */
  @Test
  void namesAndReasonsAreBoundedBeforeAnythingQuotesThem() {
    assertThat(new CatalogRequest.Describe("x".repeat(128), 0).name()).hasSize(128);
    assertThatThrownBy(() -> new CatalogRequest.Describe(LONG, 0))
        .hasMessage("A dictionary's name has at most 128 characters.");
    assertThatThrownBy(() -> new CatalogRequest.Resume(LONG, 1, 1, false, false))
        .hasMessageContaining("128");
    assertThatThrownBy(() -> new CatalogRequest.Begin(1, LONG, 1, List.of(), "", "", false, false))
        .hasMessageContaining("256");
    assertThatThrownBy(() -> new CatalogRequest.Writer(1, LONG, 1, 0, 1))
        .hasMessageContaining("256");
    CatalogRequest.Writer writer = new CatalogRequest.Writer(1, "hour", 1, 0, 1);
    assertThat(new CatalogRequest.Withdraw(writer, CatalogRequest.Phase.READING, LONG).refusal())
        .hasSize(8192);
  }
}
