package dev.permacode.storage;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Progress;
import dev.permacode.core.protocol.StagingId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Everything that this node has of one shard. Readers need no lock: the chain is replaced whole.
 */
public final class ShardHolding {
  final ShardIndex index;

  private final int shard;
  private final Head empty;
  private volatile Chain chain;

  /** Set while the chain's next segment must come from another node. */
  private volatile boolean behind;

  /**
   * Set when a rebase here gave other content than on another replica, until that is looked into.
   */
  private volatile boolean needsRecheck;

  /** The last step that this disk could not take. */
  private volatile @Nullable Step awaited;

  /** Committed slabs outside the chain: beyond a gap, damaged, or not yet linked. */
  private final List<Link> spares = new ArrayList<>();

  private final Map<StagingId, StagedSegment> staged = new LinkedHashMap<>();

  /** The links that were found on disk, and must be read before what they replace may go (R8). */
  private final Set<Link> toRead = new LinkedHashSet<>();

  ShardHolding(int shard, Head empty) {
    this.shard = shard;
    this.empty = empty;
    this.index = new ShardIndex(empty);
    this.chain = new Chain(List.of(), empty);
  }

  public int shard() {
    return shard;
  }

  /** The chain, cut short before any slab that has been found damaged. */
  public Chain chain() {
    Chain current = chain;
    return current.isSound() ? current : cutAtDamage();
  }

  private synchronized Chain cutAtDamage() {
    int sound = chain.soundLinks();
    if (sound < chain.links().size()) {
      cutAfter(sound);
    }
    return chain;
  }

  private void cutAfter(int kept) {
    List<Link> links = chain.links();
    spares.addAll(links.subList(kept, links.size()));
    chain = new Chain(links.subList(0, kept), kept == 0 ? empty : links.get(kept - 1).last());
    behind = true;
  }

  /** The chain, if it holds every code of the version; otherwise an error, never a miss (R4). */
  public Chain provenThrough(Head version) {
    Chain current = chain();
    if (current.through().version() < version.version()
        || current.through().size() < version.size()) {
      throw PermacodeException.unavailable(
          "Shard " + shard + " is still catching up with version " + version.version() + ".");
    }
    return current;
  }

  /** Of its chain, so new loads add nothing while it is behind. */
  public long liveBytes() {
    return chain().links().stream().mapToLong(Link::liveBytes).sum();
  }

  public boolean isBehind() {
    return !chain.isSound() || behind;
  }

  /** The attempt whose segment this disk last lacked. */
  public Optional<Long> awaitedAttempt() {
    return Optional.ofNullable(awaited).map(step -> step.staging().attempt());
  }

  public void askForRecheck() {
    needsRecheck = true;
  }

  public boolean needsRecheck() {
    return needsRecheck;
  }

  /** The recheck: all that was worked out from the files and the catalog will be again. */
  public synchronized void forgetRebases() {
    staged.replaceAll((_, segment) -> segment.afresh());
    slabs().forEach(Slab::forgetContents);
    cutAfter(chain.soundLinks());
    needsRecheck = false;
  }

  public synchronized Optional<StagedSegment> staged(StagingId id) {
    return Optional.ofNullable(staged.get(id)).filter(segment -> !segment.isDamaged());
  }

  synchronized void addStaged(StagedSegment segment) {
    if (staged(segment.origin().id()).isEmpty()) {
      staged.put(segment.origin().id(), segment);
    }
  }

  /** Takes in a committed slab: in place of the links that it merges, or else as a spare. */
  synchronized void add(Link merged) {
    List<Link> links = chain.links();
    int from = links.stream().map(Link::parentDigest).toList().indexOf(merged.parentDigest());
    int to = links.stream().map(Link::digest).toList().indexOf(merged.digest());
    if (from >= 0 && to >= from) {
      List<Link> spliced = new ArrayList<>(links.subList(0, from));
      spliced.add(merged);
      spliced.addAll(links.subList(to + 1, links.size()));
      chain = chain.withLinks(spliced);
      if (merged.slab().isUnread()) {
        spares.addAll(links.subList(from, to + 1));
      }
    } else {
      spares.add(merged);
    }
  }

  /** Extends the chain with spares as far as they reach. */
  public synchronized void linkSpares() {
    for (Chain current = chain(); !spares.isEmpty(); current = chain()) {
      long digest = current.digest();
      Optional<Link> next =
          soundSpares()
              .filter(spare -> spare.parentDigest() == digest)
              .max(Comparator.comparingLong(spare -> spare.last().version()));
      if (next.isEmpty()) {
        return;
      }
      spares.removeIf(spare -> spare.slab() == next.get().slab());
      chain = chain.with(next.get());
    }
  }

  private Stream<Link> soundSpares() {
    return spares.stream().filter(spare -> !spare.slab().isDamaged() && spare.isIntact());
  }

  /**
   * Follows the catalog through a stretch of versions with what is on this disk, and returns
   * whether that was enough.
   *
   * @param steps this shard's steps after version {@code from} and up to {@code to}
   */
  public boolean follow(Head from, Head to, List<Step> steps) {
    int next = 0;
    while (true) {
      linkSpares();
      Chain current = chain();
      long reached = current.through().version();
      if (reached < from.version()) {
        return false;
      }
      next = next > 0 && steps.get(next - 1).head().version() > reached ? 0 : next;
      while (next < steps.size() && steps.get(next).head().version() <= reached) {
        next++;
      }
      Head unchangedThrough = next < steps.size() ? steps.get(next).parent() : to;
      if (reached < unchangedThrough.version()) {
        replace(current, current.through(unchangedThrough), behind);
      } else if (next == steps.size()) {
        if (replace(current, current, false)) {
          return true;
        }
      } else {
        Optional<Link> adopted = adopt(current, steps.get(next));
        if (adopted.isPresent()) {
          replace(current, current.with(adopted.get()), behind);
        } else if (replace(current, current, true)) {
          awaited = steps.get(next);
          return false;
        }
      }
    }
  }

  /**
   * Skips to the catalog's head if the chain has the shard's digest there, and returns whether it
   * did. Otherwise only the versions' records can tell how far it is whole.
   */
  public boolean skipTo(Head head, long digest) {
    linkSpares();
    Chain current = chain();
    return current.through().version() < head.version()
        && current.digest() == digest
        && replace(current, current.through(head), false);
  }

  /** The size after which a slab on this disk may take the chain on again, if any may. */
  public synchronized long endOfGap() {
    long size = chain().through().size();
    // A staged segment's codes are yet to be worked out, but are above what it was checked through.
    LongStream ofStaged =
        staged.values().stream()
            .filter(it -> it.slab().isPresent() && !it.isAdopted() && !it.isDamaged())
            .mapToLong(it -> it.origin().checkedSize());
    LongStream ofSpares = soundSpares().mapToLong(Link::sizeBefore).filter(it -> it > size);
    return LongStream.concat(ofStaged, ofSpares).min().orElse(Long.MAX_VALUE);
  }

  /**
   * The chain as it will be, if all that it lacks of the version is a segment that is written but
   * not yet synced. The catalog's digest is the proof, and other replicas have made it durable.
   */
  public Optional<Chain> foresee(
      Head version, Function<StagingId, Optional<StagedSegment>> unsynced) {
    Step step = awaited;
    Chain current = chain();
    if (step == null || !step.head().equals(version) || !step.parent().equals(current.through())) {
      return Optional.empty();
    }
    return unsynced.apply(step.staging()).flatMap(s -> s.adopt(current, step)).map(current::with);
  }

  private synchronized boolean replace(Chain expected, Chain next, boolean nowBehind) {
    if (chain != expected) {
      return false;
    }
    chain = next;
    behind = nowBehind;
    return true;
  }

  private Optional<Link> adopt(Chain current, Step step) {
    StagedSegment segment = usable(step.staging());
    if (segment == null) {
      return Optional.empty();
    }
    try {
      Optional<Link> link = segment.adopt(current, step);
      if (segment.isDamaged()) {
        // Now that its strings have their codes, a repair can read those that are sound.
        link.ifPresent(this::add);
        return Optional.empty();
      } else if (link.isEmpty()) {
        askForRecheck();
      }
      return link;
    } catch (PermacodeException unreadable) {
      return Optional.empty();
    }
  }

  /** A staged segment, unless it is damaged and has already given what it has. */
  private synchronized @Nullable StagedSegment usable(StagingId id) {
    StagedSegment segment = staged.get(id);
    return segment == null || (segment.isDamaged() && segment.isAdopted()) ? null : segment;
  }

  /** The next segments to fetch, which stop where this disk can take over again. */
  public synchronized Optional<RepairWriter.Gap> gap(Head from, List<Step> steps) {
    Chain current = chain();
    List<Step> missing = new ArrayList<>();
    long count = 0;
    for (Step step : steps) {
      if (step.head().version() <= current.through().version()) {
        continue;
      }
      count += step.segment().count();
      if (!missing.isEmpty()
          && (count > RepairWriter.Gap.MOST_STRINGS || usable(step.staging()) != null)) {
        break;
      }
      missing.add(step);
      if (soundSpares().anyMatch(spare -> spare.parentDigest() == step.segment().shardDigest())) {
        break;
      }
    }
    return missing.isEmpty() || current.through().version() < from.version()
        ? Optional.empty()
        : Optional.of(new RepairWriter.Gap(shard, current.digest(), missing));
  }

  /** Every committed slab, even those that are damaged: their other pages still serve a repair. */
  synchronized List<Link> committed() {
    return Stream.concat(chain.links().stream(), spares.stream()).toList();
  }

  /** Forgets what the catalog's record makes needless (R8), and returns whether all is here. */
  synchronized boolean prune(Progress progress) {
    long reached = chain().through().version();
    spares.removeIf(spare -> spare.last().version() <= reached && haveBeenRead(replacing(spare)));
    if (reached < progress.head().version() || behind) {
      return false;
    }
    forgetStaged(id -> progress.isClosed(id.attempt()));
    return true;
  }

  /** The links of the chain that may have a spare's strings. */
  private List<Link> replacing(Link spare) {
    List<Link> links = chain.between(0, spare.last().size());
    int first = links.stream().map(Link::parentDigest).toList().indexOf(spare.parentDigest());
    return links.subList(Math.max(0, first), links.size());
  }

  private boolean isNeedless(StagedSegment segment) {
    Slab slab = segment.slab().orElse(null);
    return slab == null
        || Stream.concat(chain.links().stream(), spares.stream())
            .anyMatch(link -> link.slab() == slab)
        || haveBeenRead(chain.between(segment.origin().checkedSize(), Long.MAX_VALUE));
  }

  /** A restart forgets damage, so a link proves nothing by being there. Asks for those not read. */
  private boolean haveBeenRead(List<Link> links) {
    List<Link> unread = links.stream().filter(link -> link.slab().isUnread()).toList();
    toRead.addAll(unread);
    return unread.isEmpty();
  }

  synchronized boolean hasBeenRead() {
    return haveBeenRead(chain.links());
  }

  synchronized List<Link> toRead() {
    if (!toRead.isEmpty()) {
      toRead.removeIf(link -> !link.slab().isUnread() || !chain().links().contains(link));
    }
    return List.copyOf(toRead);
  }

  /**
   * The staged segments whose attempts have ended, in a commit or not, each with the size that it
   * was checked through.
   */
  public synchronized Map<StagingId, Long> stagedAndClosed(Progress progress) {
    return staged.values().stream()
        .map(StagedSegment::origin)
        .filter(origin -> progress.isClosed(origin.id().attempt()))
        .collect(Collectors.toMap(SlabHeader.Staged::id, SlabHeader.Staged::checkedSize));
  }

  /** Forgets staged segments that the catalog has closed without using them (R8). */
  public synchronized void forgetStaged(Predicate<StagingId> unused) {
    staged.values().removeIf(segment -> unused.test(segment.origin().id()) && isNeedless(segment));
  }

  /** Forgets the slabs of a file, which must all be marked as damaged. */
  synchronized void forget(PackFile file) {
    cutAtDamage();
    spares.removeIf(spare -> spare.slab().file() == file);
    staged.values().removeIf(each -> each.slab().filter(slab -> slab.file() == file).isPresent());
  }

  Stream<Slab> slabs() {
    Stream.Builder<Slab> all = Stream.builder();
    forEachSlab(all);
    return all.build();
  }

  synchronized void forEachSlab(Consumer<Slab> each) {
    for (Link link : chain.links()) {
      each.accept(link.slab());
    }
    for (Link spare : spares) {
      each.accept(spare.slab());
    }
    for (StagedSegment segment : staged.values()) {
      segment.slab().ifPresent(each);
    }
  }
}
