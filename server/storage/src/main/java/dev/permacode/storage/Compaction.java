package dev.permacode.storage;

import dev.permacode.core.env.Disk;
import dev.permacode.core.env.Scheduler;
import dev.permacode.storage.cache.Priority;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Merges a dictionary's pack files, checking the result before it replaces them (R8). */
public final class Compaction {
  public static final long MAX_FILE_BYTES = 32L << 30;

  /** So many small files at once mean that merging has fallen behind, which slows every lookup. */
  private static final int OVERDUE_FILES = 16;

  /** A full disk rewrites or fetches no more than this for each byte that it gains. */
  private static final int BYTES_PER_WASTED_BYTE = 100;

  private final PackHoldings holdings;
  private final Set<PackFile> inputs;
  private final List<List<Link>> merges;
  private final boolean isOverdue;
  private final int leastCopiedBlock;

  private Compaction(
      PackHoldings holdings,
      Set<PackFile> inputs,
      List<Chain> chains,
      boolean isOverdue,
      int leastCopiedBlock) {
    this.leastCopiedBlock = leastCopiedBlock;
    this.isOverdue = isOverdue;
    this.holdings = holdings;
    this.inputs = inputs;
    this.merges = chains.stream().flatMap(chain -> linksIn(chain, inputs).stream()).toList();
  }

  /** See {@link Holdings#claimMerge}. */
  static Optional<Compaction> claim(
      Disk disk,
      PackHoldings holdings,
      MergePolicy policy,
      long maxBytes,
      boolean needsRoom,
      boolean needsHeap) {
    long free = disk.freeBytes();
    synchronized (holdings.merging) {
      // Shards that are behind count too, or a moment's lag would make the largest file look
      // unused.
      List<Chain> chains = holdings.shards().stream().map(ShardHolding::chain).toList();
      List<MergePolicy.Candidate<PackFile>> files =
          filesOf(chains).reversed().stream()
              .takeWhile(file -> !holdings.merging.contains(file.file()))
              .toList()
              .reversed();
      List<MergePolicy.Candidate<PackFile>> chosen =
          choose(policy, chains, files, Math.min(maxBytes, free / 2));
      if (chosen.isEmpty() && (needsRoom || free < holdings.bytes())) {
        Predicate<MergePolicy.Candidate<PackFile>> wasteful =
            needsRoom ? wastefulWhenFull(holdings) : MergePolicy::isWasteful;
        chosen =
            MergePolicy.toShrink(
                files.stream().filter(wasteful).toList(), Math.min(maxBytes, roomToShrink(free)));
      }
      if (chosen.isEmpty() && !holdings.erased().isEmpty()) {
        chosen =
            toErase(
                holdings,
                files,
                Math.min(
                    roomToShrink(free), maxBytes < MAX_FILE_BYTES ? maxBytes : Long.MAX_VALUE));
      }
      if (chosen.isEmpty() && needsHeap) {
        chosen = policy.toThin(files, Math.min(maxBytes, free / 2));
      }
      if (chosen.isEmpty()) {
        return Optional.empty();
      }
      Set<PackFile> inputs =
          chosen.stream().map(MergePolicy.Candidate::file).collect(Collectors.toSet());
      holdings.merging.addAll(inputs);
      long small = chosen.stream().filter(file -> !policy.isFull(file)).count();
      return Optional.of(
          new Compaction(
              holdings, inputs, chains, small >= OVERDUE_FILES, policy.leastCopiedBlock()));
    }
  }

  /** See {@link Holdings#strandedSlabs}. */
  static int strandedSlabs(PackHoldings holdings, MergePolicy policy) {
    List<Chain> chains = holdings.shards().stream().map(ShardHolding::chain).toList();
    return policy.stranded(filesOf(chains)).stream()
        .filter(file -> file.bytes() < PackFiles.SMALL_BYTES)
        .mapToInt(file -> file.file().slabCount())
        .sum();
  }

  /** The oldest that is due, so that newer ones can be merged beside it. */
  private static List<MergePolicy.Candidate<PackFile>> toErase(
      PackHoldings holdings, List<MergePolicy.Candidate<PackFile>> files, long room) {
    Set<PackFile> due = holdings.purges.dueFiles();
    return files.stream()
        .filter(file -> due.contains(file.file()) && file.liveBytes() <= room)
        .limit(1)
        .toList();
  }

  /** Goes by the shards that have left, since even a new file has some bytes that are not live. */
  private static Predicate<MergePolicy.Candidate<PackFile>> wastefulWhenFull(
      PackHoldings holdings) {
    List<Integer> kept = holdings.departed();
    return file -> {
      long released =
          file.file().slabs().stream()
              .map(Slab::header)
              .filter(slab -> holdings.find(slab.shard()).isEmpty() && !kept.contains(slab.shard()))
              .mapToLong(SlabHeader::length)
              .sum();
      return MergePolicy.isWasteful(file) || released * BYTES_PER_WASTED_BYTE > file.bytes();
    };
  }

  private static long roomToShrink(long freeBytes) {
    return freeBytes - freeBytes / 8;
  }

  /** The smallest of the wasteful files, if no merge is running and none can shrink it. */
  static Optional<MergePolicy.Candidate<PackFile>> tooLargeToShrink(
      PackHoldings holdings, long freeBytes) {
    synchronized (holdings.merging) {
      Map<PackFile, Long> liveBytes = new LinkedHashMap<>();
      Set<PackFile> beyondAGap = new HashSet<>();
      for (ShardHolding shard : holdings.shards()) {
        Set<Slab> counted = new HashSet<>();
        for (Link link : shard.chain().links()) {
          counted.add(link.slab());
          liveBytes.merge(link.slab().file(), link.liveBytes(), Long::sum);
        }
        // A merge goes by the chains, and so can't shrink what lies past a missing version.
        for (Slab slab : shard.isBehind() ? shard.slabs().toList() : List.<Slab>of()) {
          if (counted.add(slab)) {
            liveBytes.merge(slab.file(), slab.header().pages() * SlabPages.STORED_BYTES, Long::sum);
            beyondAGap.add(slab.file());
          }
        }
      }
      return liveBytes.entrySet().stream()
          .map(it -> new MergePolicy.Candidate<>(it.getKey(), it.getKey().size(), it.getValue()))
          .filter(wastefulWhenFull(holdings).and(MergePolicy::hasRoomToGive))
          .min(Comparator.comparingLong(MergePolicy.Candidate::liveBytes))
          .filter(file -> holdings.merging.isEmpty())
          .filter(
              file ->
                  (beyondAGap.contains(file.file()) && freeBytes < holdings.bytes())
                      || !canShrink(file, freeBytes));
    }
  }

  static boolean canShrink(MergePolicy.Candidate<?> file, long freeBytes) {
    return file.liveBytes() <= roomToShrink(freeBytes);
  }

  public long bytes() {
    return merges.stream().mapToLong(Compaction::bytesOf).sum();
  }

  private static long bytesOf(List<Link> links) {
    return links.stream().mapToLong(Link::liveBytes).sum();
  }

  /** {@code pace} hears how many bytes a thread is about to go through, and may hold it back. */
  public void run(Scheduler scheduler, LongConsumer pace) {
    LongConsumer beforeWork = isOverdue ? _ -> {} : pace;
    Map<Slab, CopyCheck> copies = new ConcurrentHashMap<>();
    try (PackWriter pack = holdings.newWriter(Priority.UPKEEP)) {
      scheduler.parallel(
          merges.size(),
          PackWriter.threads(scheduler),
          i -> {
            beforeWork.accept(bytesOf(merges.get(i)));
            SlabMerger.Merged merged =
                SlabMerger.merge(pack, merges.get(i), holdings.erased(), leastCopiedBlock);
            copies.put(merged.slab(), merged.check());
          });
      holdings.addMerged(
          pack.seal(file -> pack.checkMerged(file, copies, beforeWork)).orElseThrow());
    } finally {
      synchronized (holdings.merging) {
        holdings.merging.removeAll(inputs);
      }
    }
  }

  /**
   * A file with a damaged slab goes first: a restart would forget the damage, and might use it. So
   * does a full one whose rebase every start would work out again.
   */
  private static List<MergePolicy.Candidate<PackFile>> choose(
      MergePolicy policy,
      List<Chain> chains,
      List<MergePolicy.Candidate<PackFile>> files,
      long room) {
    Set<PackFile> rebased =
        files.stream().anyMatch(policy::isFull) ? withRebases(chains) : Set.of();
    return files.stream()
        .filter(file -> file.liveBytes() <= room)
        .filter(
            file ->
                file.file().hasDamagedSlab()
                    || (policy.isFull(file) && rebased.contains(file.file())))
        .findFirst()
        .map(List::of)
        .orElseGet(() -> policy.choose(files, room));
  }

  private static Set<PackFile> withRebases(List<Chain> chains) {
    Set<PackFile> files = new HashSet<>();
    for (Chain chain : chains) {
      long size = 0;
      for (Link link : chain.links()) {
        if (link.slab().header().origin() instanceof SlabHeader.Staged staged
            && staged.checkedSize() < size) {
          files.add(link.slab().file());
        }
        size = link.last().size();
      }
    }
    return files;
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
