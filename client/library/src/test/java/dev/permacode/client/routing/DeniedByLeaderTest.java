package dev.permacode.client.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.PermacodeException;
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
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** The first voter refuses the caller's credential, and the second takes it. */
class DeniedByLeaderTest extends InlineScheduler implements Transport {
  private static final List<Address> VOTERS = List.of(new Address("a", 1), new Address("b", 1));
  private static final Reply ANSWER = new Edition(1, 0);
  private static final Reply FOLLOWS = new Reply.Elsewhere(VOTERS, "");

  private Supplier<Reply> second = () -> FOLLOWS;

  @Override
  public CompletableFuture<byte[]> call(Address to, byte[] request) {
    sleep(Duration.ofMillis(10));
    return to.equals(VOTERS.get(0))
        ? CompletableFuture.failedFuture(PermacodeException.denied("It was withdrawn."))
        : CompletableFuture.completedFuture(Codec.encode(Reply.class, second.get()));
  }

  private Edition ask() {
    return new CatalogClient(this, this, VOTERS)
        .call(new CatalogRequest.Revision(1), Duration.ofMinutes(1));
  }

  @Test
  void theLeadersRefusalIsFinal() {
    assertThatThrownBy(this::ask)
        .isInstanceOfSatisfying(
            PermacodeException.class,
            refusal -> assertThat(refusal.kind()).isEqualTo(PermacodeException.Kind.DENIED));
    assertThat(Duration.ofNanos(nanos)).isLessThan(Duration.ofSeconds(6));
  }

  @Test
  void aLeaderWhoseOwnCredentialIsBadIsOnlyANodeThatIsDown() {
    Reply electing = new Reply.Elsewhere(VOTERS, "There is no leader.");
    second = () -> nanos < 2e9 ? FOLLOWS : nanos < 20e9 ? electing : ANSWER;
    assertThat(ask()).isEqualTo(ANSWER);
  }
}
