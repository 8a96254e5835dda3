package dev.permacode.storage;

import dev.permacode.core.Digests;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Scheduler;
import java.time.Duration;
import java.util.Comparator;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/** Chooses which of one dictionary's shards to {@link Fold} next. For one thread at a time. */
public final class Folds {

  /** A fold that fails may have read a whole shard, so it leaves the disk alone for much longer. */
  private static final int REST_PER_FAILURE = 8;

  private static final Duration LEAST_REST = Duration.ofSeconds(10);

  private final Scheduler scheduler;
  private final PackHoldings holdings;
  private final IndexUpkeep upkeep;
  private final Indexes indexes;
  private volatile Deadline rest;

  Folds(Scheduler scheduler, PackHoldings holdings, IndexUpkeep upkeep) {
    this.scheduler = scheduler;
    this.holdings = holdings;
    this.upkeep = upkeep;
    this.indexes = holdings.indexes();
    this.rest = new Deadline(scheduler, Duration.ZERO);
  }

  public boolean areDue(FoldPolicy policy) {
    return rest.passed() && due(policy).findAny().isPresent();
  }

  private Stream<ShardHolding> due(FoldPolicy policy) {
    return policy.evenIfCached() || indexes.hasOutgrownCache()
        ? holdings.shards().stream().filter(shard -> isDue(shard, policy))
        : Stream.of();
  }

  private boolean isDue(ShardHolding shard, FoldPolicy policy) {
    IndexParts parts = shard.index.parts();
    double draw = Math.scalb((double) (Digests.mix(parts.endOfLevel().digest()) >>> 1), -63);
    return policy.isDue(parts.endOfLevel().rank(), parts.youngStrings(), draw)
        // A shard that is being copied here would soon be due again.
        && !shard.isBehind()
        && Link.countThrough(shard.chain().links(), Long.MAX_VALUE) >= parts.end().rank()
        && !parts.lacksASlice()
        && !upkeep.isFarBehind(shard)
        && (policy.evenIfCached() || IndexUpkeep.hasShortStrings(shard.chain()));
  }

  /**
   * Folds one shard, if any is due.
   *
   * @param served the shards that loads ask this node about, which come first
   * @param pace hears how many bytes it is about to go through, and may hold it back
   */
  public void runOne(FoldPolicy policy, IntPredicate served, LongConsumer pace) {
    long began = scheduler.nanoTime();
    boolean ended = false;
    try {
      // Chosen again after damage, which may have cost the shard a slice.
      ended =
          indexes.reading(
              () ->
                  next(policy, served)
                      .map(shard -> Fold.run(holdings, shard, policy, pace))
                      .orElse(true));
      // Or the next fold, as a reader, would keep the files that this one has replaced open.
      indexes.sweep();
    } catch (PermacodeException e) {
      // The young runs serve meanwhile, and the node says that it is full.
      e.rethrowUnless(PermacodeException.Kind.DISK_FULL);
    } finally {
      if (!ended) {
        rest =
            new Deadline(
                scheduler, scheduler.since(began).multipliedBy(REST_PER_FAILURE).plus(LEAST_REST));
      }
    }
  }

  private Optional<ShardHolding> next(FoldPolicy policy, IntPredicate served) {
    return due(policy)
        .max(
            Comparator.comparing((ShardHolding shard) -> served.test(shard.shard()))
                .thenComparingLong(shard -> shard.index.parts().youngStrings()));
  }
}
