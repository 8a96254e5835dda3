package dev.permacode.storage;

import dev.permacode.core.env.Disk;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Lineage;
import dev.permacode.core.protocol.Progress;
import dev.permacode.core.protocol.StagingId;
import dev.permacode.core.strings.KeyedHash;
import dev.permacode.core.strings.Strings;
import dev.permacode.storage.cache.Cache;
import dev.permacode.storage.cache.Priority;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Opens one dictionary's pack files, takes in new ones, and deletes those that are not needed. */
final class PackHoldings implements Holdings {

  final Readers readers = new Readers();

  /** The inputs of the merges that are running, and the lock for choosing more. */
  final Set<PackFile> merging = ConcurrentHashMap.newKeySet();

  final Purges purges;

  private final Scheduler scheduler;
  private final Cache cache;
  private final Disk disk;
  private final DictionarySpec spec;
  private final KeyedHash hash;
  private final KeyedHash secondHash;
  private final Indexes indexes;
  private final IndexUpkeep indexUpkeep;
  private final PackFiles files;
  private final DepartedShards departed;
  private final SlabsByShard slabs;

  private volatile Set<Integer> everHere = Set.of();
  private volatile RecentStrings recent;
  private boolean closed;

  PackHoldings(Scheduler scheduler, Cache cache, DictionarySpec spec, int[] placed) {
    this.scheduler = scheduler;
    this.cache = cache;
    this.disk = cache.disk();
    this.spec = spec;
    this.files = new PackFiles(scheduler, cache, spec, readers);
    this.purges = new Purges(scheduler, this, files::isOwn);
    this.departed = new DepartedShards(spec);
    this.slabs = new SlabsByShard(spec, files, departed);
    this.hash = spec.hash();
    this.secondHash = spec.hash();
    this.recent = new RecentStrings(cache, erased());
    this.indexes = new Indexes(scheduler, this);
    this.indexUpkeep = new IndexUpkeep(scheduler, this);
    place(placed);
    try {
      List<String> names = disk.list();
      for (String name : names) {
        if (files.isOwn(name)) {
          files.open(name).ifPresentOrElse(this::addFound, () -> noteUnreadable(name));
        }
      }
      List<Slab> found = files.slabs();
      slabs.checkAlternatives(found);
      slabs.takeIn(found);
      indexes.open(names);
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  @Override
  public void retryUnreadable() {
    for (String name : unreadable()) {
      if (disk.list().contains(name)) {
        files.open(name).ifPresent(this::takeInReadable);
      }
    }
  }

  private synchronized void takeInReadable(PackFile file) {
    if (files.forgetUnreadable(file.name())) {
      addFound(file);
      slabs.takeIn(file.slabs());
    } else {
      // It was given up while it was being opened.
      file.close();
    }
  }

  private void noteUnreadable(String name) {
    files.noteUnreadable(name);
    // It may hold any shard that was ever here.
    IntStream.range(0, spec.shards()).forEach(slabs::noteIfDeparted);
  }

  @Override
  public void takeBackDeparted() {
    for (int shard : departed()) {
      Optional<List<Slab>> left = leftByReturned(shard);
      left.ifPresent(slabs::checkAlternatives);
      synchronized (this) {
        if (left.isPresent() && left.equals(leftByReturned(shard))) {
          slabs.takeIn(left.get());
          release(shard);
        }
      }
    }
  }

  private synchronized Optional<List<Slab>> leftByReturned(int shard) {
    return find(shard).flatMap(_ -> departed.slabsOf(shard));
  }

  @Override
  public DictionarySpec spec() {
    return spec;
  }

  @Override
  public synchronized void place(int[] placed) {
    noteHere(IntStream.of(placed));
    slabs.place(placed);
    indexes.noteChange();
  }

  @Override
  public synchronized List<Integer> departed() {
    return departed.all();
  }

  @Override
  public synchronized List<Integer> departedKeepingFiles() {
    return slabs.departedKeepingFiles();
  }

  @Override
  public synchronized void release(int shard) {
    departed.release(shard);
  }

  @Override
  public synchronized ShardHolding retrace(int shard) {
    return departed.retrace(shard);
  }

  @Override
  public Collection<ShardHolding> shards() {
    return slabs.placed().values();
  }

  @Override
  public ShardHolding shard(int shard) {
    return slabs.shard(shard);
  }

  @Override
  public Optional<ShardHolding> find(int shard) {
    return Optional.ofNullable(slabs.placed().get(shard));
  }

  @Override
  public synchronized List<Claim> unconfirmed() {
    return slabs.claims();
  }

  @Override
  public synchronized void confirm(Predicate<Claim> isKnown, Predicate<Claim> matches) {
    slabs.link(matches);
    discard(isKnown);
    shards().forEach(ShardHolding::linkSpares);
  }

  @Override
  public synchronized void discard(Predicate<Claim> chosen) {
    slabs.discard(chosen);
  }

  /** Slabs that the catalog has not vouched for, and those of a shard that has left. */
  synchronized List<Link> unconfirmedOf(int shard) {
    return slabs.unconfirmedOf(shard);
  }

  /** Takes in staged segments, once the file that holds them, if there is one, is durable. */
  synchronized void addStaged(Optional<PackFile> file, Collection<StagedSegment> segments) {
    file.ifPresent(files::add);
    for (StagedSegment segment : segments) {
      find(segment.header().shard()).ifPresent(holding -> holding.addStaged(segment));
    }
  }

  /** Takes in a durable file from a repair or a compaction. */
  synchronized void addMerged(PackFile file) {
    files.add(file);
    file.slabs().forEach(slabs::link);
  }

  @Override
  public void sweep(Progress progress, long lastAttemptFound) {
    // Outside the monitor: closing a deleted file frees its blocks, which may take seconds.
    takeIdle().forEach(PackFile::close);
    for (String name : retireUnused(progress, lastAttemptFound)) {
      disk.delete(name);
    }
    indexes.sweep();
  }

  private synchronized List<PackFile> takeIdle() {
    return files.takeIdle(merging);
  }

  private synchronized List<String> retireUnused(Progress progress, long lastAttemptFound) {
    List<String> unused = new ArrayList<>();
    if (slabs.hasUnconfirmed()) {
      return unused;
    }
    if (shards().stream().filter(shard -> shard.prune(progress)).count() == shards().size()
        && files.hasUnreadable()
        && departed.isEmpty()
        && progress.isClosedThrough(lastAttemptFound)
        && shards().stream().filter(ShardHolding::hasBeenRead).count() == shards().size()) {
      unused.addAll(takeUnreadable(unreadable(), slabs.placed().keySet()));
    }
    Set<PackFile> used =
        Stream.concat(slabsInUse().stream(), departed.slabs())
            .map(Slab::file)
            .collect(Collectors.toSet());
    unused.addAll(files.retireAllBut(used));
    return unused;
  }

  Cache cache() {
    return cache;
  }

  Disk disk() {
    return disk;
  }

  synchronized List<String> unreadable() {
    return files.unreadable();
  }

  /** Deletes files that can't be read, unless they may hold other shards than these. */
  void dropUnreadable(List<String> names, Set<Integer> proved) {
    takeUnreadable(names, proved).forEach(disk::delete);
  }

  private synchronized List<String> takeUnreadable(List<String> names, Set<Integer> proved) {
    return departed.isEmpty() && proved.containsAll(slabs.placed().keySet())
        ? names.stream().filter(files::forgetUnreadable).toList()
        : List.of();
  }

  List<Link> replacementsToRead() {
    return shards().stream().flatMap(shard -> shard.toRead().stream()).toList();
  }

  @Override
  public <T> T reading(Supplier<T> work) {
    return readers.during(work);
  }

  @Override
  public <T> T readingChain(Supplier<Chain> source, Function<Chain, T> work) {
    return readers.over(source, work);
  }

  @Override
  public Finder newFinder() {
    return new Finder(this, hash, secondHash);
  }

  @Override
  public List<byte[]> decode(Chain[] chains, int[] shards, long[] codes) {
    // Taken first, so that it is closed by any erasure that this does not know of.
    PopularStrings popular = recent.popular;
    Erased known = erased();
    Decoded strings = new Decoded(known.isEmpty() ? null : i -> known.has(shards[i], codes[i]));
    if (!popular.decode(chains, codes, strings, newFinder())) {
      throw Chain.notInShard();
    }
    return strings.blocks();
  }

  @Override
  public Strings readStored(Chain[] chains, long[] positions) {
    // Strings that may be erased are read one by one, and hidden only as they are packed.
    Decoded strings = new Decoded(_ -> true);
    if (!newFinder().decode(chains, positions, strings)) {
      throw Chain.notInShard();
    }
    return strings.plain;
  }

  @Override
  public long[] positionsOf(Lineage lineage, Chain[] chains, long[] codes) {
    return new Labels(lineage).positionsOf(chains, codes);
  }

  @Override
  public long[] listedAt(Lineage lineage, Chain[] chains, long[] positions) {
    return new Labels(lineage).listedAt(chains, positions);
  }

  Indexes indexes() {
    return indexes;
  }

  @Override
  public IndexUpkeep indexUpkeep() {
    return indexUpkeep;
  }

  @Override
  public byte[] salvage(int shard, long[] firstCodes, int[] counts, boolean unconfirmed) {
    return unconfirmed
        ? Salvage.readUnconfirmed(this, shard, firstCodes, counts)
        : Salvage.read(this, shard, firstCodes, counts);
  }

  @Override
  public StagingFile newStagingFile(StagingId id) {
    return new StagingFile(this, newWriter(Priority.LOAD), id);
  }

  @Override
  public RepairFile newRepairFile() {
    return new RepairFile(this, newWriter(Priority.REPAIR));
  }

  PackWriter newWriter(Priority priority) {
    return purges.writers.add(new PackWriter(scheduler, cache, spec, priority));
  }

  @Override
  public Optional<Compaction> claimMerge(
      MergePolicy policy, long maxBytes, boolean needsRoom, boolean needsHeap) {
    return Compaction.claim(disk, this, policy, maxBytes, needsRoom, needsHeap);
  }

  @Override
  public synchronized void replaceErased(Erased all) {
    purges.replaceErased(all);
    forgetRecent();
  }

  @Override
  public void addTo(CachePlan plan, IntPredicate isServed) {
    shards().forEach(shard -> plan.add(shard, indexes, isServed.test(shard.shard())));
  }

  RecentStrings recent() {
    return recent;
  }

  @Override
  public synchronized void forgetRecent() {
    recent.close();
    recent = closed ? recent : new RecentStrings(cache, erased());
  }

  @Override
  public Erased erased() {
    return purges.erased();
  }

  @Override
  public Optional<PurgeOwed> purgeOwed() {
    return purges.owed();
  }

  @Override
  public OptionalLong bytesToErase() {
    return purges.bytesToErase();
  }

  @Override
  public Checks checks() {
    return new Checks(scheduler, this);
  }

  @Override
  public Ballast ballast(Progress progress) {
    return new Ballast(this, progress);
  }

  List<Slab> slabsInUse() {
    return slabs.inUse();
  }

  Stream<Slab> slabsInUse(PackFile file) {
    return slabsInUse().stream().filter(slab -> slab.file() == file);
  }

  @Override
  public synchronized List<PackFile> files() {
    return files.inUse();
  }

  @Override
  public synchronized int surplusSlabs() {
    return files.surplusSlabs();
  }

  @Override
  public int strandedSlabs(MergePolicy policy) {
    return Compaction.strandedSlabs(this, policy);
  }

  @Override
  public List<Integer> shardsInFiles() {
    return files().stream()
        .flatMap(file -> file.slabs().stream())
        .map(slab -> slab.header().shard())
        .distinct()
        .toList();
  }

  @Override
  public Set<Integer> shardsEverHere() {
    return everHere;
  }

  private synchronized void noteHere(IntStream shards) {
    everHere =
        Stream.concat(everHere.stream(), shards.boxed()).collect(Collectors.toUnmodifiableSet());
  }

  /** For a file from an earlier process. Its stray pages may be of any shard. */
  private void addFound(PackFile file) {
    noteHere(
        file.hasStrayPages()
            ? IntStream.range(0, spec.shards())
            : file.slabs().stream().mapToInt(slab -> slab.header().shard()));
    files.add(file);
  }

  @Override
  public long bytes() {
    return files().stream().mapToLong(PackFile::size).sum() + indexes.bytes();
  }

  @Override
  public synchronized void close() {
    closed = true;
    recent.close();
    indexes.close();
    files.close();
  }
}
