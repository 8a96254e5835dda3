package dev.permacode.server.witness;

import dev.permacode.consensus.Consensus;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.records.WitnessEntry.Reached;
import dev.permacode.server.catalog.Catalog;
import dev.permacode.server.catalog.LostHistory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A voter's own look at the witness. It shows that the voter sees the one that the leader writes
 * to, before it has to lead, and tells it which versions it may show to readers.
 */
public final class WitnessWatch {
  private static final Duration TICK = Duration.ofSeconds(1);

  /** Ample for the leader to write, and for a slow store to answer. */
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  /**
   * A leader waits longer than this before it hands over, so no look from before its trouble
   * counts.
   */
  public static final Duration PROOF_LASTS = Duration.ofSeconds(4);

  private static final String IS_BEHIND =
      " lacks the newest versions. Either the leader can't write to it, or it is a copy: all nodes must see the same one.";

  /** One look for a resume, which serves its retries too. */
  private record Reading(CompletableFuture<List<Reached>> records, Deadline stale) {}

  private final Witness witness;
  private final Scheduler scheduler;
  private final Catalog catalog;
  private final Consensus consensus;
  private final Standing standing;
  private final ShownAhead shownAhead;
  private final AtomicReference<@Nullable Reading> asked = new AtomicReference<>();
  private volatile Map<Long, Reached> seen = Map.of();
  private volatile Map<Long, Long> lastSeen = Map.of();

  /** Empty until it has read the witness. */
  private volatile Optional<Map<Long, Long>> overruled = Optional.empty();

  private volatile String trouble = "";
  private volatile boolean leaderCannotWrite;
  private volatile boolean hasMatched;
  private volatile Optional<Deadline> reading = Optional.empty();

  /** Runs from the start of the last look that reached the cluster's witness. */
  private volatile Optional<Deadline> proof = Optional.empty();

  /** What the catalog had when {@code expected} began. */
  private List<Reached> awaited = List.of();

  private Deadline expected;
  private long identity;

  public WitnessWatch(
      Witness witness,
      Scheduler scheduler,
      Catalog catalog,
      Consensus consensus,
      ShownAhead shownAhead) {
    this.shownAhead = shownAhead;
    this.witness = witness;
    this.scheduler = scheduler;
    this.catalog = catalog;
    this.consensus = consensus;

    this.standing = new Standing(catalog);
    this.expected = new Deadline(scheduler, Duration.ZERO);
  }

  public void run(BooleanSupplier isClosed) {
    WitnessFiles files = witness.files();
    while (!isClosed.getAsBoolean()) {
      try {
        if ((consensus.rejoined() || consensus.holdsCommitted()) && isDue()) {
          reading = Optional.of(new Deadline(scheduler, PATIENCE));
          trouble = look(files);
        }
      } catch (PermacodeException e) {
        trouble = e.getMessage();
      } catch (RuntimeException e) {
        trouble = "Its witness " + witness + " can't be read: " + e;
      } finally {
        reading = Optional.empty();
      }
      scheduler.sleep(TICK);
    }
  }

  public void notePulse(NodeRequest.Pulse pulse) {

    leaderCannotWrite = pulse.cannotWriteWitness();
  }

  private boolean isDue() {
    return expected.passed()
        || !trouble.isEmpty()
        || leaderCannotWrite
        || consensus.leader().isEmpty()
        || identity != catalog.witness()
        || !standing.reach(seen, standing.ofAll());
  }

  private String look(WitnessFiles files) {
    Deadline fromNow = new Deadline(scheduler, PROOF_LASTS);
    identity = catalog.witness();
    boolean hadRejoined = consensus.rejoined();
    WitnessFiles.Contents contents = files.read(consensus.identity(), 0);
    overruled = Optional.of(standing.firstOverruled(contents.reached()));
    if (identity != 0 && !contents.vouchesAs(identity)) {
      return notTheClusters();
    }
    seen = standing.furthestHeld(contents.reached());
    lastSeen = standing.lastSeen(contents.reached());
    shownAhead.limitTo(lastSeen);
    if (hadRejoined && !hasMatched) {
      hasMatched = holdsAll(contents.reached()) && hasNotedStandbys(files, contents);
    }
    if (leaderCannotWrite) {
      files.tryWriting(contents, scheduler.randomLong());
    }
    proof = Optional.of(fromNow);
    if (identity == 0 || standing.reach(seen, awaited)) {
      awaited = standing.ofAll();
      expected = new Deadline(scheduler, PATIENCE);
    }
    return expected.passed() ? "Its witness " + witness + IS_BEHIND : "";
  }

  private boolean holdsAll(List<Reached> records) {
    synchronized (catalog) {
      return records.stream().noneMatch(it -> catalog.has(it.dictionary()) && standing.lacks(it));
    }
  }

  /** A catalog from old disks may lack the note by which it has acknowledged a standby. */
  private boolean hasNotedStandbys(WitnessFiles files, WitnessFiles.Contents contents) {
    if (catalog.topology().level() < 7) {
      return true;
    }
    OtherSides sides = OtherSides.read(files, contents);
    Set<Long> noted = catalog.withStandbys();
    return sides.unread().isEmpty()
        && sides.withStandbys().stream().filter(catalog::has).allMatch(noted::contains);
  }

  /** Whether this process has once seen that its catalog had all that the witness had confirmed. */
  public boolean hasMatched() {
    return hasMatched;
  }

  /**
   * With no leader: refuses a word that nothing is lost, if the witness has what the catalog lacks.
   */
  public void checkThatNothingIsLost() {
    for (Reached seen : readAfresh(witness.files())) {
      if (standing.lacks(seen)
          && (catalog.has(seen.dictionary()) || !catalog.hasEverHad(seen.dictionary()))) {
        throw PermacodeException.invalid(
            "Something is lost: the witness has seen a change to '%s', with codes up to %d, that the voters which answer lack. Start the others. Failing that, resume each dictionary with --after."
                .formatted(seen.name(), seen.head().size()));
      }
    }
  }

  /** With no leader: refuses a resume for the codes in the witness, as a leader would. */
  public void check(CatalogRequest.Resume word, DictionarySpec spec) {
    List<Reached> records = readAfresh(witness.files());
    Fork fork = standing.forks(records).get(spec.id());
    if (fork != null) {
      throw PermacodeException.invalid(fork.advice());
    }
    LostHistory.requireAbove(
        standing.highestLostCode(spec, records), word.name(), word.after(catalog.head(spec.id())));
  }

  /** A retry takes up the reading that its first try left, so a slow store gets its time. */
  private List<Reached> readAfresh(WitnessFiles files) {
    CompletableFuture<List<Reached>> fresh = new CompletableFuture<>();
    Reading own = new Reading(fresh, new Deadline(scheduler, PATIENCE));
    Reading shared =
        Objects.requireNonNull(
            asked.updateAndGet(
                it -> it == null || (it.records().isDone() && it.stale().passed()) ? own : it));
    CompletableFuture<List<Reached>> answer = shared.records();
    if (shared.equals(own)) {
      scheduler.execute(
          () -> {
            try {
              long cluster = consensus.identity();
              WitnessFiles.Contents all =
                  files.requireSoundKin(files.read(cluster, witness.originOf(catalog)));
              fresh.complete(SetApart.in(all, catalog.witness()).rest().reachedWithKin());
            } catch (RuntimeException e) {
              fresh.completeExceptionally(e);
            }
          });
    }
    if (!scheduler.await(answer, TICK)) {
      throw PermacodeException.unavailable("The witness " + witness + " doesn't answer.");
    }
    asked.compareAndSet(shared, null);
    return scheduler.join(answer);
  }

  private String notTheClusters() {
    return "Its witness %s is not the cluster's. Give every node the same --witness, on storage that all of them share."
        .formatted(witness);
  }

  /** Empty, unless this voter could take no loads as leader. */
  public String trouble() {
    if (!consensus.rejoined()) {
      return "";
    } else if (catalog.witness() != 0 && !witness.isNamed()) {
      return notTheClusters();
    }
    return reading.filter(Deadline::passed).isPresent()
        ? "Its witness " + witness + " doesn't answer."
        : trouble;
  }

  /** A voter that has just started or woken has no {@link #trouble} yet, but has not shown this. */
  public boolean hasJustReached() {
    return proof.filter(it -> !it.passed()).isPresent();
  }

  /** Whether this voter has seen that the version can't be lost unnoticed. */
  public boolean hasSeen(long dictionary, long version) {
    return version <= lastSeen.getOrDefault(dictionary, -1L) && !isOverruled(dictionary, version);
  }

  /** Whether the version may have been given up by a resume that this voter has missed. */
  public boolean isOverruled(long dictionary, long version) {
    return overruled.stream()
        .allMatch(it -> version >= it.getOrDefault(dictionary, Long.MAX_VALUE));
  }

  /** Whether a voter's trouble is only that of a leader which can't write. */
  public static boolean isOnlyBehind(String trouble) {
    return trouble.startsWith("Its witness ") && trouble.endsWith(IS_BEHIND);
  }
}
