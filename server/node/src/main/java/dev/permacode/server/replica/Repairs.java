package dev.permacode.server.replica;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Deadline;
import dev.permacode.storage.ShardHolding;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/** How the repair of some of a dictionary's shards is going, from one pass to the next. */
final class Repairs {
  /** How often a repair that is stuck asks every node, and not only the shard's holders. */
  private static final Duration BETWEEN_WIDE_SEARCHES = Duration.ofSeconds(5);

  private final Shards shards;
  private final Predicate<ShardHolding> chosen;
  private final LongSupplier reserve;
  private final Deadline nextWideSearch;
  private final Set<Integer> silent = ConcurrentHashMap.newKeySet();
  private volatile boolean fails;
  private volatile boolean lacksRoom;
  private boolean gainsByWideSearch;

  /** {@code reserve} is how many bytes they must leave free. */
  Repairs(Shards shards, Predicate<ShardHolding> chosen, LongSupplier reserve) {
    this.reserve = reserve;
    this.shards = shards;
    this.chosen = chosen;
    this.nextWideSearch = new Deadline(shards.machine.scheduler(), BETWEEN_WIDE_SEARCHES);
  }

  /** Returns whether it gained anything. For one thread at a time. */
  boolean pass() {
    boolean wide = gainsByWideSearch || (fails && nextWideSearch.passed());
    gainsByWideSearch = false;
    try {
      boolean gained = isDue() && Repair.run(shards, chosen, reserve.getAsLong(), wide, silent);
      gainsByWideSearch = wide && gained && isDue();
      fails = false;
      lacksRoom = false;
      return gained;
    } catch (PermacodeException e) {
      if (wide || !fails) {
        nextWideSearch.restart();
      }
      fails = true;
      lacksRoom = e.kind() == PermacodeException.Kind.DISK_FULL;
      throw e;
    }
  }

  private boolean isDue() {
    return shards.holdings.shards().stream()
        .filter(chosen)
        .anyMatch(shard -> shard.isBehind() || shard.needsRecheck());
  }

  boolean fails() {
    return fails;
  }

  boolean mayBlameDisk() {
    return fails && !lacksRoom && isDue();
  }

  boolean lacksRoom() {
    return lacksRoom && isDue();
  }
}
