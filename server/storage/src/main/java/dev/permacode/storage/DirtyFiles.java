package dev.permacode.storage;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Finds the files that may still have a string of one list of erasures. Every slab counts, in use
 * or not. A staged one may have any string that got its code after it was checked, since a rebase
 * drops no bytes. Stray pages may have any string at all.
 *
 * <p>A purge may wait for weeks, and is asked about every second, so the verdicts are kept.
 */
final class DirtyFiles {
  final Erased erased;

  private final Map<PackFile, Optional<Grace>> verdicts = new ConcurrentHashMap<>();

  DirtyFiles(Erased erased) {
    this.erased = erased;
  }

  /** Each that is dirty among all of a dictionary's files, with its oldest erasure's grace. */
  Map<PackFile, Grace> among(List<PackFile> files, Collection<ShardHolding> shards) {
    Map<PackFile, Grace> dirty = new HashMap<>();
    if (!erased.isEmpty()) {
      verdicts.keySet().retainAll(Set.copyOf(files));
      Map<Slab, Long> ends = verdicts.keySet().containsAll(files) ? Map.of() : endsOfStaged(shards);
      files.forEach(file -> verdictOn(file, ends).ifPresent(grace -> dirty.put(file, grace)));
    }
    return dirty;
  }

  private static Map<Slab, Long> endsOfStaged(Collection<ShardHolding> shards) {
    Map<Slab, Long> ends = new HashMap<>();
    shards.stream()
        .flatMap(shard -> shard.committed().stream())
        .filter(link -> isStaged(link.slab()))
        .forEach(link -> ends.put(link.slab(), link.last().size()));
    return ends;
  }

  private static boolean isStaged(Slab slab) {
    return slab.header().origin() instanceof SlabHeader.Staged;
  }

  private Optional<Grace> verdictOn(PackFile file, Map<Slab, Long> ends) {
    Optional<Grace> verdict = verdicts.get(file);
    if (verdict == null) {
      verdict =
          file.hasStrayPages()
              ? erased.oldest()
              : file.slabs().stream()
                  .flatMap(slab -> verdictOn(slab, ends).stream())
                  .min(Comparator.comparingLong(Grace::version));
      // A staged slab may prove clean once it is known to have committed before the erased strings.
      if (verdict.isEmpty()
          || file.slabs().stream().filter(DirtyFiles::isStaged).allMatch(ends::containsKey)) {
        verdicts.put(file, verdict);
      }
    }
    return verdict;
  }

  private Optional<Grace> verdictOn(Slab slab, Map<Slab, Long> ends) {
    int shard = slab.header().shard();
    return switch (slab.header().origin()) {
      case SlabHeader.Staged staged ->
          erased.oldestLacked(
              shard, staged.checkedSize(), ends.getOrDefault(slab, Long.MAX_VALUE), 0);
      case SlabHeader.Merged merged ->
          erased.oldestLacked(shard, merged.codeBefore(), merged.last().size(), merged.erased());
    };
  }
}
