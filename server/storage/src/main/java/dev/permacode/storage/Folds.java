package dev.permacode.storage;

import dev.permacode.core.Digests;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Scheduler;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/** Chooses which of one dictionary's shards to {@link Fold} next. For one thread at a time. */
public final class Folds {

  /** A fold that fails may have read a whole shard, so it leaves the disk alone for much longer. */
  private static final int REST_PER_FAILURE = 8;

  private static final Duration LEAST_REST = Duration.ofSeconds(10);

  /** The free bytes that a first fold asks for. */
  private static final int ROOM_PER_STRING = 4 * Indexes.BYTES_PER_ENTRY;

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
   * Folds some of the shards that are due, each on a thread of its own. Many are due only after an
   * upgrade or a repair, and loads are slow until the served ones have their levels.
   *
   * @param served the shards that loads ask this node about, which come first
   * @param pace hears how many bytes a thread is about to go through, and may hold it back
   */
  public void runSome(FoldPolicy policy, IntPredicate served, int threads, LongConsumer pace) {
    long began = scheduler.nanoTime();
    List<ShardHolding> shards = next(policy, served, threads);
    AtomicInteger unfinished = new AtomicInteger(shards.size());
    try {
      scheduler.parallel(
          shards.size(),
          threads,
          i -> {
            ShardHolding shard = shards.get(i);
            // Asked again after damage, which may have cost the shard a slice.
            if (indexes.reading(
                () ->
                    !isDue(shard, policy)
                        || Fold.run(holdings, shard, policy, shards.size(), pace))) {
              unfinished.decrementAndGet();
            }
          });
      // Or the next folds, as readers, would keep the files that these have replaced open.
      indexes.sweep();
    } catch (PermacodeException e) {
      // The young runs serve meanwhile, and the node says that it is full.
      e.rethrowUnless(PermacodeException.Kind.DISK_FULL);
    } finally {
      if (unfinished.get() > 0) {
        rest =
            new Deadline(
                scheduler, scheduler.since(began).multipliedBy(REST_PER_FAILURE).plus(LEAST_REST));
      }
    }
  }

  /** Only as many as the disk has room for together, or each would make the others fail. */
  private List<ShardHolding> next(FoldPolicy policy, IntPredicate served, int most) {
    Map<ShardHolding, IndexParts> due = new LinkedHashMap<>();
    due(policy).forEach(shard -> due.put(shard, shard.index.parts()));
    long strings = due.values().stream().mapToLong(parts -> parts.end().rank()).max().orElse(1);
    long room = holdings.cache().disk().freeBytes() / ROOM_PER_STRING / Math.max(1, strings);
    return due.entrySet().stream()
        .sorted(
            Comparator.comparing(
                    (Map.Entry<ShardHolding, IndexParts> it) -> !served.test(it.getKey().shard()))
                .thenComparingLong(it -> -it.getValue().youngStrings()))
        .limit(Math.clamp(room, 1, most))
        .map(Map.Entry::getKey)
        .toList();
  }
}
