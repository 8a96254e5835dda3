package dev.permacode.server.leader;

import dev.permacode.core.env.Signal;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;

/**
 * The heartbeats between a resting leader's pulses. Their cost doesn't grow with the dictionaries.
 */
final class RestingPulses implements Poll.Listener<Reply.Done> {
  private static final int ROUNDS = 15;
  private static final Duration PATIENCE = Duration.ofMillis(500);

  private final Office office;
  private final Pulses pulses;

  RestingPulses(Office office, Pulses pulses) {
    this.office = office;
    this.pulses = pulses;
  }

  /** Returns when the rest has ended, or a whole pulse is due. */
  void run(int[] nodes) {
    for (int round = 1; office.rest.await() && office.isHeld() && round < ROUNDS; round++) {
      ask(nodes);
    }
  }

  private void ask(int[] nodes) {
    Signal news = new Signal(office.scheduler);
    try (Poll<Reply.Done> poll = new Poll<>(office, news)) {
      int[] unasked = nodes;
      do {
        CompletableFuture<Boolean> change = news.next();
        poll.collect(PATIENCE, this);
        poll.ask(
            office.catalog.topology(),
            Arrays.stream(unasked),
            new NodeRequest.SamePulse(),
            Duration.ZERO);
        unasked = new int[0];
        if (poll.hasOpenQuestions()) {
          office.scheduler.await(change, PATIENCE.dividedBy(8));
        }
      } while (poll.hasOpenQuestions() && office.rest.isOn());
    }
  }

  @Override
  public void answered(int node, Reply.Done answer) {
    pulses.excuse(node);
  }

  @Override
  public void wasAskedAt(int node, long nanos) {
    pulses.wasAskedAt(node, nanos);
  }

  @Override
  public void failed(int node, String why) {
    office.rest.end();
  }
}
