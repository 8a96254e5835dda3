package dev.permacode.storage;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Disk;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Progress;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One dictionary's pack files on this node, and the shards that they make up. */
public final class Holdings implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(Holdings.class.getName());

  /** A deleted file stays open at least this long, for replicas that are still copying its load. */
  private static final Duration LINGER = Duration.ofSeconds(5);

  public final Readers readers = new Readers();

  /** The inputs of the merges that are running, and the lock for choosing more. */
  final Set<PackFile> merging = ConcurrentHashMap.newKeySet();

  private final Scheduler scheduler;
  private final Disk disk;
  private final DictionarySpec spec;
  private final List<PackFile> files = new ArrayList<>();
  private final Set<String> unreadable = new TreeSet<>();
  private final List<Retired> retired = new ArrayList<>();

  /** Merged slabs found on disk, which count for nothing until the catalog confirms them. */
  private final List<Slab> unconfirmed = new ArrayList<>();

  /** By shard, the slabs of those that have left this node and are not yet released. */
  private final Map<Integer, List<Slab>> departed = new TreeMap<>();

  /** See {@link #retrace}. */
  private final Map<Integer, ShardHolding> retraced = new TreeMap<>();

  private volatile Map<Integer, ShardHolding> shards = Map.of();

  private record Retired(PackFile file, long number, Deadline linger) {}

  /** Slabs with the same start can stand in for each other. */
  private record Start(int shard, Object stagingOrDigest) {
    static Start of(Slab slab) {
      return new Start(
          slab.header().shard(),
          switch (slab.header().origin()) {
            case SlabHeader.Staged staged -> staged.id();
            case SlabHeader.Merged merged -> merged.parentDigest();
          });
    }
  }

  /** Opens the dictionary's files, for the shards that the catalog has just placed here. */
  public Holdings(Scheduler scheduler, Disk disk, DictionarySpec spec, int[] placed) {
    this.scheduler = scheduler;
    this.disk = disk;
    this.spec = spec;
    place(placed);
    try {
      for (String name : disk.list()) {
        if (name.startsWith(spec.identity()) && name.endsWith(PackFile.SUFFIX)) {
          open(name).ifPresentOrElse(files::add, () -> noteUnreadable(name));
        }
      }
      List<Slab> found = files.stream().flatMap(file -> file.slabs().stream()).toList();
      checkAlternatives(found);
      takeInSlabs(found);
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  /** A read error can pass, and until they are repaired these files may be the only copies. */
  public void retryUnreadable() {
    for (String name : unreadable()) {
      if (disk.list().contains(name)) {
        open(name).ifPresent(this::takeInReadable);
      }
    }
  }

  private synchronized void takeInReadable(PackFile file) {
    if (unreadable.remove(file.name())) {
      files.add(file);
      takeInSlabs(file.slabs());
    } else {
      // It was given up while it was being opened.
      file.close();
    }
  }

  private Optional<PackFile> open(String name) {
    try {
      return Optional.of(PackFile.open(scheduler, disk, name, spec));
    } catch (PermacodeException e) {
      if (e.kind() != Kind.DAMAGED && e.kind() != Kind.UNAVAILABLE) {
        throw e;
      }
      if (!unreadable().contains(name)) {
        LOG.log(Level.WARNING, "{0} Its strings will be copied from other nodes.", e.getMessage());
      }
      return Optional.empty();
    }
  }

  private void noteUnreadable(String name) {
    unreadable.add(name);
    // It may hold any shard that was ever here.
    IntStream.range(0, spec.shards()).forEach(this::noteIfDeparted);
  }

  /** A shard that is placed here again starts from what it left, which may be the only copy. */
  public void takeBackDeparted() {
    for (int shard : departed()) {
      Optional<List<Slab>> left = leftByReturned(shard);
      left.ifPresent(this::checkAlternatives);
      synchronized (this) {
        if (left.isPresent() && left.equals(leftByReturned(shard))) {
          takeInSlabs(left.get());
          release(shard);
        }
      }
    }
  }

  private synchronized Optional<List<Slab>> leftByReturned(int shard) {
    return find(shard).map(_ -> departed.get(shard)).map(List::copyOf);
  }

  private Collection<List<Slab>> placedByStart(List<Slab> found) {
    return found.stream()
        .filter(slab -> shards.containsKey(slab.header().shard()))
        .collect(Collectors.groupingBy(Start::of, LinkedHashMap::new, Collectors.toList()))
        .values();
  }

  /** Only one will be kept, and another may have been written because this one is damaged. */
  private void checkAlternatives(List<Slab> found) {
    placedByStart(found).stream()
        .filter(alternatives -> alternatives.size() > 1)
        .flatMap(List::stream)
        .collect(Collectors.groupingBy(Slab::file, LinkedHashMap::new, Collectors.toList()))
        .forEach(PackCheck::markDamaged);
  }

  private void takeInSlabs(List<Slab> found) {
    found.forEach(this::keepIfDeparted);
    for (List<Slab> alternatives : placedByStart(found)) {
      for (Slab slab : alternatives) {
        switch (slab.header().origin()) {
          case SlabHeader.Staged _ ->
              shard(slab.header().shard()).addStaged(StagedSegment.of(spec, slab));
          case SlabHeader.Merged _ -> unconfirmed.add(slab);
        }
      }
    }
  }

  public DictionarySpec spec() {
    return spec;
  }

  /** Sets the shards that belong here. What this node had of any other is kept until released. */
  public synchronized void place(int[] placed) {
    Set<Integer> held = shards.keySet();
    List<Slab> before =
        Stream.concat(slabsInUse().stream(), unconfirmed.stream()).distinct().toList();
    Map<Integer, ShardHolding> next = new TreeMap<>();
    Arrays.stream(placed)
        .forEach(
            shard ->
                next.put(
                    shard, shards.getOrDefault(shard, new ShardHolding(shard, spec.emptyHead()))));
    // Hashed, since every lookup asks, and still in order.
    shards = new LinkedHashMap<>(next);
    before.forEach(this::keepIfDeparted);
    if (!unreadable.isEmpty()) {
      held.forEach(this::noteIfDeparted);
    }
  }

  private void noteIfDeparted(int shard) {
    if (!shards.containsKey(shard)) {
      departed.putIfAbsent(shard, new ArrayList<>());
    }
  }

  private void keepIfDeparted(Slab slab) {
    if (!shards.containsKey(slab.header().shard())) {
      departed.computeIfAbsent(slab.header().shard(), _ -> new ArrayList<>()).add(slab);
      retraced.remove(slab.header().shard());
    }
  }

  public synchronized List<Integer> departed() {
    return List.copyOf(departed.keySet());
  }

  /** Lets go of what a shard left here, since one of its holders has it whole. */
  public synchronized void release(int shard) {
    departed.remove(shard);
    retraced.remove(shard);
  }

  /**
   * What a shard has left here, to be taken through the catalog again, since a staged slab holds no
   * codes. It serves only other nodes' repairs.
   */
  public synchronized ShardHolding retrace(int shard) {
    return retraced.computeIfAbsent(shard, this::holdingOfDeparted);
  }

  private ShardHolding holdingOfDeparted(int shard) {
    ShardHolding holding = new ShardHolding(shard, spec.emptyHead());
    for (Slab slab : departed.getOrDefault(shard, List.of())) {
      switch (slab.header().origin()) {
        case SlabHeader.Staged _ -> holding.addStaged(StagedSegment.of(spec, slab));
        case SlabHeader.Merged _ -> holding.add(Link.merged(slab));
      }
    }
    return holding;
  }

  public Collection<ShardHolding> shards() {
    return shards.values();
  }

  public ShardHolding shard(int shard) {
    ShardHolding holding = shards.get(shard);
    if (holding == null) {
      throw PermacodeException.unavailable("Shard " + shard + " is not on this node.");
    }
    return holding;
  }

  public Optional<ShardHolding> find(int shard) {
    return Optional.ofNullable(shards.get(shard));
  }

  public synchronized List<SlabHeader> unconfirmed() {
    return unconfirmed.stream().map(Slab::header).toList();
  }

  /**
   * Takes in the merged slabs that were found on disk and match the catalog. Those that end in a
   * version that it doesn't know stay unconfirmed.
   */
  public synchronized void confirm(Predicate<SlabHeader> isKnown, Predicate<SlabHeader> matches) {
    unconfirmed.stream().filter(slab -> matches.test(slab.header())).forEach(this::link);
    discard(isKnown);
    shards().forEach(ShardHolding::linkSpares);
  }

  /** Lets go of unconfirmed slabs. */
  public synchronized void discard(Predicate<SlabHeader> chosen) {
    unconfirmed.removeIf(slab -> chosen.test(slab.header()));
  }

  /** Slabs that the catalog has not vouched for, and those of a shard that has left. */
  synchronized List<Link> unconfirmedOf(int shard) {
    Stream<Link> staged =
        Optional.ofNullable(retraced.get(shard)).stream()
            .flatMap(holding -> holding.committed().stream())
            .filter(link -> link.adopted() != null);
    Stream<Link> merged =
        Stream.concat(unconfirmed.stream(), departed.getOrDefault(shard, List.of()).stream())
            .filter(slab -> slab.header().shard() == shard)
            .filter(slab -> slab.header().origin() instanceof SlabHeader.Merged)
            .map(Link::merged);
    return Stream.concat(staged, merged).toList();
  }

  /** Takes in staged segments, once the file that holds them, if there is one, is durable. */
  public synchronized void addStaged(Optional<PackFile> file, Collection<StagedSegment> segments) {
    file.ifPresent(files::add);
    for (StagedSegment segment : segments) {
      find(segment.header().shard()).ifPresent(holding -> holding.addStaged(segment));
    }
  }

  /** Takes in a durable file from a repair or a compaction. */
  public synchronized void addMerged(PackFile file) {
    files.add(file);
    file.slabs().forEach(this::link);
  }

  private void link(Slab merged) {
    find(merged.header().shard()).ifPresent(holding -> holding.add(Link.merged(merged)));
  }

  /**
   * Deletes the files that hold nothing needed, going only by what the catalog recorded (R8).
   *
   * @param lastAttemptFound the newest attempt that a file found at the start can be from. One that
   *     can't be read may hold any of them, and the progress may be minutes old.
   */
  public void sweep(Progress progress, long lastAttemptFound) {
    for (String name : retireUnused(progress, lastAttemptFound)) {
      disk.delete(name);
    }
  }

  private synchronized List<String> retireUnused(Progress progress, long lastAttemptFound) {
    closeRetired();
    List<String> unused = new ArrayList<>();
    if (!unconfirmed.isEmpty()) {
      return unused;
    }
    if (shards().stream().filter(shard -> shard.prune(progress)).count() == shards.size()
        && !unreadable.isEmpty()
        && departed.isEmpty()
        && progress.isClosedThrough(lastAttemptFound)
        && shards().stream().filter(ShardHolding::hasBeenRead).count() == shards.size()) {
      unused.addAll(takeUnreadable(unreadable(), shards.keySet()));
    }
    Set<PackFile> used =
        Stream.concat(slabsInUse().stream(), departed.values().stream().flatMap(List::stream))
            .map(Slab::file)
            .collect(Collectors.toSet());
    for (PackFile file : files) {
      if (!used.contains(file)) {
        unused.add(file.name());
        retired.add(new Retired(file, readers.retire(), new Deadline(scheduler, LINGER)));
      }
    }
    files.retainAll(used);
    return unused;
  }

  private void closeRetired() {
    List<Retired> done =
        retired.stream()
            .filter(old -> old.linger().passed() && !readers.mayRead(old.file(), old.number()))
            .filter(old -> !merging.contains(old.file()))
            .toList();
    retired.removeAll(new HashSet<>(done));
    done.forEach(old -> old.file().close());
  }

  Disk disk() {
    return disk;
  }

  synchronized List<String> unreadable() {
    return List.copyOf(unreadable);
  }

  /** Deletes files that can't be read, unless they may hold other shards than these. */
  void dropUnreadable(List<String> names, Set<Integer> proved) {
    takeUnreadable(names, proved).forEach(disk::delete);
  }

  private synchronized List<String> takeUnreadable(List<String> names, Set<Integer> proved) {
    return departed.isEmpty() && proved.containsAll(shards.keySet())
        ? names.stream().filter(unreadable::remove).toList()
        : List.of();
  }

  List<Link> replacementsToRead() {
    return shards().stream().flatMap(shard -> shard.toRead().stream()).toList();
  }

  public boolean hasReplacementsToRead() {
    return !replacementsToRead().isEmpty();
  }

  /** Throws if the files were made under another seed, with which every search would miss. */
  public void requireOwnSeed() {
    if (SeedCheck.disproves(
        spec, files().stream().flatMap(file -> file.slabs().stream()).toList())) {
      throw PermacodeException.damaged(
          "The seed of '%s' is not that of its files. Restart this node, and test its memory."
              .formatted(spec.name()));
    }
  }

  /** Checks the indexes that have yet to be, before a miss has to wait for that (R4). */
  public void checkIndexes(int threads) {
    List<Link> unchecked =
        shards().stream()
            .flatMap(shard -> shard.chain().links().stream())
            .filter(link -> !link.slab().isChecked())
            .toList();
    scheduler.parallel(unchecked.size(), threads, i -> SlabCheck.require(spec, unchecked.get(i)));
  }

  List<Slab> slabsInUse() {
    return shards().stream().flatMap(ShardHolding::slabs).toList();
  }

  Stream<Slab> slabsInUse(PackFile file) {
    return slabsInUse().stream().filter(slab -> slab.file() == file);
  }

  public synchronized List<PackFile> files() {
    return List.copyOf(files);
  }

  public List<Integer> shardsInFiles() {
    return headers().map(SlabHeader::shard).distinct().toList();
  }

  private Stream<SlabHeader> headers() {
    return files().stream().flatMap(file -> file.slabs().stream()).map(Slab::header);
  }

  public long bytes() {
    return files().stream().mapToLong(PackFile::size).sum();
  }

  @Override
  public synchronized void close() {
    files.forEach(PackFile::close);
    retired.forEach(file -> file.file().close());
  }
}
