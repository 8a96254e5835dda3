package dev.permacode.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.env.Address;
import dev.permacode.core.env.Transport;
import dev.permacode.core.protocol.CatalogClient;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.Edition;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.wire.Codec;
import dev.permacode.testkit.InlineScheduler;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A job may list its own machine's node first, and then all the seeds. */
class RepeatedAddressTest extends InlineScheduler implements Transport {
  private static final Address LEADER = new Address("a", 1);
  private static final Address FOLLOWER = new Address("b", 1);
  private static final Reply ANSWER = new Edition(1, 0);

  @Override
  public CompletableFuture<byte[]> call(Address to, byte[] request) {
    Reply reply = to.equals(LEADER) ? ANSWER : new Reply.Elsewhere(List.of(LEADER, FOLLOWER), "");
    return CompletableFuture.completedFuture(Codec.encode(Reply.class, reply));
  }

  @Test
  void aFollowerThatIsListedTwiceStillLeadsToTheLeader() {
    CatalogClient catalog = new CatalogClient(this, this, List.of(FOLLOWER, LEADER, FOLLOWER));
    assertThat(catalog.call(new CatalogRequest.Revision(1), Duration.ofMinutes(1)))
        .isEqualTo(ANSWER);
  }
}
