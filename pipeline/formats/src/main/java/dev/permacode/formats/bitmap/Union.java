package dev.permacode.formats.bitmap;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Merges bitmaps key by key. A large union is cut into ranges of keys, for many cores. */
final class Union {
  /** Less data than this is not worth handing to another core. */
  private static final int LENGTH_OF_A_RANGE = 100_000;

  /** Above every key. */
  static final long END = Long.MAX_VALUE;

  private final Bitmap[] parts;

  /** Each part's next container, and its key. */
  private final int[] next;

  private final long[] nextKeys;
  private final Block block = new Block();

  Union(Bitmap[] parts, long firstKey) {
    this.parts = parts;
    next = new int[parts.length];
    nextKeys = new long[parts.length];
    for (int part = 0; part < parts.length; part++) {
      int index = Arrays.binarySearch(parts[part].keys, 0, parts[part].containers, firstKey);
      moveTo(part, index < 0 ? ~index : index);
    }
  }

  static Bitmap of(List<Bitmap> bitmaps) {
    Bitmap[] parts = bitmaps.stream().filter(part -> part.containers > 0).toArray(Bitmap[]::new);
    if (parts.length < 2) {
      return parts.length == 0 ? new Bitmap(0) : parts[0];
    }
    long[] starts = rangeStarts(parts);
    if (starts.length == 2) {
      return new Union(parts, 0).mergeUpTo(END);
    }
    List<Bitmap> ranges =
        IntStream.range(1, starts.length)
            .parallel()
            .mapToObj(range -> new Union(parts, starts[range - 1]).mergeUpTo(starts[range]))
            .toList();
    long length = ranges.stream().mapToLong(range -> range.starts[range.containers]).sum();
    Bitmap.checkSize(Character.BYTES * length);
    Bitmap union = new Bitmap((int) length);
    ranges.forEach(range -> union.append(range, 0, range.containers));
    return union;
  }

  /** Like any union that is worked out, it has no runs. */
  static Bitmap copyOf(Bitmap bitmap) {
    return new Union(new Bitmap[] {bitmap}, 0).mergeUpTo(END);
  }

  /** Cuts the keys by those of the part that has most. The last number is the end. */
  static long[] rangeStarts(Bitmap[] parts) {
    Bitmap widest = parts[0];
    long length = 0;
    for (Bitmap part : parts) {
      widest = part.containers > widest.containers ? part : widest;
      length += part.starts[part.containers];
    }
    int most = Math.min(widest.containers, 8 * Runtime.getRuntime().availableProcessors());
    int ranges = Math.clamp(length / LENGTH_OF_A_RANGE, 1, most);
    long[] starts = new long[ranges + 1];
    for (int range = 1; range < ranges; range++) {
      starts[range] = widest.keys[(int) ((long) widest.containers * range / ranges)];
    }
    starts[ranges] = END;
    return starts;
  }

  private Bitmap mergeUpTo(long endKey) {
    return mergeUpTo(endKey, new Pieces(Integer.MAX_VALUE, _ -> {}));
  }

  /** Gives the last piece. */
  Bitmap mergeUpTo(long endKey, Pieces union) {
    for (long key = leastKey(); key < endKey; key = leastKey()) {
      gather(key);
      block.moveTo(union.open(), key);
    }
    return union.last();
  }

  boolean hasKeyBelow(long endKey) {
    return leastKey() < endKey;
  }

  private long leastKey() {
    long least = END;
    for (long key : nextKeys) {
      least = Math.min(least, key);
    }
    return least;
  }

  private void gather(long key) {
    for (int part = 0; part < parts.length; part++) {
      if (nextKeys[part] == key) {
        block.add(parts[part], next[part]);
        moveTo(part, next[part] + 1);
      }
    }
  }

  private void moveTo(int part, int container) {
    next[part] = container;
    nextKeys[part] = container < parts[part].containers ? parts[part].keys[container] : END;
  }
}
