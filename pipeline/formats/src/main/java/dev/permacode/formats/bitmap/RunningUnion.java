package dev.permacode.formats.bitmap;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** A union that grows one range of keys at a time, so that it is never in memory twice. */
public final class RunningUnion {
  /** In the order of their keys. None is empty. */
  private List<Bitmap> ranges = new ArrayList<>();

  public void add(List<Bitmap> bitmaps) {
    Bitmap[] parts = Union.withMembers(bitmaps);
    if (parts.length == 0) {
      return;
    }
    long[] starts = ranges.isEmpty() ? Union.rangeStarts(parts) : rangeStarts();
    ranges =
        IntStream.range(0, starts.length - 1)
            .parallel()
            .mapToObj(range -> merge(parts, starts, range))
            .collect(ArrayList::new, List::addAll, List::addAll);
  }

  private long[] rangeStarts() {
    long[] starts = new long[ranges.size() + 1];
    for (int range = 1; range < ranges.size(); range++) {
      starts[range] = ranges.get(range).keys[0];
    }
    starts[ranges.size()] = BlockSource.END;
    return starts;
  }

  /** Lets go of the range, and returns the pieces that take its place. */
  private List<Bitmap> merge(Bitmap[] parts, long[] starts, int range) {
    Bitmap before = ranges.isEmpty() ? new Bitmap(0) : ranges.set(range, new Bitmap(0));
    if (!before.isEmpty()
        && new Union(parts, starts[range], starts[range + 1]).nextBlock() == BlockSource.END) {
      return List.of(before);
    }
    Bitmap[] all = Arrays.copyOf(parts, parts.length + 1);
    all[parts.length] = before;
    return Pieces.of(new Union(all, starts[range], starts[range + 1]));
  }

  public LargeBitmap members() {
    return new LargeBitmap(List.copyOf(ranges));
  }

  public long count() {
    return members().count();
  }
}
