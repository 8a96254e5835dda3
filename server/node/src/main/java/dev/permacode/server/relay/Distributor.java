package dev.permacode.server.relay;

import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.Transport;
import dev.permacode.core.protocol.Envelope;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A relay's work for the leader: it asks the nodes of its group, and gathers what they reply. */
public final class Distributor {
  /** How long the first answer waits for the others, and so the most that a slow node delays it. */
  private static final Duration LINGER = Duration.ofMillis(30);

  private static final Duration FORGOTTEN_AFTER = Duration.ofSeconds(5);

  private record Asked(CompletableFuture<byte[]> reply, Deadline wanted) {}

  private final Scheduler scheduler;
  private final Transport transport;

  /** By question. One that is lost from here is simply asked again. */
  private final Map<Long, Asked> open = new LinkedHashMap<>();

  public Distributor(Scheduler scheduler, Transport transport) {
    this.scheduler = scheduler;
    this.transport = transport;
  }

  public Reply.Gathered distribute(Envelope envelope, NodeRequest.Distribute order) {
    List<NodeRequest.Addressee> addressees = order.addressees();
    CompletableFuture<?>[] replies = new CompletableFuture<?>[addressees.size()];
    for (int i = 0; i < replies.length; i++) {
      replies[i] = ask(envelope, order, addressees.get(i));
    }
    if (scheduler.await(CompletableFuture.anyOf(replies), NodeRequest.Distribute.HOLD)) {
      scheduler.await(CompletableFuture.allOf(replies), LINGER);
    }
    return new Reply.Gathered(takeAnswers(addressees));
  }

  private CompletableFuture<byte[]> ask(
      Envelope envelope, NodeRequest.Distribute order, NodeRequest.Addressee to) {
    Asked asked = find(to.question());
    if (asked == null) {
      Envelope own =
          new Envelope(envelope.cluster(), to.node(), envelope.revision(), order.request());
      asked =
          new Asked(
              transport.call(to.address(), own.encode()), new Deadline(scheduler, FORGOTTEN_AFTER));
      remember(to.question(), asked);
    }
    asked.wanted().restart();
    return asked.reply();
  }

  private synchronized @Nullable Asked find(long question) {
    return open.get(question);
  }

  private synchronized void remember(long question, Asked asked) {
    open.put(question, asked);
  }

  private synchronized List<Reply.Answer> takeAnswers(List<NodeRequest.Addressee> addressees) {
    List<Reply.Answer> answers = new ArrayList<>();
    for (NodeRequest.Addressee from : addressees) {
      Asked asked = open.get(from.question());
      if (asked != null && asked.reply().isDone()) {
        open.remove(from.question());
        byte[] reply = asked.reply().exceptionally(_ -> new byte[0]).join();
        answers.add(new Reply.Answer(from.question(), reply));
      }
    }
    for (var all = open.values().iterator(); all.hasNext(); ) {
      Asked abandoned = all.next();
      if (abandoned.wanted().passed()) {
        abandoned.reply().cancel(false);
        all.remove();
      }
    }
    return answers;
  }
}
