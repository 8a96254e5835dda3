package dev.permacode.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.client.ClientOptions;
import dev.permacode.client.Permacode;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Scheduler;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class ProtocolTest {
  @Test
  @Timeout(60)
  void aClientWhoseRequestIsTooNewIsToldSoAndDoesNotWait(@TempDir Path folder) {
    try (SoloNode node = new SoloNode(folder, 64 << 20);
        Permacode client = node.client(ClientOptions.defaults().withTimeout(Scheduler.FOREVER))) {
      // The key of the envelope's first field becomes that of field 15.
      node.listener = message -> message[1] |= 15 << 3;
      assertThatThrownBy(client::status)
          .isInstanceOfSatisfying(
              PermacodeException.class,
              failure -> assertThat(failure.kind()).isEqualTo(PermacodeException.Kind.TOO_NEW))
          .hasMessageContainingAll("solo:1", "field 15 of Envelope", "later release");
    }
  }
}
