package dev.permacode.server.leader;

import dev.permacode.core.env.Signal;
import dev.permacode.server.lease.LeaseClock;
import dev.permacode.server.witness.ErasureFiles;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The leader's listings of the witness's erasures. One runs at a time, and all who wait share it.
 */
final class ListWatch {
  /** For a request that can't go on without a listing. */
  static final Duration LONG_PATIENCE = Duration.ofMillis(1500);

  /**
   * @param isTheClusters false for a witness that is missing, whose listing proves nothing
   * @param leaseStartNanos the same start, by the {@link #clock}
   */
  record Look(
      ErasureFiles.Listing listing,
      boolean isTheClusters,
      long number,
      long startNanos,
      long leaseStartNanos) {}

  /** Raised as each listing ends. */
  final Signal news;

  final LeaseClock clock;

  private final Office office;
  private final ErasureFiles files;
  private CompletableFuture<?> running = CompletableFuture.completedFuture(true);
  private long begun;
  private long runningSinceNanos;
  private volatile Optional<Look> last = Optional.empty();
  private volatile Optional<Look> lastSound = Optional.empty();

  ListWatch(Office office, ErasureFiles files) {
    this.office = office;
    this.files = files;
    this.clock = new LeaseClock(office.scheduler);
    this.news = new Signal(office.scheduler);
  }

  /** The last that succeeded. */
  Optional<Look> last() {
    return last;
  }

  /** The last of the witness that the catalog has adopted, even if the cluster has moved since. */
  Optional<Look> lastSound() {
    return lastSound;
  }

  /**
   * The last that succeeded, after a try at another if it is older than this. A store that hangs is
   * waited for only until the listing has had that much patience.
   */
  Optional<Look> renewedIfOlder(Duration age, Duration patience) {
    if (last.filter(it -> clock.since(it.leaseStartNanos()).compareTo(age) < 0).isEmpty()) {
      CompletableFuture<?> listing;
      Duration waited;
      synchronized (this) {
        listing = begin();
        waited = office.scheduler.since(runningSinceNanos);
      }
      office.scheduler.await(listing, patience.minus(waited));
    }
    return last;
  }

  /**
   * One that begins after this call. It waits as long as the store takes, so no request's own
   * thread may call it.
   */
  Look afresh() {
    long earlier;
    synchronized (this) {
      earlier = begun;
    }
    while (true) {
      Optional<Look> look = last.filter(it -> it.number() > earlier);
      if (look.isPresent()) {
        return look.get();
      }
      office.scheduler.join(begin());
    }
  }

  private synchronized CompletableFuture<?> begin() {
    if (running.isDone()) {
      runningSinceNanos = office.scheduler.nanoTime();
      long number = ++begun;
      running = office.scheduler.fork(() -> list(number));
      news.raiseAfter(running);
    }
    return running;
  }

  private boolean list(long number) {
    long start = office.scheduler.nanoTime();
    long leaseStart = clock.nanoTime();
    ErasureFiles.Listing listing = files.list();
    long cluster = office.consensus.identity();
    long identity = office.catalog.witness();
    Set<Long> adopters = identity == 0 ? Set.of(cluster) : files.adoptersAs(identity);
    Optional<Look> look =
        Optional.of(new Look(listing, adopters.contains(cluster), number, start, leaseStart));
    if (!adopters.isEmpty()) {
      lastSound = look;
    }
    last = look;
    return true;
  }
}
