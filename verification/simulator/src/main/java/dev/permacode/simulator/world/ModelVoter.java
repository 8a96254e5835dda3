package dev.permacode.simulator.world;

import dev.permacode.consensus.Consensus;
import dev.permacode.consensus.StateMachine;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One process's view of the {@link ModelLog}, which may be behind the truth. */
public final class ModelVoter implements Consensus {
  record Proposal(byte[] command, ModelVoter proposer, CompletableFuture<byte[]> result) {}

  final Address address;
  final SimProcess process;
  final Queue<Proposal> proposed = new ArrayDeque<>();

  private final ModelLog log;
  private final Chance chance;
  private final StateMachine machine;
  private final List<CompletableFuture<Boolean>> barriers = new ArrayList<>();
  private final List<CompletableFuture<?>> open = new ArrayList<>();
  private final int lengthAtStart;
  private @Nullable Address knownLeader;
  private long wonTerm;
  private long believedTerm;
  private int applied;
  private boolean rejoined;

  ModelVoter(ModelLog log, Address address, SimProcess process, StateMachine machine) {
    this.log = log;
    this.chance = log.world.chance();
    this.address = address;
    this.process = process;
    this.machine = machine;
    lengthAtStart = log.committed.size();
  }

  /** It may be old. */
  void readOwnDisk() {
    int onDisk = chance.below(lengthAtStart + 1);
    process.soon(() -> applyThrough(onDisk));
  }

  @Override
  public CompletableFuture<byte[]> submit(byte[] command) {
    CompletableFuture<byte[]> result = new CompletableFuture<>();
    if (log.straggles()) {
      // The caller stalls on its way in, perhaps until a later term.
      process.spend(chance.millis(100, 10_000));
    }
    long term = wonTerm;
    if (accept(result)) {
      process.after(
          log.straggles() ? chance.millis(2_000, 10_000) : Duration.ZERO,
          () -> {
            if (wonTerm == term) {
              proposed.add(new Proposal(command, this, result));
            }
          });
    }
    return result;
  }

  @Override
  public CompletableFuture<Boolean> barrier() {
    CompletableFuture<Boolean> passed = new CompletableFuture<>();
    if (accept(passed)) {
      barriers.add(passed);
    }
    return passed;
  }

  /** Returns whether the call can ever succeed. A deposed leader leaves it open for a while. */
  private boolean accept(CompletableFuture<?> outcome) {
    process.proceed();
    if (believedTerm == 0) {
      outcome.completeExceptionally(notLeading());
      return false;
    }
    open.removeIf(CompletableFuture::isDone);
    open.add(outcome);
    log.world.after(chance.micros(500, 20_000), () -> log.advance(this));
    return believedTerm == wonTerm;
  }

  private PermacodeException notLeading() {
    return PermacodeException.unavailable(address + " does not lead the catalog.");
  }

  void lead(long term) {
    wonTerm = term;
  }

  void depose() {
    long lostTerm = wonTerm;
    wonTerm = 0;
    proposed.clear();
    barriers.clear();
    // The delay starts once it runs again, so a paused leader wakes still believing that it leads.
    process.soon(() -> process.after(chance.millis(1, 5_000), () -> stepDown(lostTerm)));
  }

  private void stepDown(long lostTerm) {
    if (believedTerm != 0 && believedTerm == lostTerm) {
      believedTerm = 0;
      knownLeader = null;
      List<CompletableFuture<?>> failed = List.copyOf(open);
      open.clear();
      failed.forEach(outcome -> outcome.completeExceptionally(notLeading()));
    }
  }

  /** A message from the true leader, which has just heard from a majority. */
  void hearFrom(ModelVoter leader) {
    int length = log.committed.size();
    long term = wonTerm;
    boolean hasNews =
        applied < length || !leader.address.equals(knownLeader) || believedTerm != term;
    if (!hasNews && barriers.isEmpty()) {
      return;
    }
    List<CompletableFuture<Boolean>> passed = List.copyOf(barriers);
    barriers.clear();
    process.after(
        chance.micros(100, term == 0 ? 500_000 : 2_000),
        () -> {
          applyThrough(length);
          rejoined |= applied >= lengthAtStart;
          if (term == wonTerm && term != believedTerm) {
            stepDown(believedTerm);
            believedTerm = term;
          }
          if (term == wonTerm) {
            knownLeader = leader.address;
          }
          passed.forEach(barrier -> barrier.complete(true));
        });
  }

  private void applyThrough(int length) {
    try {
      ModelLog.Snapshot snapshot = log.snapshot;
      if (snapshot != null
          && applied < snapshot.length()
          && applied < length
          && believedTerm == 0) {
        machine.restore(new ByteArrayInputStream(snapshot.bytes()));
        applied = snapshot.length();
        log.restores++;
      }
      while (applied < length) {
        Proposal next = log.committed.get(applied++);
        byte[] result = machine.apply(next.command().clone());
        if (next.proposer().equals(this)) {
          next.result().complete(result);
        }
        if (applied == log.committed.size() && chance.oneIn(20)) {
          ByteArrayOutputStream out = new ByteArrayOutputStream();
          machine.snapshot(out);
          log.snapshot = new ModelLog.Snapshot(applied, out.toByteArray());
        }
      }
    } catch (PermacodeException e) {
      if (e.kind() != PermacodeException.Kind.DAMAGED && !machine.isDamaged()) {
        throw e;
      }
      log.world.log(process.name(), () -> "stops, unable to apply the log: " + e.getMessage());
      process.kill();
      process.proceed();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public long leadingTerm() {
    return believedTerm;
  }

  @Override
  public boolean rejoined() {
    return rejoined;
  }

  @Override
  public Optional<Address> leader() {
    return Optional.ofNullable(knownLeader);
  }

  @Override
  public List<Address> voters() {
    return log.addresses;
  }

  @Override
  public Optional<String> waitingFor() {
    return rejoined ? Optional.empty() : Optional.of(address + " waits for the other voters.");
  }
}
