package dev.permacode.server.replica;

import dev.permacode.core.env.Permits;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;

/** This node's replica of each dictionary, opened when it is first needed. */
final class Replicas implements AutoCloseable {
  private final Machine machine;
  private final Map<Long, Replica> open = new ConcurrentSkipListMap<>();
  private final Permits opening;
  private volatile boolean stopping;

  Replicas(Machine machine) {
    this.machine = machine;
    this.opening = new Permits(machine.scheduler(), 1);
  }

  Replica of(long dictionary) {
    Replica replica = open.get(dictionary);
    return replica != null ? replica : opening.call(() -> open(dictionary));
  }

  private Replica open(long dictionary) {
    Replica opened = open.computeIfAbsent(dictionary, id -> new Replica(machine, id));
    if (stopping) {
      opened.stopTakingLoads();
    }
    return opened;
  }

  Optional<Replica> ifOpen(long dictionary) {
    return Optional.ofNullable(open.get(dictionary));
  }

  Collection<Replica> allOpen() {
    return open.values();
  }

  boolean areAllOpen() {
    Membership membership = machine.membership();
    return membership.hasJoined()
        && membership.topology().layouts().stream().allMatch(l -> open.containsKey(l.spec().id()));
  }

  boolean isServingALoad() {
    return allOpen().stream().anyMatch(Replica::isServingALoad);
  }

  void stopTakingLoads() {
    stopping = true;
    allOpen().forEach(Replica::stopTakingLoads);
  }

  boolean isStopping() {
    return stopping;
  }

  @Override
  public void close() {
    allOpen().forEach(Replica::close);
  }
}
