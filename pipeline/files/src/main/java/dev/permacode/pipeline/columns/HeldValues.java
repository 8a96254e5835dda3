package dev.permacode.pipeline.columns;

import dev.permacode.core.Bytes;
import dev.permacode.core.strings.Strings;
import org.jspecify.annotations.Nullable;

/**
 * Values that will be read at random. Where it takes no more memory than their offsets, each has a
 * <em>cell</em> of one width that starts with its length, which spares a miss of the cache.
 */
final class HeldValues {
  private static final int NULL = -1;

  private final byte[] bytes;
  private final int width;

  /** Null if they are in cells. */
  private final @Nullable Strings list;

  HeldValues(Strings values) {
    int count = values.count();
    int longest = 0;
    for (int i = 0; i < count; i++) {
      longest = Math.max(longest, values.length(i));
    }
    width = 1 + longest;
    boolean suitsCells =
        longest <= Byte.MAX_VALUE && (width - Integer.BYTES) * count <= values.totalBytes();
    list = suitsCells ? null : values;
    bytes = suitsCells ? cellsOf(values, width) : values.bytes();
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

  /** A tight loop of this brings many values into the cache at once. The sum means nothing. */
  int fetch(int place, int nextPlace) {
    return bytes[place] + bytes[nextPlace];
  }

  void addTo(Strings into, int index) {
    int start = list == null ? index * width + 1 : list.start(index);
    int length = list == null ? bytes[start - 1] : list.isNull(index) ? NULL : list.length(index);
    if (length == NULL) {
      into.addNull();
      return;
    }
    int at = into.append(length);
    byte[] target = into.bytes();
    // A bulk copy loads whole vectors, and would wait for bytes that were not fetched.
    Bytes.setLong(target, at, Bytes.getLong(bytes, start));
    Bytes.setLong(target, at + Long.BYTES, Bytes.getLong(bytes, start + Long.BYTES));
    for (int done = 2 * Long.BYTES; done < length; done += Long.BYTES) {
      Bytes.setLong(target, at + done, Bytes.getLong(bytes, start + done));
    }
  }
}
