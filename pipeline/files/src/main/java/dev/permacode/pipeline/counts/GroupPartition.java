package dev.permacode.pipeline.counts;

import dev.permacode.formats.bitmap.Bitmap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * The codes of some of the groups, in pieces that may be on disk. A piece has for each of its
 * groups a header, which is the group's number and its count of codes, and then the codes.
 */
final class GroupPartition {

  private final long batchBytes;
  private final List<List<Supplier<long[]>>> batches = new ArrayList<>();
  private long bytesInLastBatch;

  /** One core sorts {@code batchBytes} at a time. */
  GroupPartition(long batchBytes) {
    this.batchBytes = batchBytes;
  }

  static long header(int group, int count) {
    return (long) group << Integer.SIZE | count;
  }

  synchronized void add(Supplier<long[]> piece, int bytes) {
    if (batches.isEmpty() || bytesInLastBatch >= batchBytes) {
      batches.add(new ArrayList<>());
      bytesInLastBatch = 0;
    }
    batches.getLast().add(piece);
    bytesInLastBatch += bytes;
  }

  int batches() {
    return batches.size();
  }

  /** Each group's bitmap, by its number. It works on up to {@code cores} batches at once. */
  Map<Integer, Bitmap> build(int cores) {
    Map<Integer, Bitmap> built = new HashMap<>();
    while (!batches.isEmpty()) {
      List<List<Supplier<long[]>>> wave = batches.subList(0, Math.min(cores, batches.size()));
      Map<Integer, List<Bitmap>> parts = new HashMap<>();
      for (Map<Integer, Bitmap> batch : wave.parallelStream().map(GroupPartition::sort).toList()) {
        batch.forEach(
            (group, part) -> parts.computeIfAbsent(group, _ -> new ArrayList<>()).add(part));
      }
      wave.clear();
      parts.forEach(
          (group, list) -> {
            if (built.containsKey(group)) {
              list.add(built.get(group));
            }
            built.put(group, Bitmap.union(list));
          });
    }
    return built;
  }

  private static Map<Integer, Bitmap> sort(List<Supplier<long[]>> batch) {
    List<long[]> pieces = batch.stream().map(Supplier::get).toList();
    int[] left = countCodes(pieces);
    long[][] codes = new long[left.length][];
    Arrays.setAll(codes, place -> new long[left[place]]);
    for (long[] piece : pieces) {
      for (int at = 0; at < piece.length; at += 1 + (int) piece[at]) {
        int place = placeOf(piece[at]);
        left[place] -= (int) piece[at];
        System.arraycopy(piece, at + 1, codes[place], left[place], (int) piece[at]);
      }
    }
    int partition = Dealer.partitionOf((int) (pieces.getFirst()[0] >>> Integer.SIZE));
    Map<Integer, Bitmap> bitmaps = new HashMap<>();
    for (int place = 0; place < codes.length; place++) {
      if (codes[place].length > 0) {
        bitmaps.put(place * Dealer.PARTITIONS + partition, Bitmap.of(codes[place]));
      }
    }
    return bitmaps;
  }

  private static int[] countCodes(List<long[]> pieces) {
    int[] counts = new int[1];
    for (long[] piece : pieces) {
      for (int at = 0; at < piece.length; at += 1 + (int) piece[at]) {
        int place = placeOf(piece[at]);
        counts = place < counts.length ? counts : Arrays.copyOf(counts, 2 * place);
        counts[place] += (int) piece[at];
      }
    }
    return counts;
  }

  /** A header's group, counted among those of its partition. */
  private static int placeOf(long header) {
    return (int) (header >>> Integer.SIZE) / Dealer.PARTITIONS;
  }
}
