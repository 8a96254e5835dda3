package dev.permacode.sql;

import java.io.Serializable;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/** An aggregate's state: the union or the intersection of what it has been given. */
public final class RunningSet implements Serializable {
  private static final long serialVersionUID = 1L;

  /** A code with a container of its own takes about this much. */
  private static final int MOST_BYTES_A_CODE = 60;

  /** Such a code is written in ten bytes. */
  private static final int MOST_GROWTH_IN_MEMORY = 6;

  private final boolean intersects;
  private @Nullable Roaring64NavigableMap set;
  private long measuredBytes;
  private long bytesAddedSince;

  public RunningSet(boolean intersects) {
    this.intersects = intersects;
  }

  /** For a union. */
  public void addCode(long code) {
    if (code < 1) {
      throw new IllegalArgumentException(code + " is not a code: codes start at 1.");
    }
    set = set == null ? Bitmaps.empty() : set;
    set.addLong(code);
    bytesAddedSince += MOST_BYTES_A_CODE;
  }

  public void addBitmap(byte[] bitmap) {
    take(Bitmaps.read(bitmap));
    bytesAddedSince += (long) MOST_GROWTH_IN_MEMORY * bitmap.length;
  }

  /** The other is of no use afterwards. */
  public void merge(RunningSet other) {
    if (other.set != null) {
      bytesAddedSince += other.mostBytes();
      take(other.set);
    }
  }

  private void take(Roaring64NavigableMap more) {
    if (set == null) {
      set = more;
    } else if (intersects) {
      set.and(more);
    } else {
      set.or(more);
    }
  }

  /** Null if it was given nothing, as SQL's sum is. */
  public byte @Nullable [] toBitmap() {
    return set == null ? null : Bitmaps.write(set);
  }

  /** A bound on its memory, which is cheap enough to ask for after every row. */
  public long mostBytes() {
    if (set != null && bytesAddedSince > measuredBytes / 4) {
      measuredBytes = MOST_GROWTH_IN_MEMORY * set.serializedSizeInBytes();
      bytesAddedSince = 0;
    }
    return measuredBytes + bytesAddedSince;
  }
}
