package dev.permacode.server.replica;

import dev.permacode.core.env.Budget;
import dev.permacode.storage.StagedSegment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * The segments that this node has built for one load, kept while memory lasts. Their file is
 * written around the page cache, so the other replicas' copies would each cost a read of the disk.
 */
final class BuiltExtents implements AutoCloseable {
  private final Budget.Lease memory;
  private final Map<StagedSegment, List<byte[]>> bySegment = new HashMap<>();

  /** Keeps as many of one segment's first extents as fit. */
  final class Keeper implements Predicate<byte[]> {
    private final List<byte[]> kept = new ArrayList<>();
    private boolean full;

    @Override
    public boolean test(byte[] extent) {
      full = full || !memory.grow(extent.length);
      return !full && kept.add(extent);
    }

    void finish(StagedSegment segment) {
      synchronized (BuiltExtents.this) {
        bySegment.put(segment, kept);
      }
    }
  }

  BuiltExtents(Budget budget) {
    this.memory = budget.lease();
  }

  Keeper newKeeper() {
    return new Keeper();
  }

  synchronized Optional<byte[]> find(StagedSegment segment, int extent) {
    List<byte[]> kept = bySegment.getOrDefault(segment, List.of());
    return extent < kept.size() ? Optional.of(kept.get(extent)) : Optional.empty();
  }

  @Override
  public synchronized void close() {
    bySegment.clear();
    memory.close();
  }
}
