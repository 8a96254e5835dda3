package dev.permacode.server.leader;

import dev.permacode.core.protocol.Call;
import dev.permacode.core.protocol.Reply;
import java.time.Duration;
import java.util.Objects;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/** One node's open question in a {@link Poll}: it is with a relay, until it is asked directly. */
final class PollQuestion<R extends Reply> {
  final int node;

  private @Nullable Call<R> direct;
  private byte @Nullable [] relayed;
  private Duration waitedAtRelay = Duration.ZERO;

  /** The relay at which it last waited. */
  private int relay;

  PollQuestion(int node) {
    this.node = node;
  }

  void askDirectly(Call<R> call) {
    direct = call;
  }

  void answerThroughRelay(byte[] reply) {
    relayed = reply;
  }

  void noteWait(int relay, Duration atRelay) {
    this.relay = relay;
    waitedAtRelay = waitedAtRelay.plus(atRelay);
  }

  /** The relay, if the node has since answered the leader sooner than it answered that. */
  OptionalInt slowerRelay() {
    return reachedNode() && age().compareTo(waitedAtRelay) < 0
        ? OptionalInt.of(relay)
        : OptionalInt.empty();
  }

  boolean isDirect() {
    return direct != null;
  }

  /** How long it has waited at relays or, once it is asked directly, since then. */
  Duration age() {
    return direct == null ? waitedAtRelay : direct.age();
  }

  boolean isDone() {
    return direct == null ? relayed != null : direct.isDone();
  }

  /** Whether the node replied, if only with a refusal. */
  boolean reachedNode() {
    return isDone() && (direct == null || !direct.future().isCompletedExceptionally());
  }

  /** As {@link Call#result}. */
  R result() {
    return direct != null ? direct.result() : Call.resultOf(Objects.requireNonNull(relayed));
  }

  void cancel() {
    if (direct != null) {
      direct.cancel();
    }
  }
}
