package dev.permacode.server.leader;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.WorkQueue;
import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.Member;
import dev.permacode.server.Rounds;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Moves all dictionaries' replicas side by side, so that none waits for another's commit turn. */
final class Movers {
  private static final System.Logger LOG = System.getLogger(Movers.class.getName());
  private static final int THREADS = 8;
  private static final Duration BETWEEN_STEPS_AT_REST = Duration.ofMinutes(1);

  final Outages outages;

  private final Office office;
  private final Pulses pulses;
  private final Loads loads;
  private final Placements placements;
  private final WorkQueue queue;
  private final Rounds<Mover> rounds;
  private final Map<Long, Mover> movers = new ConcurrentHashMap<>();
  private final Map<Long, CompletableFuture<Boolean>> steps = new HashMap<>();
  private final Deadline nextStepAtRest;
  private List<Member> lastMembers = List.of();
  private boolean wereAllQuiet;

  Movers(Office office, Pulses pulses, Loads loads, Duration repairAfter) {
    this.office = office;
    this.pulses = pulses;
    this.loads = loads;
    this.outages = new Outages(office, pulses, repairAfter);
    this.placements = new Placements(office, pulses);
    this.queue = new WorkQueue(office.scheduler, THREADS);
    this.rounds = new Rounds<>(office.scheduler, mover -> mover.activity, 1);
    this.nextStepAtRest = new Deadline(office.scheduler, BETWEEN_STEPS_AT_REST);
  }

  /** Starts the next step of each dictionary whose last has ended, and throws any bug in that. */
  void step() {
    outages.update();
    List<Member> members = office.catalog.topology().members();
    boolean concernsAll =
        !members.equals(lastMembers)
            || members.stream().anyMatch(it -> !it.draining() && !outages.hasRoom(it.id()));
    if (!concernsAll && office.rest.isOn() && wereAllQuiet && !nextStepAtRest.passed()) {
      return;
    }
    nextStepAtRest.restart();
    lastMembers = members;
    List<Mover> all =
        office.catalog.topology().layouts().stream()
            .map(layout -> layout.spec().id())
            .filter(this::mayMove)
            .map(this::moverOf)
            .toList();
    boolean wereRescuing = all.stream().anyMatch(Mover::isRescuing);
    if (concernsAll) {
      all.forEach(mover -> mover.activity.note());
    }
    wereAllQuiet = all.stream().allMatch(mover -> mover.activity.isQuiet());
    for (Mover mover : rounds.next(all)) {
      long dictionary = mover.dictionary;
      CompletableFuture<Boolean> last = steps.get(dictionary);
      if (last == null || (last.isDone() && office.scheduler.join(last))) {
        steps.put(dictionary, queue.submit(() -> step(dictionary, wereRescuing)));
      }
    }
  }

  /** Returns once the steps that have been started have ended. */
  void await() {
    steps.values().forEach(office.scheduler::join);
  }

  private boolean mayMove(long dictionary) {
    return office.isHeld() && !office.catalog.state(dictionary).isStopped();
  }

  private boolean step(long dictionary, boolean wereRescuing) {
    try {
      if (mayMove(dictionary)) {
        moverOf(dictionary).step(wereRescuing);
      }
    } catch (PermacodeException nextTime) {
      LOG.log(System.Logger.Level.DEBUG, nextTime.getMessage());
    }
    return true;
  }

  private Mover moverOf(long dictionary) {
    return movers.computeIfAbsent(
        dictionary, _ -> new Mover(office, pulses, loads, outages, placements, dictionary));
  }

  Mover.Headway headway(Layout layout) {
    return moverOf(layout.spec().id()).headway(layout);
  }
}
