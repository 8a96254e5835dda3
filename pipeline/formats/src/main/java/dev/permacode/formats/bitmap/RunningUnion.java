package dev.permacode.formats.bitmap;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A union that grows one range of keys at a time, so that it is never in memory twice. */
public final class RunningUnion {
  /** By the least key that each may have. */
  private final Map<Long, Bitmap> ranges = new ConcurrentSkipListMap<>();

  public void add(List<Bitmap> bitmaps) {
    Bitmap[] parts = bitmaps.stream().filter(part -> part.containers > 0).toArray(Bitmap[]::new);
    if (parts.length == 0) {
      return;
    }
    long[] starts =
        ranges.isEmpty()
            ? Union.rangeStarts(parts)
            : LongStream.concat(
                    ranges.keySet().stream().mapToLong(key -> key), LongStream.of(Union.END))
                .toArray();
    IntStream.range(1, starts.length)
        .parallel()
        .forEach(range -> add(parts, starts[range - 1], starts[range]));
  }

  private void add(Bitmap[] parts, long firstKey, long endKey) {
    Bitmap before = ranges.computeIfAbsent(firstKey, _ -> new Bitmap(0));
    if (!new Union(parts, firstKey).hasKeyBelow(endKey)) {
      return;
    }
    Bitmap[] all = Stream.concat(Arrays.stream(parts), Stream.of(before)).toArray(Bitmap[]::new);
    ranges.remove(firstKey);
    Consumer<Bitmap> keep =
        piece -> ranges.put(ranges.containsKey(firstKey) ? piece.keys[0] : firstKey, piece.trim());
    keep.accept(new Union(all, firstKey).mergeUpTo(endKey, new Pieces(Pieces.USUAL_LENGTH, keep)));
  }

  public LargeBitmap members() {
    return new LargeBitmap(ranges.values());
  }

  public long count() {
    return ranges.values().stream().mapToLong(Bitmap::count).sum();
  }
}
