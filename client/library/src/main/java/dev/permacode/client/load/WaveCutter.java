package dev.permacode.client.load;

import dev.permacode.client.routing.Router;
import dev.permacode.core.env.Permits;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.strings.Deduplicator;
import dev.permacode.core.strings.KeyedHash;
import dev.permacode.core.strings.Keys;
import dev.permacode.core.strings.PackedBlock;
import dev.permacode.core.strings.Packer;
import dev.permacode.core.strings.Shapes;
import dev.permacode.core.strings.Strings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Turns a wave's chunks into pieces: a few partitions at a time, so that sorting stays in cache.
 */
final class WaveCutter {
  private static final long GROUP_BYTES = 512 << 10;

  /** Besides its bytes, a key takes a place and an offset. */
  static final int BYTES_PER_SLOT = 8;

  /** Neighbouring partitions of one shard. */
  record Group(int shard, int from, int to, int count, long bytes) implements Router.Parcel {}

  private static final class Scratch {
    final Strings keys = new Strings();
    final Deduplicator deduplicator = new Deduplicator();
    int[] places = new int[0];

    /** So many chunks' slots hold an index into the first {@code rankedKeys} keys. */
    int rankedChunks;

    int rankedKeys;
  }

  private final KeyedHash hash;
  private final Shapes shapes;
  private final List<Chunk.Contents> chunks;
  private final int[] nextNumbers;
  private final boolean markLast;
  private final int[] groupsLeft;
  private final List<Group> groups = new ArrayList<>();
  private final long usualGroupBytes;
  private final Permits cores;
  private final Queue<Scratch> scratches = new ConcurrentLinkedQueue<>();
  private final AtomicInteger distinct = new AtomicInteger();

  /**
   * Plans the groups.
   *
   * @param nextNumbers for each shard, the number of the run's next piece
   * @param markLast whether every shard needs a piece that says it is the run's last (R5)
   */
  WaveCutter(
      Scheduler scheduler,
      KeyedHash hash,
      Shapes shapes,
      List<Chunk.Contents> chunks,
      int partitions,
      int[] nextNumbers,
      boolean markLast) {
    this.hash = hash;
    this.shapes = shapes;
    this.chunks = chunks;
    this.nextNumbers = nextNumbers;
    this.markLast = markLast;
    this.groupsLeft = new int[nextNumbers.length];
    this.cores = new Permits(scheduler, scheduler.parallelism());
    int[] counts = new int[partitions];
    long slots = 0;
    long bytes = 0;
    for (Chunk.Contents chunk : chunks) {
      int[] starts = chunk.partitionStarts();
      for (int partition = 0; partition < partitions; partition++) {
        counts[partition] += starts[partition + 1] - starts[partition];
      }
      slots += chunk.keys().count();
      bytes += chunk.keys().totalBytes();
    }
    this.usualGroupBytes = Math.max(GROUP_BYTES, bytes / partitions);
    plan(counts, BYTES_PER_SLOT + bytes / Math.max(1, slots));
  }

  private void plan(int[] counts, long bytesPerSlot) {
    int perShard = counts.length / nextNumbers.length;
    for (int from = 0, to = 0; from < counts.length; from = to) {
      int shard = from / perShard;
      int count = counts[to++];
      while (to / perShard == shard && (count + counts[to]) * bytesPerSlot <= GROUP_BYTES) {
        count += counts[to++];
      }
      if (count > 0 || markLast) {
        groups.add(new Group(shard, from, to, count, count * bytesPerSlot));
        groupsLeft[shard]++;
      }
    }
  }

  List<Group> groups() {
    return groups;
  }

  int distinct() {
    return distinct.get();
  }

  /** Makes the groups' pieces, and leaves in each chunk the position of each of their slots. */
  List<Piece> cut(List<Group> frame) {
    return cores.call(
        () -> {
          Scratch polled = scratches.poll();
          Scratch scratch = polled != null ? polled : new Scratch();
          List<Piece> pieces = new ArrayList<>();
          frame.forEach(group -> cut(group, scratch, pieces));
          scratches.add(scratch);
          return pieces;
        });
  }

  private void cut(Group group, Scratch scratch, List<Piece> pieces) {
    gather(group, scratch);
    Keys keys = new Keys(shapes, scratch.keys);
    int count = deduplicate(scratch);
    int position = distinct.getAndAdd(count);
    scatterRanks(group, scratch, chunks.size(), position);
    int[] order = scratch.deduplicator.distinct();
    int from = 0;
    do {
      Packer packer = new Packer(keys, order, from, count, PackedBlock.TARGET_BYTES);
      int to = packer.end();
      int places = 0;
      for (int i = from; i < to; i++) {
        places += scratch.places[order[i]];
      }
      pieces.add(
          number(group.shard(), to == count, position + from, to - from, places, packer.block()));
      from = to;
    } while (from < count);
  }

  private int deduplicate(Scratch scratch) {
    Keys keys = new Keys(shapes, scratch.keys);
    return scratch.deduplicator.run(scratch.keys, scratch.places, (a, b) -> compare(keys, a, b));
  }

  /** Segment order, for the few keys that have the same place. */
  private int compare(Keys keys, int first, int second) {
    Strings pair = new Strings(2, 0);
    keys.unpack(first, pair);
    keys.unpack(second, pair);
    return KeyedHash.compare(hash.of(pair, 0), pair, 0, hash.of(pair, 1), pair, 1);
  }

  private synchronized Piece number(
      int shard, boolean endsGroup, int position, int count, int places, byte[] packed) {
    groupsLeft[shard] -= endsGroup ? 1 : 0;
    return new Piece(
        shard,
        nextNumbers[shard]++,
        markLast && groupsLeft[shard] == 0,
        position,
        count,
        places,
        packed);
  }

  /** Every chunk has its own copy of a hot key, so one group may be most of the wave (R12). */
  private void gather(Group group, Scratch scratch) {
    scratch.keys.clear();
    scratch.rankedChunks = 0;
    scratch.rankedKeys = 0;
    if (scratch.places.length < group.count()) {
      scratch.places = new int[group.count() + group.count() / 8];
    }
    long mostBytes = 2 * usualGroupBytes;
    for (int i = 0; i < chunks.size(); i++) {
      if (scratch.keys.totalBytes() > mostBytes) {
        dropRepeats(group, scratch, i);
        mostBytes = 2 * Math.max(usualGroupBytes, scratch.keys.totalBytes());
      }
      Chunk.Contents chunk = chunks.get(i);
      int from = chunk.partitionStarts()[group.from()];
      int to = chunk.partitionStarts()[group.to()];
      System.arraycopy(chunk.places(), from, scratch.places, scratch.keys.count(), to - from);
      scratch.keys.addAll(chunk.keys(), from, to);
    }
  }

  private void dropRepeats(Group group, Scratch scratch, int gatheredChunks) {
    int count = deduplicate(scratch);
    scatterRanks(group, scratch, gatheredChunks, 0);
    int[] order = scratch.deduplicator.distinct();
    int[] places = Arrays.copyOf(order, count);
    Chunk.follow(places, 0, count, scratch.places);
    System.arraycopy(places, 0, scratch.places, 0, count);
    Strings kept = new Strings();
    kept.addChosen(scratch.keys, order, 0, count);
    scratch.keys.clear();
    scratch.keys.addAll(kept, 0, count);
    scratch.rankedChunks = gatheredChunks;
    scratch.rankedKeys = count;
  }

  /** Leaves in each gathered slot its key's rank, counted from {@code first}. */
  private void scatterRanks(Group group, Scratch scratch, int gatheredChunks, int first) {
    int[] ranks = scratch.deduplicator.ranks();
    int next = scratch.rankedKeys;
    for (int i = 0; i < gatheredChunks; i++) {
      Chunk.Contents chunk = chunks.get(i);
      boolean ranked = i < scratch.rankedChunks;
      int[] slots = chunk.places();
      int to = chunk.partitionStarts()[group.to()];
      for (int slot = chunk.partitionStarts()[group.from()]; slot < to; slot++) {
        slots[slot] = first + ranks[ranked ? slots[slot] : next++];
      }
    }
  }
}
