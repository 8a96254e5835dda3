package dev.permacode.server.replica;

import dev.permacode.core.env.Scheduler;
import dev.permacode.core.protocol.Routing;
import dev.permacode.storage.SegmentCopies;
import dev.permacode.storage.StagingFile;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;

/**
 * The copies that one {@link StagingPass} puts off. A copy is <em>spare</em> if the shard's other
 * holders make a majority. A large load ends a seventh sooner if these follow its commit and its
 * codes: see journal/node-hour.md.
 */
final class SpareCopies {
  /** A smaller file is written too soon to be worth a second one. */
  private static final long LARGE_FILE_BYTES = 64 << 20;

  /** With no majority by then, another holder is slow, and the load needs these after all. */
  private static final Duration PATIENCE_WITH_THE_OTHERS = Duration.ofMillis(150);

  /** The log's sync and the writers' codes then have the disk and the cores to themselves. */
  private static final Duration TIME_FOR_THE_CODES = Duration.ofMillis(350);

  private final Machine machine;
  private final Routing routing;
  private final Set<Integer> shards = new ConcurrentSkipListSet<>();
  private final CompletableFuture<Boolean> majority = new CompletableFuture<>();

  SpareCopies(Machine machine, Routing routing) {
    this.machine = machine;
    this.routing = routing;
  }

  /** Takes the spare ones that have not begun, once the file is large. */
  void takeFrom(SegmentCopies copies, StagingFile file) {
    if (file.size() > Math.min(LARGE_FILE_BYTES, machine.memoryBytes() / 32)) {
      shards.addAll(copies.giveUp(shard -> routing.isSpare(machine.membership().id(), shard)));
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
