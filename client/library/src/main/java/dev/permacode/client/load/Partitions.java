package dev.permacode.client.load;

import static dev.permacode.core.strings.Slots.WORDS;

import dev.permacode.core.env.Scheduler;
import java.util.Arrays;
import java.util.List;

/**
 * A full wave's blocks in the order of their partitions. That gives each slot a <em>position</em>,
 * from 1 on. Position 0 is for nulls.
 */
final class Partitions {
  private static final int COUNT_BITS = 8;

  /** So many blocks are fetched at once. */
  private static final int FETCHED_BLOCKS = 32;

  final byte[][] longKeys;

  private final Geometry geometry;
  private final Lane[] lanes;
  private final int[] firstPositions;
  private final int[] firstBlocks;

  /** Each block's first slot, lane, and count of slots. */
  private final long[] blocks;

  Partitions(Scheduler scheduler, Geometry geometry, List<Lane> filled) {
    this.geometry = geometry;
    this.lanes = filled.toArray(Lane[]::new);
    this.longKeys = Lane.longKeysOf(filled);
    int partitions = geometry.partitions();
    firstPositions = new int[partitions + 1];
    firstBlocks = new int[partitions + 1];

    int[][] nextBlocks = new int[lanes.length][partitions];
    firstPositions[0] = 1;
    for (int partition = 0, position = 1, block = 0; partition < partitions; partition++) {
      for (int lane = 0; lane < lanes.length; lane++) {

        nextBlocks[lane][partition] = block;
        position += lanes[lane].slotsIn(partition);
        block += lanes[lane].blocksIn(partition);
      }
      firstPositions[partition + 1] = position;
      firstBlocks[partition + 1] = block;
    }
    blocks = new long[firstBlocks[partitions]];

    scheduler.parallel(
        lanes.length,
        Wave.threadsFor(scheduler, blocks.length),
        lane -> place(lane, nextBlocks[lane]));
  }

  private void place(int lane, int[] nextBlocks) {
    int[] slotsLeft = new int[nextBlocks.length];
    Arrays.setAll(slotsLeft, lanes[lane]::slotsIn);
    int[] ofBlocks = lanes[lane].partitionsOfBlocks();
    int bits = geometry.blockBits();
    for (int block = 0; block < ofBlocks.length; block++) {
      int partition = ofBlocks[block];
      if (partition >= 0) {
        int count = Math.min(1 << bits, slotsLeft[partition]);
        slotsLeft[partition] -= count;
        blocks[nextBlocks[partition]++] =
            (long) block << (32 + bits) | (long) lane << COUNT_BITS | count;
      }
    }
  }

  /** The blocks that a range of positions lies in, cut to it. */
  long[] blocksBetween(int from, int to) {
    int found = Arrays.binarySearch(firstPositions, from);
    int partition = found >= 0 ? found : -found - 2;
    int first = firstBlocks[partition];
    int start = firstPositions[partition];
    while (from < to && start + slotsIn(blocks[first]) <= from) {
      start += slotsIn(blocks[first++]);
    }
    int limit = first;
    int end = start;
    while (end < to) {
      end += slotsIn(blocks[limit++]);
    }
    long[] between = Arrays.copyOfRange(blocks, first, limit);
    if (limit > first) {
      between[0] += ((long) (from - start) << 32) - (from - start);
      between[between.length - 1] -= end - to;
    }
    return between;
  }

  static int laneOf(long block) {
    return (int) block >>> COUNT_BITS;
  }

  static int firstSlotOf(long block) {
    return (int) (block >>> 32);
  }

  static int slotsIn(long block) {
    return (int) block & ((1 << COUNT_BITS) - 1);
  }

  int firstPosition(int partition) {
    return firstPositions[partition];
  }

  int firstBlock(int partition) {
    return firstBlocks[partition];
  }

  /** Copies a range of blocks end to end, and returns how many slots they have. */
  int copy(int from, int to, long[] into) {
    int end = 0;
    for (int first = from; first < to; first += FETCHED_BLOCKS) {
      int stop = Math.min(to, first + FETCHED_BLOCKS);
      into[end] = fetch(first, stop);
      for (int i = first; i < stop; i++) {
        long block = blocks[i];
        System.arraycopy(pageOf(block), startOf(block), into, end, wordsIn(block));
        end += wordsIn(block);
      }
    }
    return end / WORDS;
  }

  /**
   * Java has no prefetch, but the misses of a tight loop of loads overlap. The processor fetches
   * the rest of each block by itself. The sum means nothing.
   */
  private long fetch(int from, int to) {
    long sum = 0;
    for (int i = from; i < to; i++) {
      sum += pageOf(blocks[i])[startOf(blocks[i])];
    }
    return sum;
  }

  private long[] pageOf(long block) {
    return lanes[laneOf(block)].pageOf(firstSlotOf(block));
  }

  private int startOf(long block) {
    return lanes[0].startOf(firstSlotOf(block));
  }

  private static int wordsIn(long block) {
    return WORDS * slotsIn(block);
  }
}
