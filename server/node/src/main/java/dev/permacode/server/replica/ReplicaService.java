package dev.permacode.server.replica;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Disk;
import dev.permacode.core.env.Permits;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.Signal;
import dev.permacode.core.env.Transport;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.ClusterStatus;
import dev.permacode.core.protocol.Envelope;
import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Progress;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Topology;
import dev.permacode.server.NodeOptions;
import dev.permacode.storage.Compaction;
import dev.permacode.storage.PackWriter;
import dev.permacode.storage.Scrub;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part of a node that holds shards: it joins, answers, and keeps its replicas whole and tidy.
 */
public final class ReplicaService implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(ReplicaService.class.getName());
  private static final Duration TICK = Duration.ofMillis(500);
  private static final String STOPPING = "It is stopping.";
  private static final Duration RETRY = Duration.ofMillis(200);
  private static final Duration SECOND = Duration.ofSeconds(1);
  private static final Duration OUT_OF_TOUCH = Duration.ofSeconds(15);
  private static final Duration LOOK_AGAIN = Duration.ofMillis(20);
  private static final long MERGE_TRICKLE_BYTES = 16 << 20;
  private static final long SCRUB_BYTES_PER_SECOND = 200 << 20;

  private final Machine machine;
  private final Scheduler scheduler;
  private final Membership membership;
  private final Map<Long, Replica> replicas = new ConcurrentSkipListMap<>();
  private final Permits opening;
  private final Signal pulsed;
  private final Chore keepingUp;
  private final Chore repairing;
  private final Chore compacting;
  private final Chore scrubbing;
  private final Chore checking;
  private final Chore recording;
  private final Deadline nextScrub;
  private final Deadline nextCheck;
  private volatile @Nullable Pulse lastPulse;
  private volatile boolean caughtUp;
  private volatile boolean stopping;
  private volatile boolean closed;

  private record Pulse(long revision, List<Progress> progress, long atNanos) {}

  /** What the node holds, with the replicas that are moving to it, and what ails its upkeep. */
  public record Stock(int replicas, List<Reply.Behind> behind, long bytes, String trouble) {}

  public ReplicaService(NodeOptions options, Scheduler scheduler, Transport transport, Disk disk) {
    this.scheduler = scheduler;
    this.membership = new Membership(options, scheduler, transport, disk);
    Witness witness = new Witness(disk);
    // Only now: those two refuse a later release's folder, which must be left as it is.
    disk.list().stream().filter(name -> name.endsWith(PackWriter.UNFINISHED)).forEach(disk::delete);
    // The last process may have died between a rename and its sync.
    disk.syncDirectory();
    this.machine = Machine.of(scheduler, disk, membership, witness, options.memoryBytes());
    this.opening = new Permits(scheduler, 1);
    this.pulsed = new Signal(scheduler);
    this.keepingUp = new Chore(scheduler, RETRY, this::keepUp);
    this.repairing = new Chore(scheduler, RETRY, () -> forEach(replicas.values(), this::repair));
    this.compacting = new Chore(scheduler, SECOND, () -> forEach(replicas.values(), this::compact));
    this.scrubbing = new Chore(scheduler, SECOND, () -> forEach(replicas.values(), this::scrub));
    this.checking = new Chore(scheduler, SECOND, this::checkFiles);
    this.recording = new Chore(scheduler, SECOND, this::record);
    this.nextScrub = new Deadline(scheduler, options.scrubEvery());
    this.nextCheck = new Deadline(scheduler, SECOND);
  }

  public Membership membership() {
    return membership;
  }

  /** The threads worth giving to heavy requests. */
  public int workers() {
    return machine.workers();
  }

  public int lookupThreads() {
    return machine.lookupThreads();
  }

  /** Runs until the service is closed. */
  public void run() {
    while (!closed) {
      CompletableFuture<Boolean> pulse = pulsed.next();
      keepingUp.runHere();
      if (replicas.values().stream().anyMatch(Replica::needsRepair)
          || !repairing.trouble().isEmpty()) {
        repairing.start();
      }
      compacting.start();
      if (nextScrub.passed()) {
        nextScrub.restart();
        scrubbing.start();
      }
      if (nextCheck.passed()) {
        nextCheck.restart();
        checking.start();
        recording.start();
      } else if (machine.witness().hasNews()) {
        recording.start();
      }
      if (membership.hasJoined()) {
        scheduler.await(pulse, TICK);
      }
    }
  }

  private void keepUp() {
    if (!membership.hasJoined()) {
      membership.join();
      LOG.log(Level.INFO, "Joined the cluster.");
    } else if (membership.mayBeDisplaced()) {
      membership.join();
    }
    Pulse pulse = lastPulse;
    if (pulse != null) {
      machine.throttle().note(pulse.progress());
      membership.catchUpWith(pulse.revision());
      forEach(pulse.progress(), progress -> replica(progress.dictionary()).keepUp(progress));
    }
  }

  /** One dictionary's trouble doesn't stop the work on the others. */
  private <T> void forEach(Iterable<T> items, Consumer<T> work) {
    PermacodeException failure = null;
    for (T item : items) {
      try {
        if (!closed) {
          work.accept(item);
        }
      } catch (PermacodeException e) {
        failure = e;
      }
    }
    if (failure != null) {
      throw failure;
    }
  }

  private void repair(Replica replica) {
    if (replica.needsRepair()) {
      Repair.run(replica.shards);
    }
  }

  private void compact(Replica replica) {
    boolean merged = true;
    while (merged && !closed) {
      merged = Compaction.step(scheduler, machine.disk(), replica.shards.holdings, this::giveWay);
    }
  }

  /** Holds a merging thread to a trickle for as long as a load is being served. */
  private void giveWay(long bytes) {
    Deadline wait =
        new Deadline(scheduler, SECOND.multipliedBy(bytes).dividedBy(MERGE_TRICKLE_BYTES));
    while (!closed
        && wait.left().compareTo(LOOK_AGAIN) > 0
        && replicas.values().stream().anyMatch(Replica::isServingALoad)) {
      scheduler.sleep(LOOK_AGAIN);
    }
  }

  private void scrub(Replica replica) {
    Scrub.pages(
            replica.shards.holdings,
            bytes -> scheduler.sleep(SECOND.multipliedBy(bytes).dividedBy(SCRUB_BYTES_PER_SECOND)))
        .forEach(problem -> LOG.log(Level.WARNING, problem));
  }

  private void checkFiles() {
    for (Replica replica : replicas.values()) {
      Scrub.files(machine.disk(), replica.shards.holdings)
          .forEach(problem -> LOG.log(Level.WARNING, problem));
    }
    membership.keepIdentity();
  }

  /** A new version is written down at once, but a stream of them only once a second. */
  private void record() {
    if (machine.witness().save()) {
      scheduler.sleep(SECOND);
    }
  }

  private Replica replica(long dictionary) {
    Replica open = replicas.get(dictionary);
    return open != null ? open : opening.call(() -> open(dictionary));
  }

  private Replica open(long dictionary) {
    Replica opened = replicas.computeIfAbsent(dictionary, id -> new Replica(machine, id));
    if (stopping) {
      opened.stopTakingLoads();
    }
    return opened;
  }

  public Reply answer(Envelope envelope, NodeRequest.Scoped<?> request) {
    membership.checkAddressee(envelope);
    membership.catchUpWith(envelope.revision());
    return replica(request.dictionary()).answer(request);
  }

  /** Never waits for anything: the work that a pulse calls for is done in the background. */
  public Reply.Health pulse(Envelope envelope, NodeRequest.Pulse pulse, String catalogTrouble) {
    if (membership.isInCluster(envelope.cluster())) {
      membership.learnVoters(pulse.voters());
    }
    membership.checkAddressee(envelope);
    Topology topology = membership.topology();
    membership.notePulse(pulse.tree());
    lastPulse = new Pulse(envelope.revision(), pulse.progress(), scheduler.nanoTime());
    pulsed.raise();
    Stock stock = stock(topology);
    String trouble = stock.trouble().isEmpty() ? catalogTrouble : stock.trouble();
    return new Reply.Health(
        topology.revision(),
        stock.bytes(),
        stock.behind(),
        machine.witness().all(),
        stopping ? STOPPING : trouble,
        unready().isEmpty());
  }

  private Stock stock(Topology topology) {
    List<Reply.Behind> behind = new ArrayList<>();
    int held = 0;
    long bytes = 0;
    for (Layout layout : topology.layouts()) {
      Replica replica = replicas.get(layout.spec().id());
      int[] shards =
          replica == null ? Shards.placed(layout, membership.id()) : replica.shardsBehind();
      if (shards.length > 0) {
        behind.add(new Reply.Behind(layout.spec().id(), shards));
      }
      held += replica == null ? shards.length : replica.shards.holdings.shards().size();
      bytes += replica == null ? 0 : replica.shards.holdings.bytes();
    }
    String trouble =
        Stream.of(keepingUp, repairing, compacting, checking, recording)
            .map(Chore::trouble)
            .filter(why -> !why.isEmpty())
            .findFirst()
            .orElse("");
    return new Stock(held, behind, bytes, trouble);
  }

  public Stock stock() {
    return membership.hasJoined()
        ? stock(membership.topology())
        : new Stock(0, List.of(), 0, keepingUp.trouble());
  }

  /**
   * Why this node can't be counted on; empty if it can. Having once caught up is enough, since
   * under load some copy is always a moment behind.
   */
  public String unready() {
    Pulse pulse = lastPulse;
    if (stopping) {
      return STOPPING;
    } else if (!membership.hasJoined()) {
      return ("It has not joined the cluster. " + keepingUp.trouble()).strip();
    } else if (pulse == null || scheduler.since(pulse.atNanos()).compareTo(OUT_OF_TOUCH) > 0) {
      return "It does not hear from the catalog's leader.";
    }
    long behind = caughtUp ? 0 : heldButBehind();
    caughtUp = behind == 0;
    return behind == 0 ? "" : behind + " of its replicas are catching up.";
  }

  private long heldButBehind() {
    Topology topology = membership.topology();
    return stock(topology).behind().stream()
        .flatMapToInt(
            behind ->
                Arrays.stream(behind.shards())
                    .filter(s -> topology.layout(behind.dictionary()).holds(membership.id(), s)))
        .count();
  }

  public ClusterStatus askForStatus(boolean fresh) {
    return membership.ask(new CatalogRequest.Status(fresh));
  }

  /** Sends new loads elsewhere, and waits for those that it is serving. */
  public void finishLoads(Deadline deadline) {
    stopping = true;
    replicas.values().forEach(Replica::stopTakingLoads);
    while (!deadline.passed() && replicas.values().stream().anyMatch(Replica::isServingALoad)) {
      scheduler.sleep(RETRY.dividedBy(4));
    }
  }

  @Override
  public void close() {
    closed = true;
    pulsed.raise();
    replicas.values().forEach(Replica::close);
  }
}
