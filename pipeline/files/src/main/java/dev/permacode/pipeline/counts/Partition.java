package dev.permacode.pipeline.counts;

import dev.permacode.formats.bitmap.Bitmap;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * The codes of some of the groups, in pieces that may be on disk. A piece has for each of its
 * groups a header, which is the group's number and its count of codes, and then the codes.
 */
final class Partition {
  private record Slice(long[] piece, int start, int count) {}

  private final long batchBytes;
  private final List<List<Supplier<long[]>>> batches = new ArrayList<>();
  private long bytesInLastBatch;

  /** One core sorts {@code batchBytes} at a time. */
  Partition(long batchBytes) {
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
      for (Map<Integer, Bitmap> batch : wave.parallelStream().map(Partition::sort).toList()) {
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
    Map<Integer, List<Slice>> slices = new HashMap<>();
    batch.forEach(piece -> slice(piece.get(), slices));
    Map<Integer, Bitmap> bitmaps = new HashMap<>();
    slices.forEach((group, codes) -> bitmaps.put(group, Bitmap.of(join(codes))));
    return bitmaps;
  }

  private static void slice(long[] piece, Map<Integer, List<Slice>> into) {
    for (int at = 0; at < piece.length; at += 1 + (int) piece[at]) {
      into.computeIfAbsent((int) (piece[at] >>> Integer.SIZE), _ -> new ArrayList<>())
          .add(new Slice(piece, at + 1, (int) piece[at]));
    }
  }

  private static long[] join(List<Slice> slices) {
    LongBuffer joined = LongBuffer.allocate(slices.stream().mapToInt(Slice::count).sum());
    slices.forEach(slice -> joined.put(slice.piece(), slice.start(), slice.count()));
    return joined.array();
  }
}
