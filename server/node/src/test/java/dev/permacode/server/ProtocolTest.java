package dev.permacode.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.client.ClientOptions;
import dev.permacode.client.Permacode;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.protocol.Envelope;
import dev.permacode.core.protocol.Reply;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class ProtocolTest {
  /** A hash of the messages' layouts for each protocol, from 1. */
  private static final List<Integer> LAYOUTS = List.of(861183622, -103110165);

  @Test
  void theProtocolsNumberRisesWhenAMessageChanges() {
    assertThat(RecordLayouts.of(List.of(Envelope.class, Reply.class)).hashCode())
        .as("Raise Envelope.PROTOCOL, and add this hash to the list.")
        .isEqualTo(LAYOUTS.get(Envelope.PROTOCOL - 1));
  }

  @Test
  @Timeout(60)
  void aClientOfAnotherReleaseIsToldSoAndDoesNotWait(@TempDir Path folder) {
    try (SoloNode node = new SoloNode(folder, 64 << 20);
        Permacode client = node.client(ClientOptions.defaults().withTimeout(Scheduler.FOREVER))) {
      node.listener = message -> message[1] = Envelope.PROTOCOL + 1;
      assertThatThrownBy(client::status)
          .isInstanceOfSatisfying(
              PermacodeException.class,
              failure -> assertThat(failure.kind()).isEqualTo(PermacodeException.Kind.TOO_NEW))
          .hasMessageContainingAll("solo:1", "another release");
    }
  }
}
