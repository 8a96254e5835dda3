package dev.permacode.server.leader;

import dev.permacode.core.protocol.Call;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Topology;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** One node's open question in a {@link Poll}: it is with a relay, until it is asked directly. */
final class Question<R extends Reply> {
  final int node;

  private @Nullable Call<R> direct;
  private byte @Nullable [] relayed;
  private Duration waitedAtRelay = Duration.ZERO;

  Question(int node) {
    this.node = node;
  }

  void askDirectly(Call<R> call) {
    direct = call;
  }

  void answerThroughRelay(byte[] reply) {
    relayed = reply;
  }

  void noteWait(Duration atRelay) {
    waitedAtRelay = waitedAtRelay.plus(atRelay);
  }

  /** How long the node itself has taken. Time lost to a relay is not held against it. */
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
  R result(Topology topology) {
    if (direct != null) {
      return direct.result();
    } else if (relayed == null) {
      throw Call.late(topology.member(node).address());
    }
    return Call.resultOf(relayed);
  }

  void cancel() {
    if (direct != null) {
      direct.cancel();
    }
  }
}
