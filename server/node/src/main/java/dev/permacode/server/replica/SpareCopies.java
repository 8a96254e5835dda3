package dev.permacode.server.replica;

import dev.permacode.core.env.Scheduler;
import dev.permacode.core.protocol.Routing;
import dev.permacode.storage.SegmentCopies;
import dev.permacode.storage.StagedSegment;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Collectors;

/**
 * The copies that one {@link StagingPass} puts off. A copy is <em>spare</em> if the shard's other
 * holders make a majority. A large load ends a seventh sooner if these follow its commit and its
 * codes: see journal/node-hour.md.
 */
final class SpareCopies {
  /** Less is not worth a file of its own, which would soon be merged. */
  private static final long LEAST_BYTES = 32 << 20;

  /** Even a capped disk makes up for this within the 5 s that verify and status allow. */
  private static final long MOST_BYTES = 256 << 20;

  /** With no majority by then, another holder is slow, and the load needs these after all. */
  private static final Duration PATIENCE_WITH_THE_OTHERS = Duration.ofMillis(150);

  /** The log's sync and the writers' codes then have the disk and the cores to themselves. */
  private static final Duration TIME_FOR_THE_CODES = Duration.ofMillis(350);

  private final Machine machine;
  private final Set<Integer> allowed;
  private final Set<Integer> shards = new ConcurrentSkipListSet<>();
  private final CompletableFuture<Boolean> majority = new CompletableFuture<>();

  SpareCopies(Machine machine, Routing routing, Collection<List<Integer>> toCopy) {
    this.machine = machine;
    this.allowed =
        toCopy.stream()
            .flatMap(List::stream)
            .filter(shard -> routing.isSpare(machine.membership().id(), shard))
            .collect(Collectors.toSet());
  }

  /** Takes those that have not begun. A load's segments are all of about one size. */
  void takeFrom(SegmentCopies copies, StagedSegment sample) {
    long bytes = sample.bytes() * allowed.size();
    if (bytes > Math.min(LEAST_BYTES, machine.memoryBytes() / 64) && bytes <= MOST_BYTES) {
      shards.addAll(copies.giveUp(allowed::contains));
    }
  }

  boolean has(int shard) {
    return shards.contains(shard);
  }

  boolean isEmpty() {
    return shards.isEmpty();
  }

  /** Every shard is durable on a majority. */
  void noteMajority() {
    majority.complete(true);
  }

  /** Waits for half a second at most. */
  void awaitTurn(CompletableFuture<Boolean> cancelled) {
    Scheduler scheduler = machine.scheduler();
    if (scheduler.await(CompletableFuture.anyOf(majority, cancelled), PATIENCE_WITH_THE_OTHERS)) {
      scheduler.await(cancelled, TIME_FOR_THE_CODES);
    }
  }
}
