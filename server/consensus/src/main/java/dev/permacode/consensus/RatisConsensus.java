package dev.permacode.consensus;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.Transport;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A node's part in the catalog's log. Every node may run one: without a seat it only waits to be
 * offered one, and does not load Ratis. With a seat, it keeps a {@link Voter} running.
 */
public final class RatisConsensus implements Consensus, Transport.Handler, AutoCloseable {
  /** The first byte of every request that {@link #handle} takes. */
  public static final byte SERVICE = 1;

  public static final int MAX_COMMAND_BYTES = 8 << 20;

  private static final Logger LOG = System.getLogger(RatisConsensus.class.getName());
  private static final Duration TICK = Duration.ofMillis(100);
  private static final Duration EAGER_TICK = Duration.ofMillis(20);
  private static final Duration EAGER_FOR = Duration.ofSeconds(10);
  private static final Duration REOPEN_AFTER = Duration.ofSeconds(1);
  private static final String OPENING = "This catalog voter is opening its log.";
  private static final String REBUILDING =
      "This catalog voter will rebuild a damaged temporary file from its log.";

  private final CatalogFolder folder;
  private final StateMachine machine;
  private final Tuning tuning;
  private final Threads threads = Threads.create();
  private final Peers peers;
  private final Semaphore closing = new Semaphore(0);
  private final Handover handover;
  private final Thread keeper =
      Thread.ofPlatform().daemon().name("catalog-keeper").unstarted(this::keep);
  private volatile @Nullable Voter voter;
  private volatile String trouble = OPENING;
  private volatile boolean closed;
  private byte @Nullable [] emptyState;
  private long openedAt;

  private RatisConsensus(
      CatalogFolder folder,
      Address self,
      Roster roster,
      Transport transport,
      StateMachine machine,
      Tuning tuning) {
    this.folder = folder;
    this.machine = machine;
    this.tuning = tuning;
    this.peers = new Peers(self, roster, transport, folder, threads.quick());
    this.handover = new Handover(peers);
  }

  /**
   * Opens or makes the folder, and returns without waiting for the log or for other voters.
   *
   * @param initialVoters the same on every node, in the same order; {@code self} need not be one
   */
  public static RatisConsensus start(
      Path dir,
      Address self,
      List<Address> initialVoters,
      Transport transport,
      StateMachine machine) {
    return start(dir, self, initialVoters, transport, machine, Tuning.DEFAULT);
  }

  static RatisConsensus start(
      Path dir,
      Address self,
      List<Address> initialVoters,
      Transport transport,
      StateMachine machine,
      Tuning tuning) {
    if (Set.copyOf(initialVoters).size() != initialVoters.size()) {
      throw PermacodeException.invalid("The seeds " + initialVoters + " name a node twice.");
    }
    if (dir.toAbsolutePath().toString().contains(",")) {
      throw PermacodeException.invalid(
          "The catalog's folder, " + dir + ", cannot have a comma in its path.");
    }
    try {
      CatalogFolder folder = new CatalogFolder(dir);
      try {
        Roster roster = folder.readRoster(self, initialVoters);
        if (roster.cluster() != 0) {
          folder.keepRoster(self, roster);
        }
        if (roster.addresses().equals(List.of(self))) {
          // Nobody can heal this voter, so its damage should fail the start.
          LogCheck.repair(folder, roster);
        }
        RatisConsensus consensus =
            new RatisConsensus(folder, self, roster, transport, machine, tuning);
        consensus.keeper.start();
        return consensus;
      } catch (IOException | RuntimeException failure) {
        folder.close();
        throw failure;
      }
    } catch (IOException failure) {
      throw Failures.disk(dir, failure);
    }
  }

  private void keep() {
    try {
      Duration pause = Duration.ZERO;
      while (!closing.tryAcquire(pause.toMillis(), TimeUnit.MILLISECONDS)) {
        try {
          pause = tend();
        } catch (IOException | RuntimeException failure) {
          pause =
              stop(
                  "This catalog voter will keep trying to open its log, which failed: "
                      + Failures.reason(failure),
                  REOPEN_AFTER);
        }
      }
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
    } finally {
      closeVoter();
    }
  }

  /** Opens, closes or advances the voter, and returns how long to wait before the next look. */
  private Duration tend() throws IOException {
    Voter current = voter;
    int seat = peers.ownSeat();
    if (current == null) {
      if (seat == Roster.NO_SEAT) {
        return TICK;
      }
      resetMachine();
      voter = new Voter(seat, folder, peers, machine, tuning, threads);
      openedAt = System.nanoTime();
      return Duration.ZERO;
    }
    if (current.seat() != seat) {
      LOG.log(
          Level.INFO,
          "This node's catalog vote has gone to " + peers.roster().address(current.seat()) + ".");
      trouble = OPENING;
      closeVoter();
      return Duration.ZERO;
    }
    Throwable failure = current.applyFailure();
    if (failure != null && machine.isDamaged()) {
      return stop(REBUILDING, REOPEN_AFTER);
    } else if (failure != null) {
      LOG.log(Level.ERROR, "A committed catalog command could not be applied.", failure);
      return stop(
          "This catalog voter stopped, rather than skip a command that it could not apply ("
              + Failures.reason(failure)
              + "). Restart it with the release that the other nodes run.",
          Scheduler.FOREVER);
    }
    Optional<String> fault = current.fault();
    if (fault.isPresent()) {
      return stop(
          "This catalog voter will open its log again, because it failed: " + fault.get(),
          REOPEN_AFTER);
    }
    if (current.abdication.ownDiskHangs()) {
      LOG.log(Level.WARNING, "This node's disk does not sync, so it gives up the catalog's lead.");
      current.abdication.start().join();
    }
    if (machine.isDamaged() && current.rejoined()) {
      current.abdication.start().join();
      return othersHaveRejoined(seat) ? stop(REBUILDING, Duration.ZERO) : REOPEN_AFTER;
    }
    current.rejoin();
    current.snapshotIfLarge();
    return !current.isGateOpen() && System.nanoTime() - openedAt < EAGER_FOR.toNanos()
        ? EAGER_TICK
        : TICK;
  }

  /** Without them all, a voter that opened its log again would be held at the gate. */
  private boolean othersHaveRejoined(int seat) {
    Survey survey = Survey.take(peers, seat);
    return survey.silent().isEmpty()
        && survey.answers().values().stream()
            .allMatch(status -> status.stage() == VoterStatus.Stage.REJOINED);
  }

  /** Ratis replays the log each time it opens, so the state machine must be as it was at first. */
  private void resetMachine() throws IOException {
    if (emptyState == null) {
      ByteArrayOutputStream out = new ByteArrayOutputStream();
      machine.snapshot(out);
      emptyState = out.toByteArray();
    } else {
      machine.restore(new ByteArrayInputStream(emptyState));
    }
  }

  private Duration stop(String why, Duration pause) {
    if (!why.equals(trouble)) {
      LOG.log(Level.WARNING, why);
    }
    trouble = why;
    closeVoter();
    return pause;
  }

  private void closeVoter() {
    Voter current = voter;
    voter = null;
    try {
      if (current != null) {
        current.close();
      }
    } catch (IOException failure) {
      LOG.log(Level.WARNING, "The catalog's log did not close cleanly.", failure);
    }
  }

  @Override
  public CompletableFuture<byte[]> handle(byte[] request) {
    try {
      Envelope envelope = Envelope.parse(request);
      Executor executor =
          envelope.topic() == Envelope.Topic.PULSE ? threads.quick() : threads.ordered();
      return CompletableFuture.supplyAsync(() -> answer(envelope), executor);
    } catch (PermacodeException malformed) {
      return CompletableFuture.failedFuture(malformed);
    } catch (RejectedExecutionException full) {
      return CompletableFuture.failedFuture(
          PermacodeException.unavailable("This catalog voter is busy."));
    }
  }

  /**
   * A request is admitted and carried out in one turn of its thread. So a status shows all that a
   * replaced voter will ever have got from this one.
   */
  private byte[] answer(Envelope request) {
    if (closed) {
      throw PermacodeException.unavailable("This node is stopping.");
    }
    String refusal;
    try {
      Optional<String> stranger = peers.admit(request);
      Voter current = voter;
      if (stranger.isEmpty() && current != null && current.seat() == request.to()) {
        return peers.reply(request, Envelope.Topic.ANSWER, current.answer(request));
      }
      refusal = stranger.orElse("has not opened its log");
    } catch (IOException | RuntimeException failure) {
      refusal = "failed (" + Failures.reason(failure) + ")";
    }
    return peers.reply(request, Envelope.Topic.REFUSAL, refusal.getBytes(StandardCharsets.UTF_8));
  }

  @Override
  public CompletableFuture<byte[]> submit(byte[] command) {
    if (command.length > MAX_COMMAND_BYTES) {
      return CompletableFuture.failedFuture(
          PermacodeException.invalid(
              "A catalog change of "
                  + command.length
                  + " bytes is over the limit of "
                  + MAX_COMMAND_BYTES
                  + "."));
    }
    Voter current = voter;
    return current == null
        ? CompletableFuture.failedFuture(Failures.notLeading())
        : current.submit(command);
  }

  @Override
  public CompletableFuture<Boolean> barrier() {
    Voter current = voter;
    return current == null
        ? CompletableFuture.failedFuture(Failures.notLeading())
        : current.barrier();
  }

  @Override
  public CompletableFuture<Boolean> replaceVoter(Address gone, Address replacement) {
    return CompletableFuture.supplyAsync(
        () -> {
          handover.run(gone, replacement);
          return true;
        },
        threads.callers());
  }

  @Override
  public CompletableFuture<Boolean> handOverLead() {
    Voter current = voter;
    return current == null ? CompletableFuture.completedFuture(false) : current.abdication.start();
  }

  @Override
  public long leadingTerm() {
    Voter current = voter;
    return current == null ? 0 : current.leadingTerm();
  }

  @Override
  public boolean rejoined() {
    Voter current = voter;
    return current != null && current.rejoined();
  }

  @Override
  public Optional<Address> leader() {
    return Optional.ofNullable(voter).flatMap(Voter::leader);
  }

  @Override
  public List<Address> voters() {
    return peers.roster().addresses();
  }

  @Override
  public Optional<String> waitingFor() {
    Voter current = voter;
    if (peers.ownSeat() == Roster.NO_SEAT) {
      return Optional.of("This node is not a catalog voter. Ask one of " + voters() + ".");
    }
    return current == null ? Optional.of(trouble) : current.waitingFor();
  }

  /** Returns when the folder is free. */
  @Override
  public void close() {
    closed = true;
    closing.release();
    try {
      keeper.join();
      folder.close();
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
