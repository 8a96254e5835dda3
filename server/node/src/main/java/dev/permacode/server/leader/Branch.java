package dev.permacode.server.leader;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Signal;
import dev.permacode.core.protocol.Call;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The questions of one {@link Poll} to one group of nodes, and the one call to its relay. Each call
 * lists all that are open, so another node can take over from a relay at any moment.
 */
final class Branch<R extends Reply> {

  /** After so many relays have failed in a row, the open questions are asked directly. */
  private static final int RELAYS_TRIED = 2;

  /** A call that lists the open questions with ids below {@code nextId}. */
  private record Trip(int relay, Call<Reply.Gathered> call, long nextId) {}

  private final Office office;
  private final Signal news;
  private final int group;
  private final SortedMap<Long, PollQuestion<R>> open = new TreeMap<>();
  private long nextId;
  private int failures;
  private @Nullable Trip trip;

  Branch(Office office, Signal news, int group) {
    this.office = office;
    this.news = news;
    this.group = group;
    this.nextId = office.scheduler.randomLong() >>> 2;
  }

  void add(PollQuestion<R> question) {
    open.put(nextId++, question);
  }

  /** Gives up the questions that have waited so long. The fault may be in the relay's links. */
  List<PollQuestion<R>> takeOlderThan(Duration age) {
    List<PollQuestion<R>> old =
        open.values().stream().filter(it -> it.age().compareTo(age) > 0).toList();
    open.values().removeAll(old);
    return old;
  }

  /** Whether the relay is to blame shows once its nodes have been asked directly. */
  void endCallOlderThan(Duration age) {
    Trip late = trip;
    if (late != null && !late.call().isDone() && late.call().age().compareTo(age) > 0) {
      trip = null;
      late.call().cancel();
      open.headMap(late.nextId())
          .values()
          .forEach(question -> question.noteWait(late.relay(), late.call().age()));
    }
  }

  /** Calls the relay, if there is something to ask and no call is open. */
  void send(Topology topology, NodeRequest.Broadcast<R> request) {
    if (trip != null || open.isEmpty()) {
      return;
    }
    List<NodeRequest.Addressee> addressees = new ArrayList<>();
    open.forEach(
        (id, question) ->
            addressees.add(
                new NodeRequest.Addressee(
                    id, question.node, topology.member(question.node).address())));
    int relay =
        office.relays.relayFor(topology, addressees.getFirst().node(), office.consensus.voters());
    Call<Reply.Gathered> call =
        office.call(topology, relay, new NodeRequest.Distribute(request, addressees));
    trip = new Trip(relay, call, nextId);
    news.raiseAfter(call.future());
  }

  /** Takes in the relay's reply, and returns the questions that must now be asked directly. */
  List<PollQuestion<R>> collect() {
    Trip ended = trip;
    if (ended == null
        || (!ended.call().isDone()
            && ended.call().age().compareTo(office.relays.patience().multipliedBy(failures + 1))
                < 0)) {
      return List.of();
    }
    trip = null;
    office.relays.noteCall(group, ended.call().age());
    try {
      List<Reply.Answer> answers = ended.call().result().answers();
      failures = 0;
      return takeIn(ended, answers);
    } catch (PermacodeException relayFailed) {
      office.relays.suspect(ended.relay());
      failures = (failures + 1) % RELAYS_TRIED;
      return failures == 0 ? giveUp() : List.of();
    }
  }

  private List<PollQuestion<R>> takeIn(Trip ended, List<Reply.Answer> answers) {
    List<PollQuestion<R>> unreached = new ArrayList<>();
    for (Reply.Answer answer : answers) {
      PollQuestion<R> question = open.remove(answer.question());
      if (question != null && answer.reply().length == 0) {
        office.relays.suspect(question.node);
        unreached.add(question);
      } else if (question != null) {
        question.answerThroughRelay(answer.reply());
      }
    }
    Duration held = Collections.min(List.of(ended.call().age(), NodeRequest.Distribute.HOLD));
    open.headMap(ended.nextId())
        .values()
        .forEach(question -> question.noteWait(ended.relay(), held));
    return unreached;
  }

  private List<PollQuestion<R>> giveUp() {
    List<PollQuestion<R>> all = List.copyOf(open.values());
    open.clear();
    return all;
  }

  void cancel() {
    if (trip != null) {
      trip.call().cancel();
    }
  }
}
