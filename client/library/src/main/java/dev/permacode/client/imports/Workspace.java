package dev.permacode.client.imports;

import dev.permacode.client.routing.ShardMap;
import dev.permacode.core.env.Budget;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.Spool;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;

/** An import's threads, its shares of memory, and its temporary files. */
public final class Workspace implements AutoCloseable {
  private static final long LEAST_FOR_A_THREAD = 16 << 20;

  /** Keeps a pile under 2^23 rows, so that a row's index fits in one word with its code. */
  private static final long MOST_FOR_A_PILE = 256 << 20;

  final ShardMap shardMap;
  final Scheduler scheduler;

  /** The {@link Rows#weight} that one thread may sort. */
  final long pileWeight;

  /** The weight that one thread gathers before it deals it out. */
  final long handWeight;

  /** How much of a pile is spilled at a time. */
  final int pageBytes;

  private final int threads;
  private final Budget budget;
  private final List<Spool> spools = new ArrayList<>();

  public Workspace(ShardMap shardMap) {
    long memory = shardMap.context.options().memoryBytes();
    this.shardMap = shardMap;
    this.scheduler = shardMap.context.scheduler();
    this.budget = shardMap.context.newSpoolBudget();
    this.threads =
        (int) Math.max(1, Math.min(scheduler.parallelism(), memory / 2 / LEAST_FOR_A_THREAD));
    this.pileWeight = Math.min(MOST_FOR_A_PILE, memory / 2 / threads);
    this.handWeight = Math.min(Piles.MOST_IN_A_HAND, memory / 4 / scheduler.parallelism());
    this.pageBytes = (int) Math.min(256 << 10, memory / 8 / Piles.COUNT);
  }

  void parallel(int count, IntConsumer task) {
    scheduler.parallel(count, threads, task);
  }

  /** All share one budget. Closing one early frees its part of that, and its files. */
  synchronized Spool newSpool() {
    spools.add(new Spool(scheduler, shardMap.context.spill(), budget));
    return spools.get(spools.size() - 1);
  }

  @Override
  public synchronized void close() {
    spools.forEach(Spool::close);
  }
}
