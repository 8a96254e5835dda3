package dev.permacode.web;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.channels.Channels;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.Pipe;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class DeliveryTest {
  @Test
  void aCallerThatReadsNothingLosesItsConnection() throws Exception {
    Pipe pipe = Pipe.open();
    try (var _ = pipe.source();
        var out = Channels.newOutputStream(pipe.sink())) {
      assertThatThrownBy(() -> BodyDelivery.write(new byte[4 << 20], out, Duration.ofMillis(100)))
          .isInstanceOf(ClosedChannelException.class);
    } finally {
      Thread.interrupted();
    }
  }
}
