package dev.permacode.pipeline.columns;

import dev.permacode.core.Bytes;
import dev.permacode.core.strings.Strings;
import org.jspecify.annotations.Nullable;

/**
 * Values that will be read at random. Where it takes no more memory than their offsets, each has a
 * <em>cell</em> of one width, which spares a miss of the cache.
 */
final class HeldValues {
  private static final int NULL = -1;
  private static final int LEAST_COPIED = 2 * Long.BYTES;

  private final byte[] bytes;
  private final int width;

  /** 1 if a cell starts with its value's length, and 0 if every value fills its cell. */
  private final int header;

  /** Null if they are in cells. */
  private final @Nullable Strings list;

  HeldValues(Strings values) {
    int count = values.count();
    int longest = 0;
    for (int i = 0; i < count; i++) {
      longest = Math.max(longest, values.length(i));
    }
    long padding = (long) longest * count - values.totalBytes();
    boolean areEven = padding == 0 && values.nullCount() == 0;
    boolean pads =
        !areEven && longest <= Byte.MAX_VALUE && padding + count <= (long) Integer.BYTES * count;
    header = pads ? 1 : 0;
    width = header + longest;
    list = areEven || pads ? null : values;
    bytes = pads ? cellsOf(values, width) : values.bytes();
  }

  private static byte[] cellsOf(Strings values, int width) {
    byte[] cells = new byte[width * values.count() + Strings.SLACK];
    for (int i = 0; i < values.count(); i++) {
      cells[i * width] = (byte) (values.isNull(i) ? NULL : values.length(i));
      Bytes.copyLoosely(values.bytes(), values.start(i), cells, i * width + 1, values.length(i));
    }
    return cells;
  }

  long memoryBytes() {
    return bytes.length + (list == null ? 0 : (long) Integer.BYTES * list.offsets().length);
  }

  int placeOf(int index) {
    return list == null ? index * width : list.start(index);
  }

  /** Brings into the cache both ends of what {@link #addTo} reads. The sum means nothing. */
  int fetch(int place, int nextPlace) {
    return bytes[place] + bytes[Math.max(place + LEAST_COPIED, nextPlace + Long.BYTES - 1)];
  }

  private int lengthOf(int index) {
    if (list != null) {
      return list.isNull(index) ? NULL : list.length(index);
    }
    return header == 0 ? width : bytes[index * width];
  }

  void addTo(Strings into, int index) {
    int start = placeOf(index) + header;
    int length = lengthOf(index);
    if (length == NULL) {
      into.addNull();
      return;
    }
    int at = into.append(length);
    byte[] target = into.bytes();
    // A bulk copy loads whole vectors, and would wait for bytes that were not fetched.
    Bytes.setLong(target, at, Bytes.getLong(bytes, start));
    Bytes.setLong(target, at + Long.BYTES, Bytes.getLong(bytes, start + Long.BYTES));
    for (int done = LEAST_COPIED; done < length; done += Long.BYTES) {
      Bytes.setLong(target, at + done, Bytes.getLong(bytes, start + done));
    }
  }
}
