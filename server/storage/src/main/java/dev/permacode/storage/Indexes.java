package dev.permacode.storage;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.storage.ShardIndex.View;
import dev.permacode.storage.cache.Cache;
import dev.permacode.storage.cache.Priority;
import dev.permacode.storage.index.DamagedRun;
import dev.permacode.storage.index.IndexFile;
import dev.permacode.storage.index.IndexFileWriter;
import dev.permacode.storage.index.IndexRun;
import dev.permacode.storage.index.LevelOutline;
import dev.permacode.storage.index.OldLevel;
import dev.permacode.storage.index.RunMerge;
import dev.permacode.storage.index.RunOutput;
import dev.permacode.storage.index.SliceSorter;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The indexes of one dictionary's shards on this node, and their files. Nothing rests on those: a
 * search builds what it lacks from the strings, or does without.
 */
final class Indexes {

  private static final System.Logger LOG = System.getLogger(Indexes.class.getName());

  /** The least run takes as long to build and merge as so many strings add. */
  private static final int STRINGS_PER_RUN = 1 << 10;

  /** So many strings are indexed in the time of two searches for one key in a bare segment. */
  private static final int STRINGS_PER_BARE_SEARCH = 16;

  private static final int MOST_STRINGS_ONTO_HEAP = 1 << 14;

  /** Reached only while the disk takes no files (R12). */
  private static final long MOST_STRINGS_ON_HEAP = 1 << 21;

  private static final int MOST_TRIES = 8;

  /** More than an entry ever takes. */
  static final int BYTES_PER_ENTRY = 5;

  /** A batch of a full slice's takes up to 64 MB of heap, and less beside a cache under 1 GB. */
  private static final int BATCHES_PER_SLICE = 16;

  private static final int CACHE_PER_SORTED_ENTRY = 256;
  private static final int LEAST_BATCH = 1 << 9;

  final LostSlices lostSlices;

  private final Scheduler scheduler;
  private final Cache cache;
  private final PackHoldings holdings;
  private final DictionarySpec spec;
  private final Readers readers = new Readers();
  private final AtomicLong stringsOnHeap = new AtomicLong();
  private final Set<IndexFile> files = new LinkedHashSet<>();

  /** Deleted files, each with the moment from which no new search could come upon it. */
  private final Map<IndexFile, Long> retired = new LinkedHashMap<>();

  private final Set<String> toDelete = new LinkedHashSet<>();
  private boolean mayHaveUnusedFiles;
  private boolean closed;
  private volatile boolean outgrownCache;

  /** Set when runs have been built or dropped, until the upkeep looks at them. */
  volatile boolean hasNews;

  Indexes(Scheduler scheduler, PackHoldings holdings) {
    this.scheduler = scheduler;
    this.cache = holdings.cache();
    this.holdings = holdings;
    this.spec = holdings.spec();
    this.lostSlices = new LostSlices(scheduler, holdings, this);
  }

  /** Gives each shard the longest level and runs that its files have. */
  void open(List<String> names) {
    List<IndexRun> found = new ArrayList<>();
    List<LevelOutline> outlines = new ArrayList<>();
    for (String name : names) {
      if (name.startsWith(spec.identity()) && name.endsWith(IndexFile.SUFFIX)) {
        try {
          IndexFile.Parts parts = IndexFile.open(cache, name, spec);
          found.addAll(parts.runs());
          parts.outline().ifPresent(outlines::add);
        } catch (PermacodeException e) {
          LOG.log(Level.WARNING, "{0} It will be built again.", e.getMessage());
          noteToDelete(name);
        }
      }
    }
    outlines.sort(Comparator.comparingLong(outline -> -outline.end().rank()));
    outlines.forEach(outline -> publish(outline, index -> index.addFound(outline)));
    found.sort(
        Comparator.comparingLong(IndexRun::firstRank).thenComparingLong(run -> -run.count()));
    publish(found, ShardIndex::addFound);
    measure();
    if (outgrownCache) {
      // The first load would otherwise wait while the whole index is read.
      found.forEach(IndexRun::trustEarlierCheck);
    }
  }

  private synchronized void noteToDelete(String name) {
    toDelete.add(name);
  }

  /** Whether the strings that this node serves are too many for its cache. */
  boolean hasOutgrownCache() {
    return outgrownCache;
  }

  void measure() {
    outgrownCache = holdings.bytes() / spec.replicas() > cache.capacity();
    stringsOnHeap.set(runs().filter(run -> run.file().isEmpty()).mapToLong(IndexRun::count).sum());
  }

  /** Keeps the files open for the work, and does it again without any that it finds damaged. */
  <T> T reading(Supplier<T> work) {
    List<IndexRun> older = null;
    for (int failures = 0; ; ) {
      try {
        return readers.during(work);
      } catch (DamagedRun e) {
        older = older == null ? new ArrayList<>(runs().toList()) : older;
        drop(e);
        // Each run that was there at first can fail only once, but new ones could for ever.
        if (!older.removeIf(e::concerns) && ++failures == MOST_TRIES) {
          throw PermacodeException.damaged(String.valueOf(e.getMessage()));
        }
      }
    }
  }

  void reading(Runnable work) {
    var _ =
        reading(
            () -> {
              work.run();
              return true;
            });
  }

  /** Gives up a run, or all that is in a file. */
  void drop(DamagedRun damage) {
    LOG.log(Level.WARNING, "{0} It will be built again.", damage.getMessage());
    holdings.shards().forEach(shard -> shard.index.drop(damage));
    noteChange();
  }

  /** Gives up the files that have rotted on the disk, before a search needs them. */
  void checkOnDisk(LongConsumer pace) {
    for (IndexFile file : usage().keySet()) {
      try {
        partsIn(file).ifPresent(inUse -> file.checkOnDisk(cache, inUse, pace));
        readers.during(() -> checkOnce(file, pace));
      } catch (DamagedRun e) {
        // One that a merge has replaced meanwhile is gone for a good reason.
        if (partsIn(file).isPresent()) {
          drop(e);
        }
      }
    }
  }

  /** Makes the checks that the first searches after a start would otherwise have to. */
  void checkFoundRuns(BooleanSupplier mayGoOn) {
    reading(() -> runs().takeWhile(_ -> mayGoOn.getAsBoolean()).forEach(IndexRun::requireChecked));
  }

  private boolean checkOnce(IndexFile file, LongConsumer pace) {
    partsIn(file).ifPresent(inUse -> inUse.runs().forEach(run -> run.checkOnce(pace)));
    return true;
  }

  /** Those that are in use, if any is. */
  private Optional<IndexFile.Parts> partsIn(IndexFile file) {
    List<IndexRun> runs = runs().filter(run -> run.file().equals(Optional.of(file))).toList();
    Optional<LevelOutline> outline = outlines().filter(it -> it.file().equals(file)).findAny();
    return Optional.of(new IndexFile.Parts(runs, outline))
        .filter(_ -> !runs.isEmpty() || outline.isPresent());
  }

  /** For a search of so many keys. It first builds any missing runs that are worth their time. */
  View viewFor(ShardHolding shard, Chain chain, long size, int keys) {
    shard.index.searchedKeys.addAndGet(keys);
    if (shard.index.parts().lacksASlice()) {
      orWithout(() -> lostSlices.rebuildOrDrop(shard));
    }
    View view = shard.index.view(spec, chain);
    long missing = view.covered() == view.ranks().count() ? 0 : view.unindexed(size);
    if (missing == 0 || !isWorthIndexing(shard.index, view, missing, keys)) {
      return view;
    }
    shard.index.building(scheduler).run(() -> extendPastGaps(shard.index, chain, size));
    return shard.index.view(spec, chain);
  }

  /** Once the searches without them have taken as long as the building will. */
  private static boolean isWorthIndexing(ShardIndex index, View view, long missing, int keys) {
    long segments = view.ranks().mostSegmentsIn(view.end().rank(), view.end().rank() + missing);
    return segments > IndexUpkeep.MANY_VERSIONS
        || index.bareWork.addAndGet(keys * segments * STRINGS_PER_BARE_SEARCH)
            >= missing + STRINGS_PER_RUN;
  }

  private void extendPastGaps(ShardIndex index, Chain chain, long size) {
    for (int gaps = index.stranded().size(); gaps >= 0; gaps--) {
      long before = index.end().rank();
      extend(index, chain, size);
      if (index.end().rank() == before) {
        return;
      }
    }
  }

  private void extend(ShardIndex index, Chain chain, long size) {
    View view = index.view(spec, chain);
    long missing = view.unindexed(size);
    Function<RunOutput, List<IndexRun>> building =
        output -> ShardIndex.build(spec, view, size, output);
    if (missing == 0) {
      return;
    }
    hasNews = true;
    // The last slab is indexed to its end.
    long endOfSlab = view.ranks().placeOf(view.end().rank() + missing - 1).end();
    long toIndex = Math.min(endOfSlab, view.endOfGap()) - view.end().rank();
    if (toIndex <= MOST_STRINGS_ONTO_HEAP && stringsOnHeap.get() < MOST_STRINGS_ON_HEAP) {
      write(RunOutput.onHeap(scheduler), building);
      stringsOnHeap.addAndGet(toIndex);
      List<IndexRun> due = index.dueOnHeap();
      if (!due.isEmpty()) {
        write(
            RunOutput.onHeap(scheduler), out -> List.of(RunMerge.merge(due, false, out, _ -> {})));
      }
      return;
    }
    orWithout(() -> writeFile(toIndex * BYTES_PER_ENTRY, Priority.LOAD, building));
  }

  /** A search can do without what a full or failing disk won't take. */
  private static void orWithout(Runnable building) {
    try {
      building.run();
    } catch (PermacodeException e) {
      if (e.kind() == Kind.DAMAGED) {
        throw e;
      }
      LOG.log(Level.DEBUG, "Searching with no index. {0}", e.getMessage());
    }
  }

  /** Writes runs of up to so many bytes, and gives them to their shards. */
  void writeFile(long bytes, Priority priority, Function<RunOutput, List<IndexRun>> writing) {
    write(newFile(bytes, priority), writing);
  }

  /** For up to so many bytes. */
  IndexFileWriter newFile(long bytes, Priority priority) {
    requireRoom(bytes);
    return new IndexFileWriter(scheduler, cache, spec, priority);
  }

  /** Strings have first call on the disk. */
  void requireRoom(long bytes) {
    if (cache.disk().freeBytes() < 2 * bytes) {
      throw new PermacodeException(Kind.DISK_FULL, "There is no room for an index.");
    }
  }

  /**
   * How many entries a {@link SliceSorter} holds, for slices of about this many, if it has one of
   * so many shares of the heap for that.
   */
  int batchFor(long sliceEntries, int shares) {
    long share = cache.capacity() / CACHE_PER_SORTED_ENTRY / shares;
    return (int) Math.max(LEAST_BATCH, Math.min(sliceEntries / BATCHES_PER_SLICE, share));
  }

  private void write(RunOutput output, Function<RunOutput, List<IndexRun>> writing) {
    try (output) {
      List<IndexRun> written = writing.apply(output);
      output.finish(written);
      publish(written);
    }
  }

  /** Takes in a fold's files. If their shard no longer wants them, they will be deleted. */
  synchronized void publish(OldLevel level) {
    publish(level.outline(), index -> index.addFolded(level));
    publish(level.slices());
  }

  /** Writes a second copy of the outline of the shard's level, if that lacks one. */
  void writeSpareOutline(ShardHolding shard) {
    OldLevel level = shard.index.parts().level().orElse(null);
    if (level != null && level.lacksASpareOutline()) {
      try (IndexFileWriter file = newFile(level.outline().file().size(), Priority.UPKEEP)) {
        LevelOutline spare = level.outline().copyTo(file);
        publish(spare, index -> index.addSpare(spare));
      }
    }
  }

  private synchronized void publish(LevelOutline outline, Consumer<ShardIndex> adding) {
    holdings.find(outline.shard()).ifPresent(shard -> adding.accept(shard.index));
    mayHaveUnusedFiles |= files.add(outline.file());
    if (closed) {
      close();
    }
  }

  /** Takes in finished runs. The files of those that fit nowhere will be deleted. */
  void publish(List<IndexRun> runs) {
    publish(runs, ShardIndex::add);
  }

  private synchronized void publish(List<IndexRun> runs, BiConsumer<ShardIndex, IndexRun> adding) {
    for (IndexRun run : runs) {
      holdings.find(run.shard()).ifPresent(shard -> adding.accept(shard.index, run));
      mayHaveUnusedFiles |= run.file().map(files::add).orElse(false);
    }
    if (closed) {
      close();
    }
  }

  private Stream<IndexRun> runs() {
    return holdings.shards().stream().flatMap(shard -> shard.index.runs().stream());
  }

  private Stream<LevelOutline> outlines() {
    return holdings.shards().stream()
        .flatMap(shard -> shard.index.parts().level().stream())
        .flatMap(level -> level.outlines().stream());
  }

  /** Each file, with the bytes of it that are in use. */
  synchronized Map<IndexFile, Long> usage() {
    Map<IndexFile, Long> usage = new LinkedHashMap<>();
    files.forEach(file -> usage.put(file, 0L));
    holdings.shards().stream()
        .flatMap(shard -> shard.index.runsToKeep().stream())
        .forEach(run -> run.file().ifPresent(file -> usage.merge(file, run.bytes(), Long::sum)));
    outlines().forEach(outline -> usage.put(outline.file(), outline.file().size()));
    return usage;
  }

  /** The same for the files of young runs alone. */
  Map<IndexFile, Long> usageByYoungRuns() {
    Map<IndexFile, Long> usage = new LinkedHashMap<>();
    holdings.shards().stream()
        .flatMap(shard -> shard.index.parts().young().stream())
        .forEach(run -> run.file().ifPresent(file -> usage.merge(file, run.bytes(), Long::sum)));
    return usage;
  }

  synchronized long bytes() {
    return files.stream().mapToLong(IndexFile::size).sum();
  }

  synchronized void noteChange() {
    mayHaveUnusedFiles = true;
  }

  /** Deletes the files that no shard uses. */
  void sweep() {
    List<String> unused = retireUnused();
    takeIdle().forEach(IndexFile::close);
    for (String name : unused) {
      cache.disk().delete(name);
      synchronized (this) {
        toDelete.remove(name);
      }
    }
  }

  private synchronized List<String> retireUnused() {
    if (mayHaveUnusedFiles) {
      mayHaveUnusedFiles = false;
      usage().forEach((file, used) -> retireIf(used == 0, file));
    }
    return List.copyOf(toDelete);
  }

  /**
   * The retired files that no search reads. They are closed outside the monitor, as that is slow.
   */
  private synchronized List<IndexFile> takeIdle() {
    List<IndexFile> idle =
        retired.keySet().stream()
            .filter(file -> !readers.anyFromBefore(retired.getOrDefault(file, 0L)))
            .toList();
    idle.forEach(retired::remove);
    return idle;
  }

  private void retireIf(boolean unused, IndexFile file) {
    if (unused) {
      files.remove(file);
      retired.put(file, readers.retire());
      toDelete.add(file.name());
    }
  }

  /** Whether the shard would still get what is built for it. */
  synchronized boolean isInUse(ShardHolding shard) {
    return !closed && holdings.find(shard.shard()).equals(Optional.of(shard));
  }

  synchronized void close() {
    closed = true;
    files.forEach(IndexFile::close);
    retired.keySet().forEach(IndexFile::close);
  }
}
