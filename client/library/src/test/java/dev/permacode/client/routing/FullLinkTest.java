package dev.permacode.client.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.env.Address;
import dev.permacode.core.env.Transport;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Envelope;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.wire.Codec;
import dev.permacode.testkit.InlineScheduler;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A link carries one answer in ten seconds, wanted or not. Each lookup begins while the one before
 * it waits.
 */
class FullLinkTest extends InlineScheduler implements Transport {
  private static final DictionarySpec SPEC = new DictionarySpec(1, "users", 1, 1, 1, 64, 1);
  private static final long NANOS_PER_ANSWER = Duration.ofSeconds(10).toNanos();

  private record OneKey(int shard, int count) implements Router.Parcel {}

  private final Queue<CompletableFuture<byte[]>> onTheLink = new ArrayDeque<>();
  private Router router;
  private int toBegin;
  private int sent;
  private int mostAnswers = Integer.MAX_VALUE;
  private long answers;

  @BeforeEach
  void connect(@TempDir Path folder) {
    router = SharedStrikesTest.routerOver(this, this, folder);
  }

  @Override
  public CompletableFuture<byte[]> call(Address to, byte[] request) {
    CompletableFuture<byte[]> answer = new CompletableFuture<>();
    if (Envelope.decode(request).request() instanceof NodeRequest.Encode) {
      sent++;
      onTheLink.add(answer);
    }
    return answer;
  }

  @Override
  public boolean await(CompletableFuture<?> future, Duration timeout) {
    if (toBegin > 0) {
      toBegin--;
      nanos++;
      lookUp();
    }
    if (answers < Math.min(mostAnswers, nanos / NANOS_PER_ANSWER) && !onTheLink.isEmpty()) {
      answers++;
      onTheLink.remove().complete(Codec.encode(Reply.class, new Reply.Blocks(List.of())));
    }
    return super.await(future, timeout);
  }

  private void lookUp() {
    router.deliver(
        List.of(new OneKey(0, 1)),
        keys ->
            new Router.Shipment<>(
                new NodeRequest.Encode(1, SPEC.emptyHead(), List.of()),
                (blocks, route) -> List.of()));
  }

  @Test
  void aLookupWaitsPastItsTimeoutWhileThoseBeforeItAreAnswered() {
    toBegin = 9;
    lookUp();
    assertThat(sent).isEqualTo(10);
  }

  @Test
  void itEndsOnceTheyAreNot() {
    toBegin = 9;
    mostAnswers = 7;
    assertThatThrownBy(this::lookUp).hasMessageContaining("No replica");
    assertThat(Duration.ofNanos(nanos)).isBetween(Duration.ofSeconds(70), Duration.ofSeconds(135));
  }
}
