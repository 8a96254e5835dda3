package dev.permacode.server.leader;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Signal;
import dev.permacode.core.protocol.Call;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.LoadState;
import dev.permacode.core.protocol.Milestone;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Holds back a confirmation until nodes have written the change down. Whatever then becomes of the
 * voters' logs, there is evidence of it.
 */
final class Receipts {
  private static final Duration PATIENCE = Duration.ofSeconds(2);
  private static final Duration LOOK_AGAIN = Duration.ofMillis(20);

  private final Office office;
  private final Pulses pulses;

  /** By dictionary, the newest version that is known to be written down. */
  private final Map<Long, Long> noted = new ConcurrentHashMap<>();

  /** Asked for until it is written down, since a slow disk would never have the newest in time. */
  private final Map<Long, Head> asked = new ConcurrentHashMap<>();

  /** So that many writers of one load cause one round. */
  private final Map<Long, CompletableFuture<Boolean>> rounds = new HashMap<>();

  Receipts(Office office, Pulses pulses) {
    this.office = office;
    this.pulses = pulses;
  }

  LoadState onceNoted(long dictionary, LoadState state) {
    if (state instanceof LoadState.Committed load
        && !office.catalog.state(dictionary).isStopped()) {
      while (noted.getOrDefault(dictionary, 0L) < load.version().version()) {
        if (!office.scheduler.join(round(dictionary))) {
          throw PermacodeException.unavailable(
              "The load is committed, but too few nodes have written its version down. 'permacode status' tells which are down or short of space.");
        }
      }
    }
    return state;
  }

  private synchronized CompletableFuture<Boolean> round(long dictionary) {
    CompletableFuture<Boolean> round = rounds.get(dictionary);
    if (round == null || round.isDone()) {
      round = office.scheduler.fork(() -> haveHeadNoted(dictionary));
      rounds.put(dictionary, round);
    }
    return round;
  }

  /** A majority of one shard's holders, which every load needs anyway. */
  private boolean haveHeadNoted(long dictionary) {
    Topology topology = office.catalog.topology();
    Layout layout = topology.layout(dictionary);
    Head head = asked.computeIfAbsent(dictionary, office.catalog::head);
    Signal answered = new Signal(office.scheduler);
    List<Call<Reply.Proved>> calls = new ArrayList<>();
    for (int node : layout.holdersOf(0)) {
      calls.add(
          office.call(topology, node, new NodeRequest.Prove(dictionary, head, new int[0], true)));
      answered.raiseAfter(calls.getLast().future());
    }
    int needed = layout.spec().majority();
    answered.await(
        () -> successes(calls) >= needed || calls.stream().allMatch(Call::isDone), PATIENCE);
    boolean enough = successes(calls) >= needed;
    calls.forEach(Call::cancel);
    if (enough) {
      noted.merge(dictionary, head.version(), Math::max);
      asked.remove(dictionary);
    }
    return enough;
  }

  private static long successes(List<Call<Reply.Proved>> calls) {
    return calls.stream().filter(Call::isDone).filter(Receipts::succeeded).count();
  }

  private static boolean succeeded(Call<Reply.Proved> call) {
    try {
      call.result();
      return true;
    } catch (PermacodeException anotherWillDo) {
      return false;
    }
  }

  /** Returns once most of the running nodes have written down the catalog's present milestone. */
  void awaitMilestone() {
    Milestone wanted = pulses.sightings.milestones.current();
    Deadline deadline = new Deadline(office.scheduler, PATIENCE);
    while (!isKeptByMost(wanted)) {
      if (deadline.passed()) {
        throw PermacodeException.unavailable(
            "Too few nodes have written the change down. 'permacode status' tells which are short of space.");
      }
      pulses.hurry();
      office.scheduler.sleep(LOOK_AGAIN);
    }
  }

  private boolean isKeptByMost(Milestone wanted) {
    List<Reply.Health> running =
        office.catalog.topology().members().stream()
            .flatMap(it -> pulses.health(it.id()).stream())
            .toList();
    long keeping =
        running.stream()
            .map(Reply.Health::testimony)
            .filter(it -> it.saved() && reaches(it.milestone(), wanted))
            .count();
    return 2 * keeping > running.size();
  }

  private static boolean reaches(Milestone kept, Milestone wanted) {
    return kept.digest() == wanted.digest()
        || (kept.at().term() == wanted.at().term() && kept.at().index() >= wanted.at().index());
  }
}
