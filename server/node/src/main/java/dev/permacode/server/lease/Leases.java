package dev.permacode.server.lease;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.Signal;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Lease;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Topology;
import dev.permacode.server.witness.ErasureFiles;
import dev.permacode.server.witness.LeaseNotes;
import dev.permacode.server.witness.Tidings;
import dev.permacode.server.witness.Witness;
import dev.permacode.server.witness.WitnessFiles;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * This node's {@link Lease} on each dictionary. It is renewed only while it is used: by the leader,
 * or by the witness if the leader doesn't answer soon. Its time runs from before the node asked, so
 * neither a late answer nor a pause can lengthen it. It goes by a {@link LeaseClock}, so neither
 * can a suspension.
 */
public final class Leases {
  /** A lease that is in use is renewed in the background once no more than this is left. */
  private static final Duration RENEW_WHEN_LEFT = Duration.ofSeconds(3);

  private static final Duration SHORTEST_PAUSE = Duration.ofMillis(200);
  private static final Duration ASK_THE_WITNESS_AFTER = Duration.ofMillis(250);

  /** Longer than an election. */
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private static final CompletableFuture<?> DONE = CompletableFuture.completedFuture(true);

  /** Asks the leader, for a few seconds at most. */
  public interface Asking {
    Reply ask(CatalogRequest<?> request);
  }

  private record Granted(Lease lease, long askedAtNanos) {}

  private record Reading(Tidings tidings, long startNanos) {}

  private final Scheduler scheduler;
  private final LeaseClock clock;
  private final Witness witness;
  private final WitnessFiles files;
  private final ErasureFiles erasures;
  private final LeaseNotes notes;

  /** By which the leader tells this process from any other with the same folder or address. */
  private final long process;

  private final LongSupplier cluster;
  private final LongFunction<Set<Long>> noted;
  private final Asking leader;
  private final Signal news;
  private final Map<Long, Holder> holders = new ConcurrentHashMap<>();
  private CompletableFuture<?> reading = DONE;
  private volatile @Nullable Reading lastReading;
  private volatile boolean leaderIsSilent;

  /**
   * @param cluster as in {@link Tidings#read}
   * @param noted the lists that this node's own catalog knows a dictionary to lack
   */
  public Leases(
      Scheduler scheduler,
      Witness witness,
      LongSupplier cluster,
      LongFunction<Set<Long>> noted,
      Asking leader) {
    this.noted = noted;
    this.scheduler = scheduler;
    this.clock = new LeaseClock(scheduler);
    this.witness = witness;
    this.files = witness.files();
    this.erasures = witness.erasures();
    this.notes = witness.leaseNotes(scheduler);
    this.process = scheduler.randomLong();
    this.cluster = cluster;
    this.leader = leader;
    this.news = new Signal(scheduler);
  }

  private Holder holderOf(long dictionary) {
    return holders.computeIfAbsent(dictionary, Holder::new);
  }

  /** Never waits. If there is none, one is asked for. */
  public Optional<Lease> held(long dictionary) {
    return holderOf(dictionary).use();
  }

  /** Completes once there is a lease, or a try to get one has failed. */
  public CompletableFuture<?> whenHeld(long dictionary) {
    return holderOf(dictionary).whenHeld();
  }

  /** Never waits. Refuses if the dictionary may no longer have the name that this node knows. */
  public String nameOf(DictionarySpec spec) {
    Lease lease = held(spec.id()).orElseThrow(this::none);
    if (lease.isDropped() || lease.renames() > spec.formerNames().size()) {
      throw PermacodeException.unavailable("It has missed a rename or drop of the dictionary.");
    }
    return spec.name();
  }

  /** Waits a moment for one if need be. An audit may see hidden strings, and so needs no lists. */
  public Lease toDecode(long dictionary, boolean isForAudit) {
    scheduler.await(whenHeld(dictionary), PATIENCE);
    Lease lease = held(dictionary).orElseThrow(this::none);
    if (lease.isDropped()) {
      throw Topology.noSuchDictionary();
    } else if (!isForAudit && !lease.whyNotDecode().isEmpty()) {
      throw PermacodeException.unavailable(lease.whyNotDecode());
    }
    return lease;
  }

  private PermacodeException none() {
    return PermacodeException.unavailable(
        "It hears neither the catalog's leader nor the witness %s, so it may have missed an erasure or a rename."
            .formatted(witness));
  }

  /** The dictionary has changed, so no lease counts that was asked for before now. */
  public Reply.LeaseEnded end(long dictionary) {
    holderOf(dictionary).end();
    return new Reply.LeaseEnded(process);
  }

  /** Whether the witness now gives a lease on any of these. It waits for a moment at most. */
  public boolean witnessVouchesForAny(LongStream dictionaries) {
    if (readingWithin(PATIENCE).isEmpty()) {
      scheduler.await(readWitness(), PATIENCE);
    }
    return readingWithin(Lease.LONGEST)
        .filter(it -> dictionaries.anyMatch(id -> it.tidings().leaseOf(id, Set.of()).isPresent()))
        .isPresent();
  }

  private Optional<Reading> readingWithin(Duration time) {
    return Optional.ofNullable(lastReading)
        .filter(it -> clock.since(it.startNanos()).compareTo(time) <= 0);
  }

  public HiddenStrings newHiddenStrings(DictionarySpec spec) {
    return new HiddenStrings(scheduler, erasures, leader, spec);
  }

  /** One reading serves every dictionary. */
  private synchronized CompletableFuture<?> readWitness() {
    if (reading.isDone()) {
      reading =
          scheduler.fork(
              () -> {
                long start = clock.nanoTime();
                notes.add(process);
                lastReading =
                    new Reading(Tidings.read(files, erasures, cluster.getAsLong()), start);
                return true;
              });
      news.raiseAfter(reading);
    }
    return reading;
  }

  /** One dictionary's leases. */
  private final class Holder {
    private final long dictionary;

    /** The current lease, so that reads take no lock until its renewal is due. */
    private volatile @Nullable Granted fresh;

    private @Nullable Granted byLeader;

    /** The last reading that knew the dictionary. */
    private @Nullable Reading vouching;

    private long notBeforeNanos = clock.nanoTime();
    private CompletableFuture<?> asking = DONE;
    private CompletableFuture<?> renewal = DONE;
    private Deadline pause = new Deadline(scheduler, Duration.ZERO);

    /** Until then nobody waits for a renewal, since the last one failed. */
    private Deadline hopeless = new Deadline(scheduler, Duration.ZERO);

    Holder(long dictionary) {
      this.dictionary = dictionary;
    }

    synchronized void end() {
      fresh = null;
      notBeforeNanos = clock.nanoTime();
    }

    Optional<Lease> use() {
      Granted known = fresh;
      return known != null && left(known).compareTo(RENEW_WHEN_LEFT) > 0
          ? Optional.of(known.lease())
          : useAndRenewIfDue();
    }

    private synchronized Optional<Lease> useAndRenewIfDue() {
      Optional<Granted> granted = current();
      fresh = granted.orElse(null);
      boolean isDue =
          granted
              .map(it -> left(it).compareTo(RENEW_WHEN_LEFT) <= 0 && pause.passed())
              .orElse(true);
      if (isDue && renewal.isDone()) {
        pause = new Deadline(scheduler, SHORTEST_PAUSE);
        long start = clock.nanoTime();
        renewal = scheduler.fork(() -> renew(start));
      }
      return granted.map(Granted::lease);
    }

    CompletableFuture<?> whenHeld() {
      return use().isPresent() ? DONE : renewalUnlessHopeless();
    }

    private synchronized CompletableFuture<?> renewalUnlessHopeless() {
      return hopeless.passed() ? renewal : DONE;
    }

    /**
     * The leader's, unless that is nearly over and the witness's is newer. Whichever it is, it has
     * what the leader last told of, which the witness may have lost.
     */
    private synchronized Optional<Granted> current() {
      Granted told = byLeader;
      Optional<Granted> leaders = Optional.ofNullable(told).filter(this::holds);
      if (leaders.filter(it -> left(it).compareTo(RENEW_WHEN_LEFT) > 0).isPresent()) {
        return leaders;
      }
      return byWitness()
          .filter(
              read -> leaders.stream().allMatch(it -> read.askedAtNanos() - it.askedAtNanos() > 0))
          .map(
              read ->
                  told == null
                      ? read
                      : new Granted(read.lease().addedTo(told.lease()), read.askedAtNanos()))
          .or(() -> leaders);
    }

    private Optional<Granted> byWitness() {
      for (Reading read :
          Stream.concat(Stream.ofNullable(lastReading), Stream.ofNullable(vouching)).toList()) {
        Optional<Lease> lease = leaseFrom(read);
        if (lease.isPresent()) {
          vouching = read;
          return Optional.of(new Granted(lease.get(), read.startNanos())).filter(this::holds);
        }
      }
      return Optional.empty();
    }

    private Optional<Lease> leaseFrom(Reading read) {
      return clock.since(read.startNanos()).compareTo(Lease.LONGEST) < 0
          ? read.tidings().leaseOf(dictionary, noted.apply(dictionary))
          : Optional.empty();
    }

    private boolean holds(Granted granted) {
      return granted.askedAtNanos() - notBeforeNanos >= 0 && left(granted).isPositive();
    }

    private Duration left(Granted granted) {
      return Duration.ofMillis(granted.lease().millis()).minus(clock.since(granted.askedAtNanos()));
    }

    private boolean renew(long startNanos) {
      Deadline patience = new Deadline(scheduler, PATIENCE);
      BooleanSupplier isRenewed =
          () -> current().filter(it -> it.askedAtNanos() - startNanos >= 0).isPresent();
      // An answer is of no use if it was asked for too early, or before the lease was ended.
      while (!isRenewed.getAsBoolean() && !patience.passed()) {
        CompletableFuture<?> asked = askLeader();
        if (leaderIsSilent
            || !scheduler.await(asked, ASK_THE_WITNESS_AFTER)
            || asked.isCompletedExceptionally()) {
          CompletableFuture<?> read = readWitness();
          news.await(() -> isRenewed.getAsBoolean() || read.isDone(), patience.left());
          news.await(isRenewed, SHORTEST_PAUSE);
        }
      }
      boolean hasOne = current().isPresent();
      synchronized (this) {
        hopeless = new Deadline(scheduler, hasOne ? Duration.ZERO : Lease.LONGEST);
      }
      return hasOne;
    }

    private synchronized CompletableFuture<?> askLeader() {
      if (asking.isDone()) {
        asking = scheduler.fork(this::takeLeadersAnswer);
        news.raiseAfter(asking);
      }
      return asking;
    }

    private boolean takeLeadersAnswer() {
      long start = clock.nanoTime();
      Lease lease;
      try {
        lease = (Lease) leader.ask(new CatalogRequest.RenewLease(dictionary, process));
      } catch (PermacodeException e) {
        leaderIsSilent = true;
        throw e;
      }
      leaderIsSilent = false;
      synchronized (this) {
        byLeader = new Granted(lease, start);
        fresh = null;
      }
      return true;
    }
  }
}
