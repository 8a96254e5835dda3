package dev.permacode.storage;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Disk;
import dev.permacode.core.protocol.Progress;
import dev.permacode.core.protocol.Reply;
import dev.permacode.records.Frame;
import dev.permacode.records.PackDirectory;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Files that stand in the way of their own replacement, on a disk that can't hold both. They may go
 * first, but only once other nodes have proved their shards (R8).
 */
public final class Ballast {
  private final PackHoldings holdings;
  private final Progress progress;

  Ballast(PackHoldings holdings, Progress progress) {
    this.holdings = holdings;
    this.progress = progress;
  }

  /**
   * Lets go of the files of which nothing can be used.
   *
   * @param areElsewhere whether enough other nodes have these shards, through the head
   */
  public void dropRuined(long lastAttemptFound, Predicate<Set<Integer>> areElsewhere) {
    for (PackFile file : holdings.files()) {
      List<Slab> slabs = holdings.slabsInUse(file).toList();
      if (!slabs.isEmpty()
          && slabs.stream().allMatch(slab -> slab.isDamaged() && isSettled(slab))
          && isRuined(file.name())
          && areElsewhere.test(shardsOf(slabs))) {
        holdings.shards().forEach(shard -> shard.forget(file));
      }
    }
    Set<Integer> placed =
        holdings.shards().stream().map(ShardHolding::shard).collect(Collectors.toSet());
    List<String> ruined = holdings.unreadable().stream().filter(this::isRuined).toList();
    if (!ruined.isEmpty()
        && progress.isClosedThrough(lastAttemptFound)
        && areElsewhere.test(new TreeSet<>(placed))) {
      holdings.dropUnreadable(ruined, placed);
    }
  }

  /**
   * Lets go of a file that is partly unused and too large to rewrite, so that a repair fetches the
   * rest. It is out of use before the others are asked, so no two holders count on each other.
   *
   * @param seemElsewhere a quick look, so that few files are taken out of use in vain
   */
  public void dropWasteful(
      Predicate<Set<Integer>> seemElsewhere, Predicate<Set<Integer>> areElsewhere) {
    Compaction.tooLargeToShrink(holdings, holdings.disk().freeBytes())
        .ifPresent(wasteful -> drop(wasteful, seemElsewhere, areElsewhere));
  }

  private void drop(
      MergePolicy.Candidate<PackFile> wasteful,
      Predicate<Set<Integer>> seemElsewhere,
      Predicate<Set<Integer>> areElsewhere) {
    boolean wasTooLarge = !Compaction.canShrink(wasteful, holdings.disk().freeBytes());
    List<Slab> slabs = holdings.slabsInUse(wasteful.file()).toList();
    if (slabs.isEmpty()
        || !slabs.stream().allMatch(slab -> !slab.isDamaged() && isSettled(slab))
        || !seemElsewhere.test(shardsOf(slabs))) {
      return;
    }
    slabs.forEach(slab -> slab.markDamaged("makes way"));
    try {
      // The others may have read for minutes, and room may have been made meanwhile.
      if (areElsewhere.test(shardsOf(slabs))
          && !(wasTooLarge && Compaction.canShrink(wasteful, holdings.disk().freeBytes()))) {
        holdings.shards().forEach(shard -> shard.forget(wasteful.file()));
      }
    } finally {
      slabs.forEach(Slab::recover);
    }
  }

  /** What is in use of the file that {@link #dropWasteful} would take. */
  public Optional<Reply.Stranded> stranded() {
    return Compaction.tooLargeToShrink(holdings, holdings.disk().freeBytes())
        .map(wasteful -> shardsOf(holdings.slabsInUse(wasteful.file()).toList()))
        .map(
            shards ->
                new Reply.Stranded(
                    holdings.spec().id(),
                    shards.stream().mapToInt(Integer::intValue).toArray(),
                    shards.stream()
                        .flatMap(shard -> holdings.find(shard).stream())
                        .mapToLong(Ballast::bytesOf)
                        .max()
                        .orElse(0)));
  }

  private static long bytesOf(ShardHolding shard) {
    return shard.chain().links().stream().mapToLong(Link::liveBytes).sum();
  }

  /** Whether it is gone, or its directory reads and is wrong. An error from the disk may pass. */
  private boolean isRuined(String name) {
    Disk disk = holdings.disk();
    if (disk.size(name).isEmpty()) {
      return true;
    }
    try (WatchedFile file = new WatchedFile(disk.openUncached(name))) {
      try {
        Frame.read(PackDirectory.class, file, name);
        return false;
      } catch (PermacodeException e) {
        return e.kind() == PermacodeException.Kind.DAMAGED && !file.hasFailed;
      }
    } catch (PermacodeException mayPass) {
      return false;
    }
  }

  private static final class WatchedFile implements FinishedFile {
    private final Disk.File file;
    boolean hasFailed;

    WatchedFile(Disk.File file) {
      this.file = file;
    }

    @Override
    public long size() {
      return file.size();
    }

    @Override
    public void read(long position, byte[] into, int offset, int length) {
      hasFailed = true;
      file.read(position, into, offset, length);
      hasFailed = false;
    }

    @Override
    public void close() {
      file.close();
    }
  }

  private boolean isSettled(Slab slab) {
    return switch (slab.header().origin()) {
      case SlabHeader.Staged staged -> progress.isClosed(staged.id().attempt());
      case SlabHeader.Merged merged -> merged.last().version() <= progress.head().version();
    };
  }

  private static Set<Integer> shardsOf(Collection<Slab> slabs) {
    return slabs.stream()
        .map(slab -> slab.header().shard())
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
