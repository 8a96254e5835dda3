package dev.permacode.storage;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.storage.cache.Priority;
import dev.permacode.storage.index.IndexFile;
import dev.permacode.storage.index.IndexRun;
import dev.permacode.storage.index.MergeRule;
import dev.permacode.storage.index.RunMerge;
import dev.permacode.storage.index.RunOutput;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/**
 * The background work on one dictionary's indexes: it builds runs before a search has to, saves
 * those on the heap, and merges them. For one thread at a time.
 */
public final class IndexUpkeep {

  /** A search with no index looks into each version's segment, and this many take too long. */
  static final int MANY_VERSIONS = 64;

  /** A stream of small loads makes one file in this time, and not one for each load. */
  private static final Duration REST = Duration.ofSeconds(10);

  /** So many new strings in a shard are indexed with no rest. */
  private static final int MANY_STRINGS = 1 << 10;

  /** A file takes runs until it is this large. */
  private static final long FILE_BYTES = 16 << 20;

  private static final int MOST_SMALL_FILES = 16;

  /** Runs that have been merged away may add one byte to so many that are in use. */
  private static final int USED_PER_UNUSED = 5;

  /** Beside longer strings any index is small, and each guess in a stretch reads much. */
  private static final long SHORT_STRING_BYTES = 128;

  /** What goes into one file together, and about how many bytes that is. */
  private record Job(long bytes, Function<RunOutput, List<IndexRun>> writing) {}

  private final Scheduler scheduler;
  private final PackHoldings holdings;
  private final DictionarySpec spec;
  private final Indexes indexes;
  private final Folds folds;
  private volatile Deadline rest;
  private volatile boolean failed;

  /** Whether the last pass may have left a merge due. */
  private volatile boolean unfinished = true;

  IndexUpkeep(Scheduler scheduler, PackHoldings holdings) {
    this.scheduler = scheduler;
    this.holdings = holdings;
    this.spec = holdings.spec();
    this.indexes = holdings.indexes();
    this.folds = new Folds(scheduler, holdings, this);
    this.rest = new Deadline(scheduler, Duration.ZERO);
  }

  /** A fold takes minutes, so another thread runs it. */
  public Folds folds() {
    return folds;
  }

  /** Loads wait for that, so other background work should give way. */
  public boolean isRebuildingASlice() {
    return indexes.lostSlices.isUnderWay();
  }

  public boolean isDue() {
    if (rest.passed()) {
      return unfinished
          || indexes.hasNews
          || holdings.shards().stream().anyMatch(LostSlices::canRebuild)
          || holdings.shards().stream().anyMatch(shard -> shard.index.parts().lacksASpareOutline())
          || holdings.shards().stream().anyMatch(IndexUpkeep::hasRunsOfALostHistory)
          || !holdings.shards().stream().allMatch(shard -> shard.index.endsWith(shard.chain()));
    }
    return !failed
        && (unfinished
            || holdings.shards().stream().anyMatch(shard -> newStrings(shard) >= MANY_STRINGS));
  }

  /** No gap in its own history leads to them. */
  private static boolean hasRunsOfALostHistory(ShardHolding shard) {
    return !shard.index.stranded().isEmpty()
        && !shard.isBehind()
        && shard.index.endsWith(shard.chain());
  }

  /** Whether a search would have a long wait for runs that are being built or merged. */
  public boolean isFarBehind(ShardHolding shard) {
    IndexParts parts = shard.index.parts();
    long versions = shard.chain().through().version() - shard.index.indexedThrough().version();
    return !failed
        && (parts.young().size() > MANY_VERSIONS + parts.youngStrings() / MergeRule.LARGE
            || LostSlices.canRebuild(shard)
            || (versions > MANY_VERSIONS && newStrings(shard) >= MANY_VERSIONS * MANY_STRINGS));
  }

  /** About how many the shard has gained since it was last indexed whole. */
  private long newStrings(ShardHolding shard) {
    Chain chain = shard.chain();
    return shard.index.endsWith(chain)
        ? 0
        : (chain.through().size() - shard.index.indexedThrough().size()) / spec.shards();
  }

  /**
   * Builds every missing run, and then does a few files' worth of merging.
   *
   * @param pace hears how many bytes a thread is about to go through, and may hold it back
   */
  public void run(int threads, LongConsumer pace) {
    boolean ended = false;
    try {
      indexes.hasNews = false;
      indexes.measure();
      indexes.reading(() -> holdings.shards().forEach(indexes.lostSlices::rebuild));
      var _ = inFiles(shard -> building(shard, pace), threads, Integer.MAX_VALUE);
      indexes.reading(() -> holdings.shards().forEach(indexes::writeSpareOutline));
      holdings.shards().stream()
          .filter(IndexUpkeep::hasRunsOfALostHistory)
          .forEach(shard -> shard.index.forgetStranded());
      indexes.noteChange();
      Set<IndexFile> wasteful = wastefulFiles();
      unfinished = inFiles(shard -> merging(shard, wasteful, pace), threads, 2 * threads);
      ended = true;
    } catch (PermacodeException e) {
      // Searches do without, and the node says that it is full.
      e.rethrowUnless(PermacodeException.Kind.DISK_FULL);
    } finally {
      failed = !ended;
      unfinished |= failed;
      rest = new Deadline(scheduler, REST);
      indexes.measure();
    }
  }

  /** Returns whether any job was so large that more should follow with no rest. */
  private boolean inFiles(Function<ShardHolding, Stream<Job>> jobsOf, int threads, int mostFiles) {
    return indexes.reading(
        () -> {
          List<Job> jobs = holdings.shards().stream().flatMap(jobsOf).toList();
          List<List<Job>> files = byFile(jobs);
          scheduler.parallel(Math.min(mostFiles, files.size()), threads, i -> write(files.get(i)));
          return files.size() > mostFiles
              || jobs.stream().anyMatch(job -> job.bytes >= FILE_BYTES / 16);
        });
  }

  /** Runs of about one size are merged away at about one time, so they share a file. */
  private static List<List<Job>> byFile(List<Job> jobs) {
    List<List<Job>> files = new ArrayList<>();
    long room = 0;
    for (Job job : jobs.stream().sorted(Comparator.comparingLong(Job::bytes)).toList()) {
      if (job.bytes > room) {
        files.add(new ArrayList<>());
        room = FILE_BYTES;
      }
      files.getLast().add(job);
      room -= job.bytes;
    }
    return files;
  }

  private static long bytesOf(List<Job> jobs) {
    return jobs.stream().mapToLong(Job::bytes).sum();
  }

  private void write(List<Job> jobs) {
    indexes.writeFile(
        bytesOf(jobs),
        Priority.UPKEEP,
        output -> jobs.stream().flatMap(job -> job.writing.apply(output).stream()).toList());
  }

  private Stream<Job> building(ShardHolding shard, LongConsumer pace) {
    long missing =
        holdings.readingChain(
            shard::chain, chain -> shard.index.view(spec, chain).unindexed(Long.MAX_VALUE));
    long bytes = missing * Indexes.BYTES_PER_ENTRY;
    Function<RunOutput, List<IndexRun>> writing =
        output -> {
          pace.accept(bytes);
          return holdings.readingChain(shard::chain, chain -> build(shard, chain, output));
        };
    return missing == 0 ? Stream.of() : Stream.of(new Job(bytes, writing));
  }

  private List<IndexRun> build(ShardHolding shard, Chain chain, RunOutput output) {
    try {
      ShardIndex.View view = shard.index.view(spec, chain);
      shard.index.aimAt(chain);
      return view.unindexed(Long.MAX_VALUE) == 0
          ? List.of()
          : ShardIndex.build(spec, view, Long.MAX_VALUE, output);
    } catch (PermacodeException e) {
      if (chain.isSound()) {
        throw e;
      }
      // It will be repaired, which the file's other shards need not wait for.
      return List.of();
    }
  }

  private Stream<Job> merging(ShardHolding shard, Set<IndexFile> wasteful, LongConsumer pace) {
    List<IndexRun> runs = shard.index.claim();
    // On the disk each run would cost a stand-in reads.
    boolean costly = indexes.hasOutgrownCache() || runs.size() > MANY_VERSIONS / 2;
    List<IndexRun> due =
        MergeRule.choose(runs, costly ? Long.MAX_VALUE : shard.index.searchedKeys.get());
    Stream<List<IndexRun>> moved =
        runs.stream()
            .filter(run -> !due.contains(run) && run.file().map(wasteful::contains).orElse(true))
            .map(List::of);
    boolean compact = indexes.hasOutgrownCache() && hasShortStrings(shard.chain());
    return Stream.concat(Stream.of(due), moved)
        .filter(inputs -> !inputs.isEmpty())
        .map(
            inputs ->
                new Job(
                    inputs.stream().mapToLong(IndexRun::bytes).sum(),
                    output -> List.of(RunMerge.merge(inputs, compact, output, pace))));
  }

  static boolean hasShortStrings(Chain chain) {
    return chain.links().stream()
            .mapToLong(
                link ->
                    link.liveBytes() - SHORT_STRING_BYTES * link.count() - SlabPages.STORED_BYTES)
            .sum()
        <= 0;
  }

  /**
   * Those with a bad run; the least used, until little of the rest is unused; and the smallest if
   * there are many.
   */
  private Set<IndexFile> wastefulFiles() {
    Map<IndexFile, Long> usage = indexes.usageByYoungRuns();
    Set<IndexFile> wasteful = new HashSet<>(usage.keySet());
    wasteful.removeIf(file -> !file.hasABadRun());
    long used = usage.values().stream().mapToLong(Long::longValue).sum();
    long excess =
        usage.keySet().stream().mapToLong(IndexFile::size).sum() - used - used / USED_PER_UNUSED;
    for (var file :
        usage.entrySet().stream()
            .sorted(Comparator.comparingDouble(IndexUpkeep::usedShare))
            .toList()) {
      // A directory is no run, but a copy would have one too.
      if (excess > 0 && usedShare(file) < 0.75) {
        wasteful.add(file.getKey());
        excess -= file.getKey().size() - file.getValue();
      }
    }
    List<IndexFile> small =
        usage.keySet().stream()
            .filter(file -> file.size() < FILE_BYTES / 8)
            .sorted(Comparator.comparingLong(IndexFile::size))
            .toList();
    if (small.size() > MOST_SMALL_FILES) {
      wasteful.addAll(small.subList(0, small.size() - MOST_SMALL_FILES / 2));
    }
    return wasteful;
  }

  private static double usedShare(Map.Entry<IndexFile, Long> file) {
    return (double) file.getValue() / file.getKey().size();
  }
}
