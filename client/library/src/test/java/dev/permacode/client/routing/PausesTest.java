package dev.permacode.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.env.Address;
import dev.permacode.core.protocol.Call;
import dev.permacode.core.protocol.Member;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Topology;
import dev.permacode.core.wire.FormatLevel;
import dev.permacode.testkit.InlineScheduler;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Reads of three nodes, which answer after so many milliseconds of made-up time. */
class PausesTest extends InlineScheduler {
  private static final int NEVER = 1_000_000;
  private static final Topology TOPOLOGY =
      new Topology(
          1,
          1,
          IntStream.range(0, 3)
              .mapToObj(id -> new Member(id, new Address("node", 1 + id), "", false))
              .toList(),
          List.of(),
          FormatLevel.newest());

  private final Pauses pauses = new Pauses(this);
  private final TreeMap<Long, CompletableFuture<byte[]>> answers = new TreeMap<>();

  @Test
  void goesRoundASilentNodeAtOnce() {
    assertThat(read(1, NEVER, 2)).hasValue(1);
    assertThat(Duration.ofNanos(nanos)).isLessThan(Duration.ofMillis(10));
  }

  @Test
  void waitsLongerWhenEveryNodeIsSlower() {
    assertThat(read(20, 35, 21)).isEmpty();
    assertThat(read(1, NEVER, NEVER)).isEmpty();
  }

  @Test
  void leavesAloneANodeThatIsWorkingThroughAQueue() {
    assertThat(read(1, 9, 1)).hasValue(1);
    assertThat(read(1, 100, 1)).as("the first read's answer comes meanwhile").isEmpty();
  }

  @Test
  void leavesALongSilenceToBeStruckAndStartsAfreshAfterAnAnswer() {
    assertThat(read(1, NEVER, 1)).hasValue(1);
    sleep(Patience.SHORT);
    assertThat(read(1, NEVER, 1)).isEmpty();
    assertThat(read(1, 1, 1)).isEmpty();
    assertThat(read(1, NEVER, 1)).hasValue(1);
  }

  private OptionalInt read(int... millis) {
    Map<Integer, Call<?>> calls = new TreeMap<>();
    for (int node = 0; node < millis.length; node++) {
      CompletableFuture<byte[]> answer = new CompletableFuture<>();
      answers.put(nanos + Duration.ofMillis(millis[node]).toNanos() + node, answer);
      calls.put(
          node,
          Call.toNode(this, (to, request) -> answer, TOPOLOGY, node, new NodeRequest.Probe()));
    }
    return pauses.await(calls);
  }

  @Override
  public boolean await(CompletableFuture<?> future, Duration timeout) {
    long end = nanos + timeout.toNanos();
    while (!future.isDone() && answers.floorKey(end) != null) {
      nanos = answers.firstKey();
      answers.remove(nanos).complete(new byte[0]);
    }
    nanos = future.isDone() ? nanos : end;
    return future.isDone();
  }
}
