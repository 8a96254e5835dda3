package dev.permacode.formats.bitmap;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Merges bitmaps key by key. A large union is cut into ranges of keys, for many cores. */
final class Union {
  /** Less data than this is not worth handing to another core. */
  private static final int LENGTH_OF_A_RANGE = 100_000;

  /** Above every key. */
  static final long END = Long.MAX_VALUE;

  /** Parts queue up by their next keys, for this many keys at a time. */
  private static final int WINDOW_KEYS = 1024;

  /** Up to so many members of one key are sorted, which beats going through a block. */
  private static final int FEW_MEMBERS = 24;

  private static final int NOBODY = -1;

  private final Bitmap[] parts;

  /** Each part's next container, and its key. */
  private final int[] next;

  private final long[] nextKeys;

  /** A bit for each key of the window that some part waits at. */
  private final BitSet awaited = new BitSet(WINDOW_KEYS);

  private final int[] firstWaiting = new int[WINDOW_KEYS];
  private final int[] waitingBehind;
  private long windowStart;

  private final char[] few = new char[FEW_MEMBERS];
  private @Nullable Block block;

  Union(Bitmap[] parts, long firstKey) {
    this.parts = parts;
    next = new int[parts.length];
    nextKeys = new long[parts.length];
    waitingBehind = new int[parts.length];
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
    while ((windowStart = leastKey()) < endKey) {
      long windowEnd = Math.min(endKey, windowStart + WINDOW_KEYS);
      awaited.clear();
      for (int part = 0; part < parts.length; part++) {
        queue(part, windowEnd);
      }
      for (int at = awaited.nextSetBit(0); at >= 0; at = awaited.nextSetBit(at + 1)) {
        merge(firstWaiting[at], windowStart + at, union.open());
        for (int part = firstWaiting[at], behind; part != NOBODY; part = behind) {
          behind = waitingBehind[part];
          moveTo(part, next[part] + 1);
          queue(part, windowEnd);
        }
      }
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

  private void queue(int part, long windowEnd) {
    if (nextKeys[part] < windowEnd) {
      int at = (int) (nextKeys[part] - windowStart);
      waitingBehind[part] = awaited.get(at) ? firstWaiting[at] : NOBODY;
      firstWaiting[at] = part;
      awaited.set(at);
    }
  }

  /** Appends the union of the next containers of a part and of those that wait behind it. */
  private void merge(int first, long key, Bitmap into) {
    long members = 0;
    boolean hasRuns = false;
    for (int part = first; part != NOBODY; part = waitingBehind[part]) {
      members += parts[part].counts[next[part]];
      hasRuns |= parts[part].isRuns(next[part]);
    }
    if (!hasRuns && waitingBehind[first] == NOBODY) {
      into.append(parts[first], next[first], next[first] + 1);
    } else if (!hasRuns && members <= FEW_MEMBERS) {
      into.appendList(key, few, sortFew(first));
    } else {
      block = block == null ? new Block() : block;
      for (int part = first; part != NOBODY; part = waitingBehind[part]) {
        block.add(parts[part], next[part]);
      }
      block.moveTo(into, key);
    }
  }

  /** Returns how many are distinct. */
  private int sortFew(int first) {
    int count = 0;
    for (int part = first; part != NOBODY; part = waitingBehind[part]) {
      Bitmap bitmap = parts[part];
      for (int i = bitmap.starts[next[part]]; i < bitmap.starts[next[part] + 1]; i++) {
        few[count++] = bitmap.data[i];
      }
    }
    Arrays.sort(few, 0, count);
    int last = 0;
    for (int i = 1; i < count; i++) {
      last += few[i] == few[last] ? 0 : 1;
      few[last] = few[i];
    }
    return last + 1;
  }

  private void moveTo(int part, int container) {
    next[part] = container;
    nextKeys[part] = container < parts[part].containers ? parts[part].keys[container] : END;
  }
}
