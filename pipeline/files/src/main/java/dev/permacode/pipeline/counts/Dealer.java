package dev.permacode.pipeline.counts;

import dev.permacode.core.env.Spool;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import java.util.Arrays;
import java.util.List;

/** One thread's rows. When it holds enough, it deals them out by group to the partitions. */
final class Dealer {
  /** A group's partition is the low bits of its number. */
  static final int PARTITIONS = 256;

  private static final int ROWS = 1 << 18;

  private final List<GroupPartition> partitions;
  private final Spool spool;

  /** These two grow, since a table's small partitions each have a dealer of their own. */
  private int[] groups = new int[0];

  private long[] codes = new long[0];
  private int rows;

  /** For each group: how many rows it has here or, while dealing, where its next code goes. */
  private int[] places = new int[PARTITIONS];

  Dealer(List<GroupPartition> partitions, Spool spool) {
    this.partitions = partitions;
    this.spool = spool;
  }

  /** Takes the rows that have a code, and says how many that is. */
  int add(int[] moreGroups, long[] moreCodes) {
    if (rows + moreCodes.length > ROWS) {
      deal();
    }
    if (rows + moreCodes.length > codes.length) {
      int room = rows == 0 ? moreCodes.length : ROWS;
      groups = Arrays.copyOf(groups, room);
      codes = Arrays.copyOf(codes, room);
    }
    int held = rows;
    for (int row = 0; row < moreCodes.length; row++) {
      if (moreCodes[row] != Codes.NONE) {
        int group = moreGroups[row];
        if (group >= places.length) {
          places = Arrays.copyOf(places, 2 * Integer.highestOneBit(group));
        }
        places[group]++;
        groups[held] = group;
        codes[held++] = moreCodes[row];
      }
    }
    int taken = held - rows;
    rows = held;
    return taken;
  }

  void deal() {
    long[][] pieces = layOut();
    for (int from = 0; from < rows; from += Strings.STRIDE) {
      scatter(from, Math.min(rows, from + Strings.STRIDE), pieces);
    }
    for (int partition = 0; partition < PARTITIONS; partition++) {
      long[] piece = pieces[partition];
      if (piece.length > 0) {
        partitions.get(partition).add(spool.keep(piece), piece.length * Long.BYTES);
      }
    }
    Arrays.fill(places, 0);
    rows = 0;
  }

  private long[][] layOut() {
    int[] ends = new int[PARTITIONS];
    for (int group = 0; group < places.length; group++) {
      ends[partitionOf(group)] += places[group] == 0 ? 0 : 1 + places[group];
    }
    long[][] pieces = new long[PARTITIONS][];
    Arrays.setAll(pieces, partition -> new long[ends[partition]]);
    Arrays.fill(ends, 0);
    for (int group = 0; group < places.length; group++) {
      int count = places[group];
      if (count > 0) {
        int at = ends[partitionOf(group)];
        pieces[partitionOf(group)][at] = GroupPartition.header(group, count);
        places[group] = at + 1;
        ends[partitionOf(group)] += 1 + count;
      }
    }
    return pieces;
  }

  static int partitionOf(int group) {
    return group & (PARTITIONS - 1);
  }

  private void scatter(int from, int to, long[][] pieces) {
    for (int row = from; row < to; row++) {
      int group = groups[row];
      pieces[partitionOf(group)][places[group]++] = codes[row];
    }
  }
}
