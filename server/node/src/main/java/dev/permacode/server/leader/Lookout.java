package dev.permacode.server.leader;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Signal;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply.Pace;
import dev.permacode.core.protocol.Routing;
import dev.permacode.core.protocol.Strikes;
import dev.permacode.core.protocol.Topology;
import dev.permacode.records.Attempt;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/**
 * Asks the nodes for their pace while several writers send their last waves, and gives the strikes
 * of {@link EarlyMoves}. Pulses come too seldom for that. A lone writer needs no lookout: it sends
 * no faster than its slowest node answers, so no node falls behind the others.
 */
final class Lookout implements Poll.Listener<Pace> {
  private static final int LEVEL_OF_PACES = 6;
  private static final Duration LOOK_EVERY = Duration.ofMillis(25);

  /** The longer the work has taken, the more a move costs, and the less a moment matters. */
  private static final int LOOKS_PER_AGE = 16;

  /** On busy machines, answers through relays take two or three pauses. */
  private static final int MOST_PAUSES_IN_A_STEP = 3;

  private static final Duration RELAYS_PATIENCE = Duration.ofMillis(75);
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  /** It ends after so long without news, until another writer has read its rows. */
  private static final Duration QUIET = Duration.ofSeconds(2);

  private final Office office;
  private final Attempt attempt;
  private final WriterRoster roster;
  private final Balancer balancer;
  private final SlowNodes slowNodes;
  private final Strikes firstStrikes;
  private final Set<Integer> struck = new HashSet<>();
  private final BooleanSupplier isNeeded;
  private final Map<Integer, Pace> paces = new TreeMap<>();
  private final Set<Integer> answeredSinceLook = new HashSet<>();
  private final Deadline quiet;
  private int runsSeen = 1;
  private boolean running;

  Lookout(
      Office office,
      Attempt attempt,
      WriterRoster roster,
      Balancer balancer,
      SlowNodes slowNodes,
      BooleanSupplier isNeeded) {
    this.office = office;
    this.attempt = attempt;
    this.roster = roster;
    this.balancer = balancer;
    this.slowNodes = slowNodes;
    this.firstStrikes = roster.strikes();
    this.isNeeded = isNeeded;
    this.quiet = new Deadline(office.scheduler, QUIET);
  }

  /** Call it after each report. It doesn't wait. */
  void startIfDue() {
    if (office.catalog.topology().level() >= LEVEL_OF_PACES && claimStart(roster.runsSending())) {
      office.scheduler.execute(this::run);
    }
  }

  private synchronized boolean claimStart(int runs) {
    if (runs <= runsSeen) {
      return false;
    }
    runsSeen = runs;
    quiet.restart();
    boolean starts = !running;
    running = true;
    return starts;
  }

  private void run() {
    long startNanos = office.scheduler.nanoTime();
    long lookedNanos = startNanos;
    EarlyMoves rule = new EarlyMoves(firstStrikes);
    try (Poll<Pace> poll = new Poll<>(office, new Signal(office.scheduler))) {
      for (Duration pause = LOOK_EVERY; ; ) {
        office.scheduler.sleep(pause);
        Topology topology = office.catalog.topology();
        if (!isNeeded.getAsBoolean()) {
          slowNodes.note(paces, struck);
          return;
        } else if (quiet.passed()) {
          return;
        }
        Routing routing = roster.routing(topology.layout(attempt.dictionary()));
        int[] nodes =
            Arrays.stream(routing.layout().nodes()).filter(it -> !routing.isAvoided(it)).toArray();
        poll.collect(PATIENCE, this);
        poll.goRoundRelaysAfter(RELAYS_PATIENCE);
        // Only looks that most nodes answer count, so the leader's pause blames no one.
        if (2 * answeredSinceLook.size() > nodes.length) {
          answeredSinceLook.clear();
          if (paces.values().stream().noneMatch(Pace::isAllInMemory)) {
            slowNodes.note(paces, struck);
            return;
          }
          Duration step = office.scheduler.since(lookedNanos);
          lookedNanos = office.scheduler.nanoTime();
          Duration longest = pause.multipliedBy(MOST_PAUSES_IN_A_STEP);
          look(rule, routing, nodes, poll, Collections.min(List.of(step, longest)));
        }
        poll.ask(
            topology,
            Arrays.stream(nodes),
            new NodeRequest.TellPace(attempt.dictionary(), attempt.id()),
            Duration.ZERO);
        Duration share = office.scheduler.since(startNanos).dividedBy(LOOKS_PER_AGE);
        pause = Collections.max(List.of(LOOK_EVERY, share));
      }
    } catch (PermacodeException dropped) {
      dropped.rethrowUnless(PermacodeException.Kind.NOT_FOUND);
    } finally {
      synchronized (this) {
        running = false;
      }
    }
  }

  private void look(EarlyMoves rule, Routing routing, int[] nodes, Poll<Pace> poll, Duration step) {
    Set<Integer> silent =
        Arrays.stream(nodes).filter(poll::isAwaitedDirectly).boxed().collect(Collectors.toSet());
    Set<Integer> excused =
        Arrays.stream(nodes).filter(poll::isAwaitedAtARelay).boxed().collect(Collectors.toSet());
    for (int node : rule.judge(routing, paces, silent, excused, step)) {
      balancer.strike(node, routing, "It is behind, and other holders have its shards in memory.");
      balancer.turnAway(node);
      struck.add(node);
    }
  }

  @Override
  public void answered(int node, Pace pace) {
    Pace last = paces.put(node, pace);
    answeredSinceLook.add(node);
    if (last == null
        || last.searches().done() != pace.searches().done()
        || last.built() != pace.built()) {
      quiet.restart();
    }
  }

  /** Its writers or the staging will meet the same failure, and give the strike. */
  @Override
  public void failed(int node, String why) {
    paces.remove(node);
  }
}
