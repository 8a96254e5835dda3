package dev.permacode.server.leader;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Signal;
import dev.permacode.core.protocol.Call;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Questions to many nodes from one thread: at most one open for each, and none waited for. In a
 * large cluster they go through relays, which pass on each node's own answer unchanged (R7).
 */
final class Poll<R extends Reply> implements AutoCloseable {
  /** Hears how each question ended. */
  interface Listener<R> {
    void answered(int node, R answer);

    /** Follows an answer, which may be as old as this: it can wait out a pause of this process. */
    default void wasAskedAt(int node, long nanos) {}

    void failed(int node, String why);
  }

  private final Office office;
  private final Signal news;
  private final Map<Integer, PollQuestion<R>> open = new TreeMap<>();
  private final Map<Integer, Long> askedAtNanos = new TreeMap<>();

  /** By the first id of the group. */
  private final Map<Integer, Branch<R>> branches = new TreeMap<>();

  private final List<PollQuestion<R>> toAskDirectly = new ArrayList<>();

  /** Raises {@code news} whenever there is something to collect. */
  Poll(Office office, Signal news) {
    this.office = office;
    this.news = news;
  }

  /**
   * Asks each of the nodes, unless its question is open or was asked less than {@code pause} ago.
   * Call it after every {@link #collect}: questions that a relay has dropped are asked again here.
   */
  void ask(Topology topology, IntStream nodes, NodeRequest.Broadcast<R> request, Duration pause) {
    nodes.filter(node -> isDue(node, pause)).forEach(node -> begin(topology, node));
    for (PollQuestion<R> question : toAskDirectly) {
      Call<R> call = office.call(topology, question.node, request);
      question.askDirectly(call);
      news.raiseAfter(call.future());
    }
    toAskDirectly.clear();
    branches.values().forEach(branch -> branch.send(topology, request));
  }

  private boolean isDue(int node, Duration pause) {
    Long askedAt = askedAtNanos.get(node);
    return !open.containsKey(node)
        && (askedAt == null || office.scheduler.since(askedAt).compareTo(pause) >= 0);
  }

  private void begin(Topology topology, int node) {
    PollQuestion<R> question = new PollQuestion<>(node);
    open.put(node, question);
    askedAtNanos.put(node, office.scheduler.nanoTime());
    if (office.relays.isAskedDirectly(topology, node)) {
      toAskDirectly.add(question);
    } else {
      int first = node - node % office.relays.width(topology);
      branches.computeIfAbsent(first, _ -> new Branch<>(office, news, first)).add(question);
    }
  }

  boolean hasOpenQuestions() {
    return !open.isEmpty();
  }

  /** Whether the node has an open question, and has had less than this long to answer it. */
  boolean isAwaited(int node, Duration patience) {
    PollQuestion<R> question = open.get(node);
    return question != null && question.age().compareTo(patience) < 0;
  }

  boolean isAwaitedDirectly(int node) {
    PollQuestion<R> question = open.get(node);
    return question != null && question.isDirect();
  }

  boolean isAwaitedAtARelay(int node) {
    return open.containsKey(node) && !isAwaitedDirectly(node);
  }

  /** For questions that nodes answer at once: those that relays have had so long go directly. */
  void goRoundRelaysAfter(Duration patience) {
    for (Branch<R> branch : branches.values()) {
      branch.endCallOlderThan(patience);
      toAskDirectly.addAll(branch.takeOlderThan(patience));
    }
  }

  /**
   * Reports the questions that have ended, and gives up on those older than the patience. No node
   * fails on a relay's word: after half of that time there, it is asked directly.
   */
  void collect(Duration patience, Listener<R> listener) {
    for (Branch<R> branch : branches.values()) {
      toAskDirectly.addAll(branch.collect());
      toAskDirectly.addAll(branch.takeOlderThan(patience.dividedBy(2)));
    }
    for (Iterator<PollQuestion<R>> all = open.values().iterator(); all.hasNext(); ) {
      PollQuestion<R> question = all.next();
      if (question.isDone() || (question.isDirect() && question.age().compareTo(patience) > 0)) {
        all.remove();
        end(question, listener);
      }
    }
  }

  private void end(PollQuestion<R> question, Listener<R> listener) {
    if (!question.reachedNode()) {
      office.relays.suspect(question.node);
    }
    question.slowerRelay().ifPresent(office.relays::suspect);
    R answer;
    try {
      answer = question.result();
    } catch (PermacodeException e) {
      listener.failed(question.node, e.getMessage());
      return;
    }
    long askedAt = Objects.requireNonNull(askedAtNanos.get(question.node));
    listener.answered(question.node, answer);
    listener.wasAskedAt(question.node, askedAt);
  }

  /** Forgets every open question, so that a new one can be asked at once. */
  void reset() {
    open.values().forEach(PollQuestion::cancel);
    branches.values().forEach(Branch::cancel);
    open.clear();
    branches.clear();
    toAskDirectly.clear();
    askedAtNanos.clear();
  }

  @Override
  public void close() {
    reset();
  }
}
