package dev.permacode.server.leader;

import dev.permacode.core.env.Deadline;
import dev.permacode.core.protocol.Call;
import dev.permacode.core.protocol.Member;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Routing;
import dev.permacode.core.protocol.Strikes;
import dev.permacode.core.protocol.Topology;
import dev.permacode.core.protocol.Work;
import dev.permacode.records.Attempt;
import dev.permacode.server.leader.Stragglers.Counts;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntFunction;

/** Gathers the nodes' counts of work for one attempt, and gives the coordinator's strikes. */
final class Balancer {
  private static final System.Logger LOG = System.getLogger(Balancer.class.getName());
  private static final Duration LOOK_EVERY = Duration.ofMillis(100);

  /** A node's last word on its segments, and when its count of them last changed. */
  private record Building(Reply.Staged word, long changedAtNanos, long heardAtNanos) {}

  private final Office office;
  private final Attempt attempt;
  private final WriterRoster roster;
  private final IntFunction<Optional<Work>> searches;
  private final Runnable afterStrike;
  private final Deadline nextLook;
  private final Map<Integer, Building> building = new HashMap<>();
  private final Map<Integer, Deque<Work>> pastSearches = new HashMap<>();
  private Optional<Long> deliveredAtNanos = Optional.empty();

  /** {@code searches} has nothing for a node that is down. */
  Balancer(
      Office office,
      Attempt attempt,
      WriterRoster roster,
      IntFunction<Optional<Work>> searches,
      Runnable afterStrike) {
    this.afterStrike = afterStrike;
    this.office = office;
    this.attempt = attempt;
    this.roster = roster;
    this.searches = searches;
    this.nextLook = new Deadline(office.scheduler, LOOK_EVERY);
  }

  /** Until every piece is delivered, a segment that is not built may only be waiting for one. */
  synchronized void countBuilds(boolean delivered) {
    deliveredAtNanos = delivered ? Optional.of(office.scheduler.nanoTime()) : Optional.empty();
    building.clear();
  }

  synchronized void hear(int node, Reply.Staged word) {
    Building last = building.get(node);
    long changedAt =
        last != null && last.word.toBuild() == word.toBuild()
            ? last.changedAtNanos
            : office.scheduler.nanoTime();
    building.put(node, new Building(word, changedAt, office.scheduler.nanoTime()));
  }

  synchronized Work buildsOf(int node) {
    Building last = building.get(node);
    if (last == null || deliveredAtNanos.isEmpty()) {
      return Work.NONE;
    }
    Reply.Staged word = last.word;
    // Time for which its next word has been held up, at a relay or here, is not its own.
    long end = word.toBuild() == 0 ? last.changedAtNanos : last.heardAtNanos;
    return new Work(
        word.toBuild() - word.building(),
        word.building(),
        word.serving() - word.toBuild(),
        end - deliveredAtNanos.get(),
        end - last.changedAtNanos,
        0);
  }

  /** Call it often. */
  void moveStragglers() {
    if (!isTimeToLook()) {
      return;
    }
    Topology topology = office.catalog.topology();
    Routing routing = roster.routing(topology.layout(attempt.dictionary()));
    Map<Integer, Counts> counts = new TreeMap<>();
    for (int node : routing.layout().nodes()) {
      searches
          .apply(node)
          .ifPresent(
              work -> counts.put(node, new Counts(work, buildsOf(node), halfwayTo(node, work))));
    }
    Stragglers.find(routing, counts, roster.isReading())
        .ifPresent(
            it -> {
              String why =
                  "It needs about %.1f s more, and other holders %.1f s."
                      .formatted(it.ownSeconds(), it.standInsSeconds());
              it.nodes().forEach(node -> strike(node, routing, why));
            });
    Routing now = roster.routing(routing.layout());
    counts.forEach(
        (node, its) -> {
          if (!its.searches().isIdle() && servesNothing(node, now)) {
            turnAway(node);
          }
        });
  }

  private synchronized Work halfwayTo(int node, Work now) {
    Deque<Work> past =
        pastSearches.computeIfAbsent(node, _ -> new ArrayDeque<>(List.of(Work.NONE)));
    if (now.busyNanos() > past.getLast().busyNanos() / 8 * 9) {
      past.add(now);
    }
    // A node whose clock has stepped back may tell of a time below zero.
    return past.stream()
        .takeWhile(it -> it.busyNanos() <= now.busyNanos() / 2)
        .reduce(Work.NONE, (_, later) -> later);
  }

  /** Has the node refuse what it has not answered, so that all writers go to its stand-ins. */
  void turnAway(int node) {
    NodeRequest.DropOffers drop = new NodeRequest.DropOffers(attempt.dictionary(), attempt.id());
    Call<?> call = office.call(office.catalog.topology(), node, drop);
    office.scheduler.execute(() -> forget(call));
  }

  private void forget(Call<?> call) {
    office.scheduler.await(call.future(), Call.HOLD);
    call.cancel();
  }

  private synchronized boolean isTimeToLook() {
    boolean due = nextLook.passed();
    if (due) {
      nextLook.restart();
    }
    return due;
  }

  private static boolean servesNothing(int node, Routing routing) {
    return routing.isAvoided(node)
        && Arrays.stream(routing.layout().shardsOf(node))
            .noneMatch(shard -> routing.serverOf(shard) == node);
  }

  /** Does nothing if the node has had a strike since that routing. */
  void strike(int node, Routing seen, String why) {
    merge(seen.striking(node).strikes(), why);
  }

  void merge(Strikes strikes, String why) {
    List<Member> members = office.catalog.topology().members();
    for (int node : roster.merge(strikes)) {
      // A writer may have its placement from before a restore.
      Object name = node >= 0 && node < members.size() ? members.get(node) : "node " + node;
      LOG.log(Level.INFO, "Load '%s' passes over %s. %s".formatted(attempt.loadId(), name, why));
      office.relays.suspect(node);
      afterStrike.run();
    }
  }
}
