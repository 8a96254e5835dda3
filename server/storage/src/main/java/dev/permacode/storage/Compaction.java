package dev.permacode.storage;

import dev.permacode.core.env.Disk;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.protocol.DictionarySpec;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;

/** Merges a dictionary's pack files, checking the result before it replaces them (R8). */
public final class Compaction {
  private static final long MAX_FILE_BYTES = 32L << 30;

  /** So many files at once mean that merging has fallen behind, which slows every lookup. */
  private static final int OVERDUE_FILES = 16;

  private Compaction() {}

  /**
   * Does one merge, if one is due, and returns whether it did.
   *
   * @param pace hears how many bytes a thread is about to go through, and may hold it back
   */
  public static boolean step(Scheduler scheduler, Disk disk, Holdings holdings, LongConsumer pace) {
    // Shards that are behind count too, or a moment's lag would make the largest file look unused.
    List<Chain> chains = holdings.shards().stream().map(ShardHolding::chain).toList();
    long room = Math.min(MAX_FILE_BYTES, disk.freeBytes() / 2);
    Set<PackFile> chosen =
        choose(filesOf(chains), room).stream()
            .map(MergePolicy.Candidate::file)
            .collect(Collectors.toSet());
    List<List<Link>> merges =
        chains.stream().flatMap(chain -> linksIn(chain, chosen).stream()).toList();
    if (merges.isEmpty()) {
      return false;
    }
    DictionarySpec spec = holdings.spec();
    int threads = PackWriter.threads(scheduler);
    LongConsumer beforeWork = chosen.size() < OVERDUE_FILES ? pace : _ -> {};
    try (PackWriter pack = new PackWriter(scheduler, disk, spec)) {
      scheduler.parallel(
          merges.size(),
          threads,
          i -> {
            beforeWork.accept(merges.get(i).stream().mapToLong(Link::liveBytes).sum());
            SlabMerger.merge(pack, merges.get(i));
          });
      holdings.addMerged(pack.seal(file -> pack.checkMerged(file, beforeWork)).orElseThrow());
    }
    return true;
  }

  /** A file with a damaged slab goes first: a restart would forget the damage, and might use it. */
  private static List<MergePolicy.Candidate<PackFile>> choose(
      List<MergePolicy.Candidate<PackFile>> files, long room) {
    return files.stream()
        .filter(file -> file.liveBytes() <= room)
        .filter(file -> file.file().hasDamagedSlab())
        .findFirst()
        .map(List::of)
        .orElseGet(() -> MergePolicy.choose(files, room));
  }

  private static List<MergePolicy.Candidate<PackFile>> filesOf(List<Chain> chains) {
    Map<PackFile, Usage> usages = new LinkedHashMap<>();
    for (Chain chain : chains) {
      for (Link link : chain.links()) {
        usages.merge(
            link.slab().file(), new Usage(link.liveBytes(), link.last().version()), Usage::plus);
      }
    }
    return usages.entrySet().stream()
        .sorted(Comparator.comparingLong(entry -> entry.getValue().lastVersion()))
        .map(
            entry ->
                new MergePolicy.Candidate<>(
                    entry.getKey(), entry.getKey().size(), entry.getValue().liveBytes()))
        .toList();
  }

  private record Usage(long liveBytes, long lastVersion) {
    Usage plus(Usage other) {
      return new Usage(liveBytes + other.liveBytes, Math.max(lastVersion, other.lastVersion));
    }
  }

  /** The chain's unbroken stretches of links in these files, each small enough for one slab. */
  private static List<List<Link>> linksIn(Chain chain, Set<PackFile> files) {
    List<List<Link>> stretches = new ArrayList<>();
    long count = Long.MAX_VALUE;
    for (Link link : chain.links()) {
      if (!files.contains(link.slab().file())) {
        count = Long.MAX_VALUE;
        continue;
      }
      if (count > SlabWriter.MAX_COUNT - link.count()) {
        stretches.add(new ArrayList<>());
        count = 0;
      }
      stretches.getLast().add(link);
      count += link.count();
    }
    return stretches;
  }
}
