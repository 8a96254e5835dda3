package dev.permacode.formats.bitmap;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Merges bitmaps a block of keys at a time. A large union is cut into ranges of keys, for many
 * cores.
 */
final class Union implements BlockSource {
  /** Less data than this is not worth handing to another core. */
  private static final int LENGTH_OF_A_RANGE = 100_000;

  private static final int MOST_RANGES = 8 * Runtime.getRuntime().availableProcessors();

  /** Parts queue up by the blocks of their next keys, for a window of up to so many blocks. */
  private static final int MOST_QUEUES = 1024;

  private static final int NOBODY = -1;

  private final Bitmap[] parts;

  /** Each part's next container, and where those of the range end. */
  private final int[] next;

  private final int[] ends;

  /** A bit for each block of the window that some part waits at. */
  private final BitSet awaited = new BitSet();

  private final int[] firstWaiting;
  private final int[] waitingBehind;
  private final long[] nextBlocks;
  private long windowStart;

  /** The next block's place in the window, or -1 at the end. */
  private int current;

  Union(Bitmap[] parts, long firstKey, long endKey) {
    this.parts = parts;
    next = new int[parts.length];
    ends = new int[parts.length];
    nextBlocks = new long[parts.length];
    waitingBehind = new int[parts.length];
    firstWaiting = new int[(int) Math.min(MOST_QUEUES, 16L * parts.length)];
    for (int part = 0; part < parts.length; part++) {
      ends[part] = parts[part].firstFrom(endKey);
      seek(part, parts[part].firstFrom(firstKey));
    }
    advance();
  }

  static Bitmap of(List<Bitmap> bitmaps) {
    Bitmap[] parts = withMembers(bitmaps);
    if (parts.length < 2) {
      return parts.length == 0 ? new Bitmap(0) : parts[0];
    }
    long[] starts = rangeStarts(parts);
    if (starts.length == 2) {
      return new Union(parts, 0, END).merge();
    }
    List<Bitmap> ranges =
        IntStream.range(1, starts.length)
            .parallel()
            .mapToObj(range -> new Union(parts, starts[range - 1], starts[range]).merge())
            .toList();
    long length = ranges.stream().mapToLong(range -> range.starts[range.containers]).sum();
    Bitmap.checkSize(Character.BYTES * length);
    Bitmap union = new Bitmap((int) length);
    ranges.forEach(range -> union.append(range, 0, range.containers));
    return union;
  }

  static Bitmap[] withMembers(List<Bitmap> bitmaps) {
    List<Bitmap> parts = new ArrayList<>(bitmaps);
    parts.removeIf(Bitmap::isEmpty);
    return parts.toArray(Bitmap[]::new);
  }

  /** Like any union that is worked out, it has no runs. */
  static Bitmap copyOf(Bitmap bitmap) {
    return new Union(new Bitmap[] {bitmap}, 0, END).merge();
  }

  /** Cuts the keys by those of the part that has most. The last number is the end. */
  static long[] rangeStarts(Bitmap[] parts) {
    Bitmap widest = new Bitmap(0);
    long length = 0;
    for (Bitmap part : parts) {
      widest = part.containers > widest.containers ? part : widest;
      length += part.starts[part.containers];
    }
    int most = Math.clamp(widest.containers, 1, MOST_RANGES);
    int ranges = Math.clamp(length / LENGTH_OF_A_RANGE, 1, most);
    long[] starts = new long[ranges + 1];
    for (int range = 1; range < ranges; range++) {
      starts[range] = widest.keys[(int) ((long) widest.containers * range / ranges)];
    }
    starts[ranges] = END;
    return starts;
  }

  private Bitmap merge() {
    return moveAllTo(new Pieces(Integer.MAX_VALUE, _ -> {}));
  }

  @Override
  public Bitmap moveAllTo(Pieces union) {
    makeRoom(union);
    return BlockSource.super.moveAllTo(union);
  }

  private void makeRoom(Pieces union) {
    long containers = 0;
    long mostOfOne = 0;
    long length = 0;
    for (int part = 0; part < parts.length; part++) {
      containers += ends[part] - next[part];
      mostOfOne = Math.max(mostOfOne, ends[part] - next[part]);
      length += parts[part].starts[ends[part]] - parts[part].starts[next[part]];
    }
    union.expect(Math.min(containers, 2 * mostOfOne), length);
  }

  @Override
  public long nextBlock() {
    return current < 0 ? END : windowStart + current;
  }

  private void advance() {
    current = awaited.nextSetBit(current + 1);
    if (current < 0) {
      awaited.clear();
      windowStart = END;
      for (long block : nextBlocks) {
        windowStart = Math.min(windowStart, block);
      }
      for (int part = 0; windowStart < END && part < parts.length; part++) {
        queue(part);
      }
      current = awaited.nextSetBit(0);
    }
  }

  private void queue(int part) {
    if (nextBlocks[part] - windowStart < firstWaiting.length) {
      int at = (int) (nextBlocks[part] - windowStart);
      waitingBehind[part] = awaited.get(at) ? firstWaiting[at] : NOBODY;
      firstWaiting[at] = part;
      awaited.set(at);
    }
  }

  @Override
  public void moveTo(Block block) {
    long endKey = (nextBlock() + 1) * Block.KEYS;
    for (int part = firstWaiting[current], behind; part != NOBODY; part = behind) {
      Bitmap bitmap = parts[part];
      int at = next[part];
      for (; at < ends[part] && bitmap.keys[at] < endKey; at++) {
        block.add(bitmap, at);
      }
      behind = waitingBehind[part];
      seek(part, at);
      queue(part);
    }
    advance();
  }

  @Override
  public boolean tryCopyTo(Pieces union) {
    int part = firstWaiting[current];
    if (waitingBehind[part] != NOBODY || parts[part].hasRuns) {
      return false;
    }
    for (long block = nextBlock(); nextBlocks[part] == block; seek(part, next[part] + 1)) {
      union.open().append(parts[part], next[part], next[part] + 1);
    }
    queue(part);
    advance();
    return true;
  }

  private void seek(int part, int container) {
    next[part] = container;
    nextBlocks[part] = container < ends[part] ? parts[part].keys[container] / Block.KEYS : END;
  }
}
