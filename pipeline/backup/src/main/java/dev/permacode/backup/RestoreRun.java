package dev.permacode.backup;

import dev.permacode.client.Permacode;
import dev.permacode.client.routing.ClientContext;
import dev.permacode.client.routing.ShardMap;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Topology;
import dev.permacode.records.Frame;
import dev.permacode.records.VersionRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** Gives a cluster a backup's version records, and then whichever blocks its nodes ask for. */
public final class RestoreRun {
  /** These bits of a restore's id are those of {@link Backup#laterErasures} when it began. */
  private static final long ERASURE_BITS = 0xFFFF;

  private static final int PAGE_BYTES = 256 << 10;
  private static final int MOST_FEEDS_PER_NODE = 16;

  private static final Duration PAUSE = Duration.ofMillis(100);

  private final ClientContext context;
  private final Scheduler scheduler;
  private final ShardMap shardMap;
  private final Backup backup;
  private final Carrier carrier;
  private final Deadline stalled;
  private final AtomicLong bytes = new AtomicLong();

  /** By each node that is being fed, how many strings it has stored. */
  private final Map<Integer, Long> copied = new ConcurrentHashMap<>();

  /** Fails if the backup can't be read. */
  private final CompletableFuture<Boolean> over;

  /** The rest of the page of versions that was read last. */
  private List<VersionRecord> unsent = List.of();

  private RestoreRun(
      ShardMap shardMap, Backup backup, Carrier carrier, CompletableFuture<Boolean> over) {
    this.over = over;
    this.carrier = carrier;
    this.context = shardMap.context;
    this.scheduler = context.scheduler();
    this.shardMap = shardMap;
    this.backup = backup;
    this.stalled = context.newDeadline();
  }

  /**
   * Returns once the dictionary serves reads. Its loads are then held. After a failure nobody can
   * use it, and the same call carries on from where that one stopped.
   */
  public static Summary restore(
      Permacode cluster, Backup backup, String name, int replicas, Watcher watcher) {
    Carrier.Maker here = LocalCarrier.of(backup.location());
    return restore(cluster, backup, name, replicas, false, here, watcher);
  }

  public static Summary restore(
      Permacode cluster,
      Backup backup,
      String name,
      int replicas,
      boolean eraseAgain,
      Carrier.Maker carrier,
      Watcher watcher) {
    ClientContext context = cluster.context();
    long id =
        (context.scheduler().randomLong() & ~ERASURE_BITS)
            | (backup.laterErasures() & ERASURE_BITS);
    DictionarySpec spec = backup.spec.restoredAs(id, name, replicas);
    byte[] rules = backup.rules.frame();
    Topology topology =
        context.ask(
            new CatalogRequest.BeginRestore(
                spec, backup.head(), rules, eraseAgain, backup.erasures()));
    ShardMap shardMap = new ShardMap(context, topology);
    if (backup.laterErasures() != 0 && ((shardMap.spec.id() ^ id) & ERASURE_BITS) != 0) {
      throw new PermacodeException(
          Kind.EXISTS,
          "'%s' is an earlier try, which may have values that have since been erased from the backup. Drop it, and run this again."
              .formatted(name));
    }
    CompletableFuture<Boolean> over = new CompletableFuture<>();
    try {
      return new RestoreRun(shardMap, backup, carrier.of(shardMap), over).run(watcher);
    } catch (PermacodeException e) {
      throw e.kind() == Kind.NOT_FOUND
          ? e
          : new PermacodeException(
              e.kind(),
              "%s Run the restore again to carry on, or drop '%s'.".formatted(e.getMessage(), name),
              e);
    } finally {
      over.complete(true);
    }
  }

  private Summary run(Watcher watcher) {
    long total = backup.strings() * shardMap.spec.replicas();
    watcher.watch(() -> Math.min(total, copied.values().stream().mapToLong(it -> it).sum()), total);
    for (Reply.Restoring state = proceed(List.of()); !state.waitingFor().isEmpty(); ) {
      feedNewHolders();
      List<byte[]> page = recordsAfter(state.version());
      if (page.isEmpty()) {
        pause(state);
      } else {
        stalled.restart();
      }
      state = proceed(page);
    }
    return Summary.of(shardMap.spec, backup.head(), backup.strings(), bytes.get());
  }

  private Reply.Restoring proceed(List<byte[]> records) {
    return context.ask(new CatalogRequest.ContinueRestore(shardMap.spec.id(), records));
  }

  private List<byte[]> recordsAfter(long version) {
    unsent = unsent.stream().dropWhile(it -> it.parent().version() < version).toList();
    if (unsent.isEmpty() || unsent.getFirst().parent().version() != version) {
      unsent = backup.versionsAfter(version);
    }
    List<byte[]> page = new ArrayList<>();
    for (int size = 0; page.size() < unsent.size() && size < PAGE_BYTES; ) {
      page.add(Frame.encode(VersionRecord.class, unsent.get(page.size())));
      size += page.getLast().length;
    }
    return page;
  }

  private void pause(Reply.Restoring state) {
    if (scheduler.await(over, PAUSE)) {
      scheduler.join(over);
    } else if (stalled.passed()) {
      throw PermacodeException.unavailable(
          "The restore makes no progress. " + state.waitingFor() + " See 'permacode status'.");
    }
    shardMap.refreshSoon();
  }

  private void feedNewHolders() {
    int[] nodes = shardMap.layout().nodes();
    int feeds = Math.clamp(carrier.feedsAtOnce() / nodes.length, 2, MOST_FEEDS_PER_NODE);
    for (int node : nodes) {
      if (copied.putIfAbsent(node, 0L) == null) {
        IntStream.range(0, feeds).forEach(_ -> scheduler.execute(() -> feed(node)));
      }
    }
  }

  private void feed(int node) {
    try {
      for (Optional<Carrier.Delivery> next = Optional.empty(); !over.isDone(); ) {
        next =
            handOver(node, next)
                .filter(it -> it.code() != 0)
                .map(it -> backup.find(it.shard(), it.code()));
        next.ifPresent(it -> bytes.addAndGet(it.block().length()));
      }
    } catch (RuntimeException unreadable) {
      over.completeExceptionally(unreadable);
    }
  }

  private Optional<Reply.Wanted> handOver(int node, Optional<Carrier.Delivery> delivery) {
    Optional<Reply.Wanted> next = carrier.feed(node, delivery);
    if (next.isEmpty()) {
      scheduler.sleep(PAUSE);
    } else if (!Objects.equals(copied.put(node, next.get().copied()), next.get().copied())) {
      stalled.restart();
    }
    return next;
  }
}
