package dev.permacode.client.read;

import dev.permacode.client.routing.Router;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Neighbours in a sorted batch, {@code from} up to {@code to}, that belong to one shard. */
record Stretch(int shard, int from, int to) implements Router.Parcel {
  @Override
  public int count() {
    return to - from;
  }

  private static int total(List<Stretch> stretches) {
    int total = 0;
    for (Stretch stretch : stretches) {
      total += stretch.count();
    }
    return total;
  }

  /** The stretches' parts of the batch. It may be the batch itself. */
  static long[] members(List<Stretch> stretches, long[] batch) {
    if (stretches.get(0).count() == batch.length) {
      return batch;
    }
    long[] members = new long[total(stretches)];
    int filled = 0;
    for (Stretch stretch : stretches) {
      System.arraycopy(batch, stretch.from, members, filled, stretch.count());
      filled += stretch.count();
    }
    return members;
  }

  /** Counts up through the places of their members. */
  static void number(List<Stretch> stretches, int first, int[] byPlace) {
    int next = first;
    for (Stretch stretch : stretches) {
      for (int place = stretch.from; place < stretch.to; place++) {
        byPlace[place] = next++;
      }
    }
  }

  /** The places of all of the stretches' members, in order. */
  static int[] places(List<Stretch> stretches) {
    int[] places = new int[total(stretches)];
    int next = 0;
    for (Stretch stretch : stretches) {
      for (int place = stretch.from; place < stretch.to; place++) {
        places[next++] = place;
      }
    }
    return places;
  }

  /** The shard of each of those members. */
  static int[] shards(List<Stretch> stretches) {
    int[] shards = new int[total(stretches)];
    int filled = 0;
    for (Stretch stretch : stretches) {
      Arrays.fill(shards, filled, filled + stretch.count(), stretch.shard);
      filled += stretch.count();
    }
    return shards;
  }

  /** What is left of the stretches when their first members are taken away. */
  static List<Stretch> without(List<Stretch> stretches, int taken) {
    List<Stretch> left = new ArrayList<>();
    int skip = taken;
    for (Stretch stretch : stretches) {
      if (skip < stretch.count()) {
        left.add(new Stretch(stretch.shard, stretch.from + skip, stretch.to));
      }
      skip = Math.max(0, skip - stretch.count());
    }
    return left;
  }
}
