package dev.permacode.backup;

import dev.permacode.client.Permacode;
import dev.permacode.client.routing.ClientContext;
import dev.permacode.client.routing.ShardMap;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.DictionaryInfo;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Topology;
import dev.permacode.core.wire.FormatLevel;
import dev.permacode.records.Frame;
import dev.permacode.records.VersionRecord;
import dev.permacode.records.VersionSplit;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives a cluster the version records that it lacks of a backup, and then whichever blocks its
 * nodes ask for.
 */
public final class RestoreRun {
  /** These bits of a restore's id are those of {@link Backup#laterErasures} when it began. */
  private static final long ERASURE_BITS = 0xFFFF;

  private static final int PAGE_BYTES = 256 << 10;

  /** About how many segments of the new shards are worked out at once. */
  private static final long SEGMENTS_SPLIT_AT_ONCE = 200_000;

  private static final int MOST_FEEDS_PER_NODE = 16;

  private static final Duration PAUSE = Duration.ofMillis(100);

  /**
   * What the dictionary is to be.
   *
   * @param replicas counts only if the dictionary is new
   * @param shards a multiple of the backup's; or 0 for as many as the dictionary or else the backup
   *     has
   * @param eraseAgain whether to go on though the backup lacks an erasure that has no list
   */
  public record Wish(String name, int replicas, int shards, boolean eraseAgain) {}

  /** A version as it is sent. */
  private record Unsent(long parent, byte[] record, byte @Nullable [] split) {}

  private final ClientContext context;
  private final Scheduler scheduler;
  private final ShardMap shardMap;
  private final Backup backup;
  private final Carrier carrier;
  private final Deadline stalled;
  private final AtomicLong bytes = new AtomicLong();

  /** By each node that is being fed, how many strings it has stored. */
  private final Map<Integer, Long> copied = new ConcurrentHashMap<>();

  /** What those counts were when each node first answered, since earlier restores add to them. */
  private final Map<Integer, Long> copiedBefore = new ConcurrentHashMap<>();

  /** Fails if the backup can't be read. */
  private final CompletableFuture<Boolean> over;

  /** The rest of the page of versions that was read last. */
  private List<Unsent> unsent = List.of();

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
   * Returns once the dictionary serves the backup's version. Its loads are then held. If an earlier
   * restore made it, and nobody has resumed it, it gains only the versions that it lacks, and
   * serves its own meanwhile. After a failure the same call carries on from where that one stopped.
   */
  public static Summary restore(
      Permacode cluster, Backup backup, String name, int replicas, Watcher watcher) {
    return restore(
        cluster,
        backup,
        new Wish(name, replicas, 0, false),
        LocalCarrier.of(backup.location()),
        watcher);
  }

  public static Summary restore(
      Permacode cluster, Backup backup, Wish wish, Carrier.Maker carrier, Watcher watcher) {
    ClientContext context = cluster.context();
    String name = wish.name;
    Optional<DictionaryInfo> earlier =
        cluster.list().stream()
            .filter(
                it ->
                    it.name().equals(name) && it.identity().equals(backup.spec.originalIdentity()))
            .findAny();
    int shards =
        wish.shards != 0
            ? wish.shards
            : earlier.map(DictionaryInfo::shards).orElse(backup.spec.shards());
    requireShards(backup, name, earlier.map(DictionaryInfo::shards).orElse(shards), shards);
    boolean catchesUp =
        earlier
            .filter(
                it ->
                    it.state() == DictionaryInfo.State.CATCHING_UP
                        || (it.state() == DictionaryInfo.State.HELD
                            && it.version() < backup.head().version()))
            .isPresent();
    if (catchesUp && backup.laterErasures() != 0) {
      throw new PermacodeException(
          Kind.EXISTS,
          "'%s' may have values that a later version of the backup erases. Catch up with the newest version, or drop it and run this again."
              .formatted(name));
    }
    long id =
        (context.scheduler().randomLong() & ~ERASURE_BITS)
            | (backup.laterErasures() & ERASURE_BITS);
    Optional<Head> from =
        earlier
            .map(DictionaryInfo::version)
            .filter(it -> it <= backup.head().version())
            .map(backup::head);
    Topology topology =
        context.ask(
            new CatalogRequest.BeginRestore(
                backup.spec.restoredAs(id, name, wish.replicas).withShards(shards),
                backup.head(),
                backup.rules.frame(),
                wish.eraseAgain,
                backup.erasures(),
                from));
    ShardMap shardMap = new ShardMap(context, topology);
    requireShards(backup, name, shardMap.spec.shards(), shards);
    if (backup.laterErasures() != 0 && ((shardMap.spec.id() ^ id) & ERASURE_BITS) != 0) {
      throw new PermacodeException(
          Kind.EXISTS,
          "'%s' is an earlier try, which may have values that have since been erased from the backup. Drop it, and run this again."
              .formatted(name));
    }
    long strings =
        backup.strings()
            - earlier
                .filter(it -> it.state() == DictionaryInfo.State.HELD)
                .map(DictionaryInfo::strings)
                .orElse(0L);
    CompletableFuture<Boolean> over = new CompletableFuture<>();
    try {
      return new RestoreRun(shardMap, backup, carrier.of(shardMap), over).run(strings, watcher);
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

  private static void requireShards(Backup backup, String name, int actual, int wanted) {
    int saved = backup.spec.shards();
    if (actual != wanted) {
      throw new PermacodeException(
          Kind.EXISTS,
          "'%s' has %d shards, and keeps them. For %d, restore under another name."
              .formatted(name, actual, wanted));
    } else if (wanted % saved != 0 || wanted > DictionarySpec.MAX_SHARDS) {
      throw PermacodeException.invalid(
          "The backup has %d shards, so '%s' needs a multiple of that, up to %d, and not %d."
              .formatted(saved, name, DictionarySpec.MAX_SHARDS, wanted));
    }
  }

  /** Into how many of the dictionary's shards each of the backup's falls. */
  private int factor() {
    return shardMap.spec.shards() / backup.spec.shards();
  }

  private Summary run(long strings, Watcher watcher) {
    long total = strings * shardMap.spec.replicas();
    watcher.watch(() -> Math.clamp(copiedSoFar(), 0, total), total);
    for (Reply.Restoring state = proceed(List.of()); !state.waitingFor().isEmpty(); ) {
      feedNewHolders();
      long before = state.version();
      List<Unsent> page = pageAfter(before);
      if (page.isEmpty()) {
        pause(state);
      }
      state = proceed(page);
      if (state.version() > before) {
        stalled.restart();
      } else if (!page.isEmpty()) {
        pause(state);
      }
    }
    return Summary.of(shardMap.spec, backup.head(), strings, bytes.get());
  }

  private long copiedSoFar() {
    return copiedBefore.entrySet().stream()
        .mapToLong(it -> copied.getOrDefault(it.getKey(), 0L) - it.getValue())
        .sum();
  }

  private Reply.Restoring proceed(List<Unsent> page) {
    return context.ask(
        new CatalogRequest.ContinueRestore(
            shardMap.spec.id(),
            page.stream().map(Unsent::record).toList(),
            Optional.of(backup.head()),
            page.stream().flatMap(it -> Stream.ofNullable(it.split)).toList()));
  }

  private List<Unsent> pageAfter(long version) {
    unsent = unsent.stream().dropWhile(it -> it.parent < version).toList();
    if (unsent.isEmpty() || unsent.getFirst().parent != version) {
      unsent = prepare(backup.versionsAfter(version));
    }
    return firstOf(
        unsent, it -> it.record.length + (it.split == null ? 0 : it.split.length), PAGE_BYTES);
  }

  private List<Unsent> prepare(List<VersionRecord> next) {
    List<VersionRecord> some =
        factor() == 1
            ? next
            : firstOf(next, it -> (long) it.shards().length * factor(), SEGMENTS_SPLIT_AT_ONCE);
    List<VersionSplit> splits =
        factor() == 1 ? List.of() : new Splitter(backup, shardMap.spec, scheduler).split(some);
    return IntStream.range(0, some.size())
        .mapToObj(
            i ->
                new Unsent(
                    some.get(i).parent().version(),
                    Frame.encode(VersionRecord.class, some.get(i), FormatLevel.newest()),
                    splits.isEmpty() ? null : Frame.encode(VersionSplit.class, splits.get(i))))
        .toList();
  }

  /** As many as it takes to reach the weight. */
  private static <T> List<T> firstOf(List<T> all, ToLongFunction<T> weight, long enough) {
    int count = 0;
    for (long sum = 0; count < all.size() && sum < enough; count++) {
      sum += weight.applyAsLong(all.get(count));
    }
    return all.subList(0, count);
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
                // A later restore may have taken over, and its versions are not this one's to give.
                .filter(it -> it.code() != 0 && it.code() <= backup.head().size())
                .map(this::find);
        next.ifPresent(it -> bytes.addAndGet(it.block().length()));
      }
    } catch (RuntimeException unreadable) {
      over.completeExceptionally(unreadable);
    }
  }

  private Carrier.Delivery find(Reply.Wanted wanted) {
    Carrier.Delivery found = backup.find(wanted.shard() / factor(), wanted.code());
    return factor() == 1 ? found : found.narrowedTo(wanted.shard());
  }

  private Optional<Reply.Wanted> handOver(int node, Optional<Carrier.Delivery> delivery) {
    Optional<Reply.Wanted> next = carrier.feed(node, delivery);
    if (next.isEmpty()) {
      scheduler.sleep(PAUSE);
    } else if (!Objects.equals(copied.put(node, next.get().copied()), next.get().copied())) {
      stalled.restart();
    }
    next.ifPresent(it -> copiedBefore.putIfAbsent(node, it.copied()));
    return next;
  }
}
