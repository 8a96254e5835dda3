package dev.permacode.server.replica;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Permits;
import dev.permacode.core.env.Signal;
import dev.permacode.core.protocol.Change;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Progress;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.StagingId;
import dev.permacode.core.protocol.Topology;
import dev.permacode.storage.Chain;
import dev.permacode.storage.Holdings;
import dev.permacode.storage.ShardHolding;
import dev.permacode.storage.StagedSegment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One dictionary's shards on this node, kept in step with the catalog as far as this disk allows.
 * The disk is never trusted to be new: each slab counts only once the catalog confirms it (R4).
 */
final class Shards {
  /** The heap that a staged segment takes, with its slab. */
  private static final int BYTES_PER_SEGMENT = 512;

  /** Each version that is staged ahead is a file, and a link in every chain until it is merged. */
  private static final int MOST_VERSIONS_AHEAD = 128;

  final Machine machine;
  final DictionarySpec spec;
  final Holdings holdings;
  final ShardHistory history;
  final BackupFeed backup;

  /** Raised when shards that were behind may have got further. */
  final Signal advanced;

  private final Permits following;

  /**
   * The versions of the stagings that shards which are behind keep, so the catalog is asked once.
   */
  private final Map<StagingId, Long> committed = new HashMap<>();

  /** Whether the last staging failed for want of room. */
  volatile boolean outOfRoom;

  private volatile Topology placedBy;
  private volatile Layout layout;
  private volatile long movesChangedNanos;

  /** The newest version whose record this node has read. */
  private volatile long confirmed;

  /** The last pulse's version. A late pulse may be from a lost history, so this can fall. */
  private volatile long announced;

  Shards(Machine machine, long dictionary) {
    Topology topology = machine.membership().topology();
    this.machine = machine;
    this.placedBy = topology;
    this.layout = topology.layout(dictionary);
    this.movesChangedNanos = machine.scheduler().nanoTime();
    this.spec = layout.spec();

    this.backup = new BackupFeed(machine.scheduler());
    this.advanced = new Signal(machine.scheduler());
    this.following = new Permits(machine.scheduler(), 1);
    int[] placed = placed(layout, machine.membership().id());
    this.holdings = Holdings.open(machine.scheduler(), machine.cache(), spec, placed);
    this.history = new ShardHistory(machine, holdings);
    try {
      confirmWhatWasFound(placed);
    } catch (RuntimeException e) {
      holdings.close();
      throw e;
    }
  }

  /** The shards that a node holds, and those that it is to take over. */
  static int[] placed(Layout layout, int node) {
    return IntStream.concat(
            Arrays.stream(layout.shardsOf(node)),
            layout.moves().stream().filter(move -> move.to() == node).mapToInt(Layout.Move::shard))
        .sorted()
        .toArray();
  }

  /** Takes in files that could not be read at the start, and shards that have come back. */
  void retryUnreadable() {
    holdings.retryUnreadable();
    holdings.takeBackDeparted();
    if (!holdings.unconfirmed().isEmpty() || hasSeenMoreThanCatalog()) {
      confirmWhatWasFound(placed(layout, machine.membership().id()));
    }
  }

  private void confirmWhatWasFound(int[] placed) {
    List<Head> seen = new ArrayList<>(machine.seenVersions().newest(spec.id()).stream().toList());
    holdings.unconfirmed().forEach(claim -> seen.add(claim.last()));
    Map<Head, Change> changes = history.recall(seen, placed);
    changes.keySet().forEach(head -> noteConfirmed(head.version()));
    holdings.confirm(
        claim -> changes.containsKey(claim.last()),
        claim ->
            Stream.ofNullable(changes.get(claim.last()))
                .flatMap(change -> change.segments().stream())
                .anyMatch(s -> s.shard() == claim.shard() && s.shardDigest() == claim.digest()));
  }

  byte[] salvage(NodeRequest.Salvage wanted) {
    return holdings.salvage(
        wanted.shard(), wanted.firstCodes(), wanted.counts(), wanted.unconfirmed());
  }

  /** None of a shard that is not here, since a failure would keep the asker from its others. */
  Reply.Segments segments(NodeRequest.ListSegments wanted) {
    return holdings.reading(
        () ->
            holdings
                .find(wanted.shard())
                .map(it -> it.chain().segments(wanted.after(), wanted.upTo(), wanted.most()))
                .orElse(new Reply.Segments(new long[0], new int[0])));
  }

  /** Whether this node has seen versions that the catalog seems to lack. */
  boolean hasSeenMoreThanCatalog() {
    return !machine.seenVersions().missingFromCatalog(spec.id()).isEmpty();
  }

  /** Such a slab may also hold the only copy of earlier versions, until its shard is repaired. */
  void discard(List<Head> abandoned, Head head) {
    holdings.discard(
        claim ->
            abandoned.contains(claim.last())
                && holdings
                    .find(claim.shard())
                    .filter(shard -> shard.isBehind() || lacks(shard, head.version()))
                    .isEmpty());
  }

  /** The layout in the newest topology that this node has. */
  @SuppressWarnings("ReferenceEquality") // After a restore, another may have the same revision.
  synchronized Layout layout() {
    Topology topology = machine.membership().topology();
    if (topology != placedBy) {
      Layout before = layout;
      layout = topology.layout(spec.id());
      placedBy = topology;
      if (!layout.moves().equals(before.moves())) {
        movesChangedNanos = machine.scheduler().nanoTime();
      }
      if (!layout.isLike(before)) {
        holdings.place(placed(layout, machine.membership().id()));
      }
    }
    return layout;
  }

  /** Whether {@link #layout} has nothing to do. */
  @SuppressWarnings("ReferenceEquality") // As there.
  boolean isPlaced() {
    return machine.membership().topology() == placedBy;
  }

  /** The one by which the shards are placed now. */
  Layout lastLayout() {
    return layout;
  }

  /** As against one that is moving here. */
  boolean isHeld(ShardHolding shard) {
    return layout.holds(machine.membership().id(), shard.shard());
  }

  Duration sinceMovesChanged() {
    return machine.scheduler().since(movesChangedNanos);
  }

  /** Notes a version that the leader says is committed, for shards that are behind to aim at. */
  synchronized void aimAt(Progress progress) {
    announced = progress.head().version();
    backup.isRestoring = progress.isRestoring();
    if (progress.mayLackHistory()) {
      // That catalog may lack the later ones, and a repair that asked for them would get nothing.
      confirmed = Math.min(confirmed, announced);
    }
  }

  private synchronized void noteConfirmed(long version) {
    confirmed = Math.max(confirmed, version);
  }

  long target() {
    return Math.max(confirmed, announced);
  }

  /**
   * Whether a shard should leave new loads to its repair. Nothing that it staged could be merged or
   * let go before the repair got there, so this bounds its memory and files (R12). Near the head it
   * must stage again, or loads would keep it behind for ever.
   */
  boolean isFarBehind(int shard) {
    long fitting = machine.memoryBytes() / 16 / BYTES_PER_SEGMENT / spec.shards();
    long near = target() - Math.clamp(fitting, 2, MOST_VERSIONS_AHEAD);
    return holdings.find(shard).filter(holding -> lacks(holding, near)).isPresent();
  }

  /** Brings every shard that needs nothing from other nodes up to the version. */
  void catchUp(long version) {
    if (holdings.shards().stream().anyMatch(shard -> !shard.isBehind() && lacks(shard, version))) {
      following.run(() -> follow(shard -> !shard.isBehind() && lacks(shard, version), version));
    }
  }

  /**
   * Drops from large segments what rivals have committed so far. Left to the load's turn, that
   * would hold up every other load.
   */
  void rebaseEarly(List<StagedSegment> segments) {
    long size =
        holdings.shards().stream().mapToLong(s -> s.chain().through().size()).max().orElse(0);
    List<StagedSegment> large =
        segments.stream()
            .filter(s -> s.stagedCount() > StagingPass.FEW_STRINGS && s.needsRebase(size))
            .toList();
    machine.scheduler().parallel(large.size(), machine.workers(), i -> rebaseEarly(large.get(i)));
  }

  private void rebaseEarly(StagedSegment segment) {
    try {
      holdings.reading(
          () -> {
            Chain chain = holdings.shard(segment.shard()).chain();
            return segment.rebase(chain, chain.through().size());
          });
    } catch (PermacodeException theTurnTriesAgain) {
      // Nothing is acknowledged here.
    }
  }

  /**
   * Deletes the files that the catalog's record makes needless (R8), for one thread at a time. A
   * shard that is behind lets go of aborted loads, since its repair may need their room, and of
   * those that its chain has passed.
   */
  void sweep(Progress progress) {
    List<ShardHolding> behind = holdings.shards().stream().filter(ShardHolding::isBehind).toList();
    Map<StagingId, Long> checkedSizes = new HashMap<>();
    behind.stream()
        .flatMap(shard -> shard.stagedAndClosed(progress).entrySet().stream())
        .forEach(staged -> checkedSizes.merge(staged.getKey(), staged.getValue(), Math::min));
    Set<StagingId> closed = Set.copyOf(checkedSizes.keySet());
    committed.keySet().retainAll(closed);
    checkedSizes.keySet().removeAll(committed.keySet());
    if (!checkedSizes.isEmpty()) {
      long size = Collections.min(checkedSizes.values());
      committed.putAll(history.versionsOf(checkedSizes.keySet(), size, progress.head()));
    }
    behind.forEach(shard -> shard.forgetStaged(needless(closed, shard)::contains));
    holdings.sweep(progress, machine.membership().lastAttemptAtJoin());
  }

  private Set<StagingId> needless(Set<StagingId> closed, ShardHolding shard) {
    return closed.stream()
        .filter(id -> !committed.containsKey(id) || !lacks(shard, committed.get(id)))
        .collect(Collectors.toSet());
  }

  /** Looks again at the shards that are behind, since the disk has gained something. */
  void retryBehind() {
    following.run(() -> follow(ShardHolding::isBehind, target()));
    advanced.raise();
  }

  /**
   * Works out the codes of what these shards have left here, so that their holders can fetch it.
   */
  void retrace(Collection<Integer> departed, long version) {
    // One that is further on may end in a lost version, which must not pass for confirmed.
    following.run(
        () ->
            follow(
                departed.stream().map(holdings::retrace).filter(it -> lacks(it, version)).toList(),
                version));
  }

  private void follow(Predicate<ShardHolding> chosen, long version) {
    follow(holdings.shards().stream().filter(chosen).toList(), version);
  }

  /** Returns the shards that must still be followed version by version. */
  private List<ShardHolding> skipFarOnes(List<ShardHolding> shards, long version) {
    List<ShardHolding> far = backup.isRestoring ? List.of() : history.farFrom(version, shards);
    if (far.isEmpty()) {
      return shards;
    }
    Reply.ShardDigests atHead = history.digestsAtHead(version, far);
    Head head = atHead.lineage().head();
    noteConfirmed(head.version());
    Set<ShardHolding> left = new LinkedHashSet<>(shards);
    for (int i = 0; i < far.size(); i++) {
      if (far.get(i).skipTo(head, atHead.digests()[i])) {
        left.remove(far.get(i));
      }
    }
    return List.copyOf(left);
  }

  /** Looks no further ahead than it has just come, so a shard that is stuck costs little. */
  private void follow(List<ShardHolding> chosen, long version) {
    List<ShardHolding> shards = skipFarOnes(chosen, version);
    for (long reached = -1, start = 0; !shards.isEmpty(); ) {
      Head from = earliest(shards);
      start = from.version() == reached ? start : from.version();
      long ahead = Math.max(ShardHistory.FEW_VERSIONS, from.version() - start);
      ShardHistory.Window window =
          from.version() < version
              ? history.after(from, Math.min(version, from.version() + ahead), shards)
              : new ShardHistory.Window(from, from, Map.of());
      reached = window.to().version();
      noteConfirmed(reached);
      List<ShardHolding> walking = shards;
      boolean[] followed = new boolean[walking.size()];
      // Only a replica that missed its rebase has real work here, but then it is heavy.
      machine
          .scheduler()
          .parallel(
              walking.size(),
              window.to().size() - from.size() > 100_000 ? machine.workers() : 1,
              i -> {
                ShardHolding shard = walking.get(i);
                followed[i] =
                    holdings.reading(
                        () ->
                            shard.follow(window.from(), window.to(), window.steps(shard.shard())));
              });
      shards =
          skipFarOnes(
              IntStream.range(0, followed.length)
                  .filter(i -> followed[i] && lacks(walking.get(i), version))
                  .mapToObj(walking::get)
                  .toList(),
              version);
    }
  }

  static Head earliest(Collection<ShardHolding> shards) {
    return shards.stream()
        .map(shard -> shard.chain().through())
        .min(Comparator.comparingLong(Head::version))
        .orElseThrow();
  }

  static boolean lacks(ShardHolding shard, long version) {
    return shard.chain().through().version() < version;
  }
}
