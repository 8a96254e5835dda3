package dev.permacode.client.load;

import static dev.permacode.core.strings.Slots.WORDS;

import dev.permacode.core.env.Scheduler;
import java.util.List;

/**
 * A full wave's blocks in the order of their partitions. That gives each slot a <em>position</em>,
 * from 1 on. Position 0 is for nulls.
 */
final class Partitions {
  private static final int COUNT_BITS = 8;

  /** So many blocks are fetched at once. */
  private static final int FETCHED_BLOCKS = 32;

  private static final int WORDS_PER_LINE = 8;

  final byte[][] longKeys;

  private final Geometry geometry;
  private final Lane[] lanes;
  private final int[] firstPositions;
  private final int[] firstBlocks;

  /** Each block's first slot, lane, and count of slots. */
  private final long[] blocks;

  private final int[][] positionsOfBlocks;

  Partitions(Scheduler scheduler, Geometry geometry, List<Lane> filled) {
    this.geometry = geometry;
    this.lanes = filled.toArray(Lane[]::new);
    this.longKeys = Lane.longKeysOf(filled);
    int partitions = geometry.partitions();
    firstPositions = new int[partitions + 1];
    firstBlocks = new int[partitions + 1];
    int[][] nextPositions = new int[lanes.length][partitions];
    int[][] nextBlocks = new int[lanes.length][partitions];
    firstPositions[0] = 1;
    for (int partition = 0, position = 1, block = 0; partition < partitions; partition++) {
      for (int lane = 0; lane < lanes.length; lane++) {
        nextPositions[lane][partition] = position;
        nextBlocks[lane][partition] = block;
        position += lanes[lane].slotsIn(partition);
        block += lanes[lane].blocksIn(partition);
      }
      firstPositions[partition + 1] = position;
      firstBlocks[partition + 1] = block;
    }
    blocks = new long[firstBlocks[partitions]];
    positionsOfBlocks = new int[lanes.length][];
    scheduler.parallel(
        lanes.length,
        Wave.threadsFor(scheduler, blocks.length),
        lane -> positionsOfBlocks[lane] = place(lane, nextPositions[lane], nextBlocks[lane]));
  }

  private int[] place(int lane, int[] nextPositions, int[] nextBlocks) {
    int[] ends = new int[nextPositions.length];
    for (int partition = 0; partition < ends.length; partition++) {
      ends[partition] = nextPositions[partition] + lanes[lane].slotsIn(partition);
    }
    int[] ofBlocks = lanes[lane].partitionsOfBlocks();
    int bits = geometry.blockBits();
    for (int block = 0; block < ofBlocks.length; block++) {
      int partition = ofBlocks[block];
      ofBlocks[block] = partition < 0 ? 0 : nextPositions[partition];
      if (partition >= 0) {
        int count = Math.min(1 << bits, ends[partition] - nextPositions[partition]);
        nextPositions[partition] += count;
        blocks[nextBlocks[partition]++] =
            (long) block << (32 + bits) | (long) lane << COUNT_BITS | count;
      }
    }
    return ofBlocks;
  }

  /** The position of the first slot of each of a lane's blocks. */
  int[] positionsOfBlocks(int lane) {
    return positionsOfBlocks[lane];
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
   * Java has no prefetch, but the misses of a tight loop of loads overlap. The sum means nothing.
   */
  private long fetch(int from, int to) {
    long sum = 0;
    for (int i = from; i < to; i++) {
      long[] page = pageOf(blocks[i]);
      int start = startOf(blocks[i]);
      int last = start + wordsIn(blocks[i]) - 1;
      sum += page[start] + page[last];
      sum += page[Math.min(last, start + 2 * WORDS_PER_LINE)];
      sum += page[Math.min(last, start + 4 * WORDS_PER_LINE)];
    }
    return sum;
  }

  private long[] pageOf(long block) {
    return lanes[(int) block >>> COUNT_BITS].pageOf((int) (block >>> 32));
  }

  private int startOf(long block) {
    return lanes[0].startOf((int) (block >>> 32));
  }

  private static int wordsIn(long block) {
    return WORDS * ((int) block & ((1 << COUNT_BITS) - 1));
  }
}
