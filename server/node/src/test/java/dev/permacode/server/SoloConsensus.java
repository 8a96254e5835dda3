package dev.permacode.server;

import dev.permacode.consensus.Consensus;
import dev.permacode.consensus.StateMachine;
import dev.permacode.core.env.Address;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A log of one voter that always leads, and keeps nothing. */
public record SoloConsensus(Address self, StateMachine machine) implements Consensus {
  @Override
  public synchronized CompletableFuture<byte[]> submit(byte[] command) {
    return CompletableFuture.completedFuture(machine.apply(command));
  }

  @Override
  public CompletableFuture<Boolean> barrier() {
    return CompletableFuture.completedFuture(true);
  }

  @Override
  public long leadingTerm() {
    return 1;
  }

  @Override
  public boolean rejoined() {
    return true;
  }

  @Override
  public Optional<Address> leader() {
    return Optional.of(self);
  }

  @Override
  public List<Address> voters() {
    return List.of(self);
  }

  @Override
  public Optional<String> waitingFor() {
    return Optional.empty();
  }
}
