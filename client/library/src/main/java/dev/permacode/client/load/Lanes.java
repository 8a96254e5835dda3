package dev.permacode.client.load;

import dev.permacode.core.strings.Shapes;
import dev.permacode.core.strings.Strings;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The wave that is filling. No more streams add to it at once than it may have lanes. */
final class Lanes {
  /** With more, a partition outgrows the cache, and fresh memory costs more than the repeats. */
  private static final long MOST_SLOT_BYTES = 3200L << 20;

  private final Geometry geometry;
  private final int most;
  private final long waveBytes;
  private final List<Lane> all = new ArrayList<>();
  private final List<Lane> idle = new ArrayList<>();
  private final AtomicLong bytes = new AtomicLong();
  private final AtomicLong slotBytes = new AtomicLong();
  private final AtomicLong rows = new AtomicLong();

  Lanes(Geometry geometry, int most, long waveBytes) {
    this.geometry = geometry;
    this.most = most;
    this.waveBytes = waveBytes;
  }

  long bytes() {
    return bytes.get();
  }

  boolean isFull() {
    return bytes() >= waveBytes || slotBytes.get() >= MOST_SLOT_BYTES;
  }

  /** Of all waves so far. */
  long rows() {
    return rows.get();
  }

  /**
   * Adds rows from {@code from} on to a stream's chunks until the wave is full, and says how far.
   */
  int add(Strings batch, int from, Shapes shapes, Deque<Chunk> chunks) {
    if (isFull()) {
      return from;
    }
    Chunk last = chunks.peekLast();
    Lane lane = borrow(shapes, last);
    if (last == null || lane.rows.count() == 0 || !lane.rows.endsWith(last)) {
      last = lane.rows.newChunk();
      chunks.add(last);
    }
    int row = from;
    long slotsBefore = lane.bytes() - lane.longKeyBytes();
    do {
      long before = lane.rows.count() == 0 ? 0 : lane.bytes();
      row = lane.add(batch, row);
      bytes.addAndGet(lane.bytes() - before);
    } while (row < batch.count() && !isFull());
    slotBytes.addAndGet(lane.bytes() - lane.longKeyBytes() - slotsBefore);
    last.grow(row - from);
    rows.addAndGet(row - from);
    // Not after a failure, which may have left it half changed.
    giveBack(lane);
    return row;
  }

  /**
   * A stream keeps to its lane, which is in its core's cache, and takes another's only if it must.
   */
  private synchronized Lane borrow(Shapes shapes, @Nullable Chunk last) {
    int free = -1;
    for (int i = 0; i < idle.size(); i++) {
      if (last != null && idle.get(i).rows.endsWith(last)) {
        return idle.remove(i);
      }
      free = idle.get(i).rows.lastChunk().endsStream() ? i : free;
    }
    if (free < 0 && all.size() < most) {
      Lane added = new Lane(geometry, shapes, all.size(), most);
      all.add(added);
      return added;
    }
    return idle.remove(Math.max(0, free));
  }

  private synchronized void giveBack(Lane lane) {
    idle.add(lane);
  }

  synchronized boolean touches(int shard) {
    int perShard = geometry.partitions() / geometry.shards();
    for (Lane lane : all) {
      for (int partition = shard * perShard; partition < (shard + 1) * perShard; partition++) {
        if (lane.slotsIn(partition) > 0) {
          return true;
        }
      }
    }
    return false;
  }

  /** Starts the next wave. No stream may be adding. */
  synchronized List<Lane> take() {
    List<Lane> taken = List.copyOf(all);
    all.clear();
    idle.clear();
    bytes.set(0);
    slotBytes.set(0);
    return taken;
  }
}
