package dev.permacode.server.replica;

import dev.permacode.core.env.Deadline;
import dev.permacode.storage.CachePlan;
import dev.permacode.storage.Holdings;
import dev.permacode.storage.cache.Cache;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/**
 * Fills the cache by long reads, which cost a hundredth of the disk's time that a load's misses
 * would: at the start, and after files or the placement have changed.
 */
final class Warming {
  /** A pass looks at every cached page, so a stream of small loads must not get one each. */
  private static final Duration REST = Duration.ofSeconds(2);

  /** A larger cache rests so much longer. */
  private static final long BYTES_PER_REST = 4L << 30;

  /** A volume can be given other limits while it is in use. */
  private static final Duration TRIAL_EVERY = Duration.ofDays(1);

  private static final Duration RETRY_TRIAL = Duration.ofMinutes(10);

  private final Machine machine;
  private final Cache cache;
  private final Replicas replicas;
  private final LongConsumer pace;
  private final Chore chore;
  private volatile long changesSeen = -1;
  private volatile boolean warm;
  private volatile Deadline nextTrial;

  /** The pace holds the building of filters back while a load is served. */
  Warming(Machine machine, Replicas replicas, LongConsumer pace) {
    this.pace = pace;
    this.machine = machine;
    this.cache = machine.cache();
    this.replicas = replicas;
    this.nextTrial = new Deadline(machine.scheduler(), Duration.ZERO);
    this.chore = new Chore(machine.scheduler(), REST, this::fill);
  }

  /**
   * Whether it has read the index of the shards that it serves or, if that can't fit, its outlines.
   */
  boolean isWarm() {
    return warm;
  }

  /** For once the replicas have followed the catalog. It doesn't wait. */
  void startIfDue() {
    if (changes() != changesSeen) {
      chore.start();
    }
  }

  private long changes() {
    long versions =
        replicas.holdings().stream()
            .flatMap(holdings -> holdings.shards().stream().limit(1))
            .mapToLong(shard -> shard.chain().through().version())
            .sum();
    return cache.changes() + machine.membership().topology().revision() + versions;
  }

  private void fill() {
    long changes = changes();
    // What is written enters the cache, so a young dictionary needs no pass.
    if (!holdsAll()
        || machine.foldPolicy().onlyFilters()
        || cache.usage().heldBytes() > cache.capacity() / 2) {
      keep(plan());
    }
    warm = true;
    if (isIdle()) {
      cache.prepareToGrow();
    }
    if (!holdsAll()) {
      // The other shards are needed for pinned reads, and when their servers fail.
      plan().fillUnused(this::isIdle);
    }
    replicas.holdings().forEach(holdings -> holdings.checks().checkFoundRuns(this::isIdle));
    changesSeen = isIdle() ? changes : changesSeen;
    machine.scheduler().sleep(REST.multipliedBy(Math.max(1, cache.capacity() / BYTES_PER_REST)));
  }

  private void keep(CachePlan plan) {
    BooleanSupplier mayGoOn = () -> !replicas.isStopping();
    if (!warm && !plan.indexFits()) {
      // The rest takes minutes, and saves a load less than half of its reads.
      plan.keepOutlines(mayGoOn);
      warm = true;
    }
    plan.keep(mayGoOn);
    plan.buildFilters(machine.scheduler(), Math.ceilDiv(machine.workers(), 2), pace);
    if (!plan.hasSlices()) {
      cache.setTriedPrice(Optional.empty());
      nextTrial = new Deadline(machine.scheduler(), Duration.ZERO);
    } else if (nextTrial.passed()) {
      boolean succeeded = plan.tryDisk(mayGoOn);
      nextTrial = new Deadline(machine.scheduler(), succeeded ? TRIAL_EVERY : RETRY_TRIAL);
    }
  }

  private boolean holdsAll() {
    return cache.usage().heldBytes()
        >= replicas.holdings().stream().mapToLong(Holdings::bytes).sum();
  }

  private boolean isIdle() {
    return !replicas.isStopping() && !replicas.isServingALoad();
  }

  private CachePlan plan() {
    int self = machine.membership().id();
    CachePlan plan = new CachePlan(cache, machine.foldPolicy().onlyFilters());
    for (Replica replica : replicas.allOpen()) {
      Shards shards = replica.shards;
      shards.holdings.addTo(plan, shard -> shards.layout().holdersOf(shard)[0] == self);
    }
    return plan;
  }
}
