package dev.permacode.server.replica;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.env.Permits;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Lease;
import dev.permacode.core.protocol.Lineage;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.strings.KeyedHash;
import dev.permacode.server.witness.ErasedValues;
import dev.permacode.storage.Erased;
import dev.permacode.storage.Grace;
import dev.permacode.storage.Holdings;
import dev.permacode.storage.ShardHolding;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Tells a dictionary's files of its erasures. It runs before the node takes in any version's
 * record, so no shard serves, is repaired or reaches an erasure without them.
 */
final class Erasures {
  private static final System.Logger LOG = System.getLogger(Erasures.class.getName());

  /** A purge starts this long before its deadline, or half way there if that is later. */
  private static final Duration TIME_TO_PURGE = Duration.ofDays(3);

  private final Machine machine;
  private final Holdings holdings;
  private final KeyedHash hash;
  private final Consumer<Lineage> history;
  private final Permits fetching;
  private final Permits stocktaking;
  private final AtomicLong heardOf = new AtomicLong();
  private volatile Known known = new Known(0, Set.of(), Set.of(), ErasedValues.NONE);
  private volatile Optional<Holdings.PurgeOwed> owed = Optional.empty();

  /** The {@link Known#version} for which {@link #owed} was worked out, or -1 after a start. */
  private volatile long countedThrough = -1;

  /**
   * The files have been told of all that the versions up to this one erased in these shards. Those
   * versions carry out these lists, and await these values.
   */
  private record Known(long version, Set<Integer> shards, Set<Long> lists, ErasedValues awaited) {}

  /** {@code history} hears which history they are of, and throws if it is not this node's. */
  Erasures(Machine machine, Holdings holdings, Consumer<Lineage> history) {
    this.machine = machine;
    this.holdings = holdings;
    this.hash = holdings.spec().hash();
    this.history = history;
    this.fetching = new Permits(machine.scheduler(), 1);
    this.stocktaking = new Permits(machine.scheduler(), 1);
  }

  void learnThrough(long version) {
    heardOf.accumulateAndGet(version, Math::max);
    if (!knowsThrough(version)) {
      try {
        fetching.run(() -> fetch(Math.max(version, known.version)));
      } catch (PermacodeException e) {
        if (e.kind() == Kind.NOT_FOUND || e.kind() == Kind.HALTED) {
          // It is of another history.
          heardOf.compareAndSet(version, 0);
        }
        throw e;
      }
    }
  }

  private boolean knowsThrough(long version) {
    return version <= known.version
        && !holdings.erased().hasChanged()
        && (known.version == 0 || known.shards.size() == holdings.shardsEverHere().size());
  }

  /**
   * Fetches what an earlier try could not, mends a list that has changed or lacks a shard, and sees
   * what is left to purge.
   */
  void renew() {
    learnThrough(heardOf.get());
    takeStock();
  }

  /** Before a decode: any value may be among those of an erasure that is yet to be fetched. */
  void requireKnown(Lease lease) {
    if (lease.erasure() > known.version) {
      try {
        fetching.run(() -> fetch(Math.max(lease.erasure(), known.version)));
      } catch (PermacodeException e) {
        e.rethrowUnless(Kind.NOT_FOUND);
        throw PermacodeException.unavailable(
            "The catalog has lost the erasure of version " + lease.erasure() + ".");
      }
    }
    long version = heardOf.get();
    if (version > known.version) {
      throw PermacodeException.unavailable(
          "It is still fetching the erasure of version " + version + ".");
    }
  }

  /** The lease's lists that the files have not been told of. */
  List<Long> listsLacked(Lease lease) {
    Set<Long> own = known.lists;
    return Arrays.stream(lease.lists()).boxed().filter(id -> !own.contains(id)).toList();
  }

  /** The erased values that a load may have brought since, and that then have no tombstone yet. */
  ErasedValues awaited() {
    return known.awaited;
  }

  private void fetch(long version) {
    Set<Integer> shards = holdings.shardsEverHere();
    int[] numbers = shards.stream().mapToInt(shard -> shard).sorted().toArray();
    Set<Long> lists = new HashSet<>(known.lists);
    boolean hasChanged = holdings.erased().hasChanged();
    long after = !hasChanged && shards.equals(known.shards) ? known.version : 0;
    List<ErasedValues> awaited = new ArrayList<>();
    AtomicReference<Erased> all = new AtomicReference<>(Erased.NONE);
    list(
        after,
        version,
        numbers,
        some -> {
          Arrays.stream(some.lists()).forEach(lists::add);
          some.awaited().forEach(it -> awaited.add(ErasedValues.of(hash, it)));
          if (hasChanged) {
            all.set(plus(all.get(), some));
          } else if (!some.erasures().isEmpty()) {
            holdings.replaceErased(plus(holdings.erased(), some));
          }
        });
    if (hasChanged) {
      holdings.replaceErased(all.get());
      LOG.log(Level.WARNING, "The list of erased codes had changed. Test this machine's memory.");
    }
    ErasedValues earlier = after == 0 ? ErasedValues.NONE : known.awaited;
    known = new Known(version, shards, lists, earlier.plus(ErasedValues.union(awaited)));
  }

  /** Each addition copies the list, so the erasures whose time is over are added together. */
  private Erased plus(Erased earlier, Reply.Erased page) {
    long now = machine.scheduler().now().toEpochMilli();
    List<Reply.ErasureTerm> terms = page.erasures();
    int lastOver =
        IntStream.range(0, terms.size())
            .filter(i -> graceOf(terms.get(i)).isOver(now))
            .max()
            .orElse(0);
    Erased all = earlier;
    int from = 0;
    for (Reply.ErasureTerm term : terms.subList(lastOver, terms.size())) {
      all =
          all.plus(
              Arrays.copyOfRange(page.shards(), from, term.end()),
              Arrays.copyOfRange(page.positions(), from, term.end()),
              graceOf(term),
              now);
      from = term.end();
    }
    return all;
  }

  private static Grace graceOf(Reply.ErasureTerm term) {
    long margin = Math.min(TIME_TO_PURGE.toMillis(), term.withinMillis() / 2);
    long start = term.withinMillis() == 0 ? 0 : term.deadlineMillis() - margin;
    return new Grace(term.version(), start, term.deadlineMillis());
  }

  /** Works out afresh what the files owe, for {@link #purge} and {@link #isTimeToPurge}. */
  private void takeStock() {
    long version = known.version;
    if (!holdings.erased().isEmpty()) {
      stocktaking.run(
          () ->
              owed =
                  Drops.keptOriginalOf(machine, holdings.spec().id())
                      .flatMap(_ -> holdings.erased().oldest())
                      .map(grace -> new Holdings.PurgeOwed(grace, 0))
                      .or(this::oldestOwedHereOrByTwin));
    }
    countedThrough = version;
  }

  private Optional<Holdings.PurgeOwed> oldestOwedHereOrByTwin() {
    return Stream.concat(holdings.purgeOwed().stream(), owedByTwin().stream())
        .min(Comparator.comparingLong(it -> it.grace().version()));
  }

  /** A copy in more shards keeps the bytes of the erasures that it has yet to catch up with. */
  private Optional<Holdings.PurgeOwed> owedByTwin() {
    return machine
        .membership()
        .topology()
        .twinOf(holdings.spec())
        .flatMap(
            twin ->
                machine
                    .membership()
                    .ask(new CatalogRequest.ListDictionaries(true))
                    .present()
                    .stream()
                    .filter(it -> it.id() == twin.id())
                    .findAny())
        .flatMap(twin -> holdings.erased().oldestAfter(twin.version()))
        .map(grace -> new Holdings.PurgeOwed(grace, 0));
  }

  /** One with no deadline says that this node has yet to work out what it owes. */
  Optional<Reply.Purge> purge() {
    long id = holdings.spec().id();
    boolean isUncounted = countedThrough < heardOf.get();
    return owed.map(it -> new Reply.Purge(id, it.grace().deadlineMillis(), it.bytes()))
        .or(() -> Optional.of(new Reply.Purge(id, 0, 0)).filter(_ -> isUncounted));
  }

  boolean isTimeToPurge() {
    long now = machine.scheduler().now().toEpochMilli();
    return owed.filter(it -> it.grace().hasStarted(now)).isPresent();
  }

  private void list(long after, long upTo, int[] shards, Consumer<Reply.Erased> pages) {
    for (long reached = after; reached < upTo; ) {
      Reply.Erased some =
          machine
              .membership()
              .ask(new CatalogRequest.ListErased(holdings.spec().id(), reached, upTo, shards));
      history.accept(some.lineage());
      pages.accept(some);
      reached = some.lineage().head().version();
    }
  }

  /**
   * See {@link NodeRequest.CheckErased}. It looks in the order in which strings pass from loads and
   * repairs into files, so that none slips by.
   *
   * @param leastBase as in {@link LoadBases#least}
   */
  Reply.Verified check(Head erasure, long leastBase) {
    takeStock();
    List<ShardHolding> behind = holdings.shards().stream().filter(ShardHolding::isBehind).toList();
    if (holdings.erased().hasAny(leastBase, erasure.size())) {
      return new Reply.Verified(
          0, "A load that began before a value was added has yet to end. See 'permacode status'.");
    } else if (!behind.isEmpty()) {
      return new Reply.Verified(
          behind.stream().mapToLong(ShardHolding::liveBytes).sum(),
          "It is still copying replicas.");
    }

    OptionalLong left = holdings.bytesToErase();
    return new Reply.Verified(
        left.orElse(0),
        left.isEmpty() && knowsThrough(erasure.version())
            ? ""
            : "It has files to rewrite, which takes room on its disk, or to let go of once a load or a move ends.");
  }
}
