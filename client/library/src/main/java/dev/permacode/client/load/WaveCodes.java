package dev.permacode.client.load;

import dev.permacode.core.Bytes;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.strings.Codes;
import java.util.List;

/**
 * The code of each of a wave's distinct strings, by position. They are in pages, so that they can
 * take over arrays that the wave no longer needs: new memory is slow to touch for the first time.
 */
final class WaveCodes {
  private static final int PAGE_BITS = 16;
  private static final int PAGE_SIZE = 1 << PAGE_BITS;
  private static final int PAGE_BYTES = PAGE_SIZE * Long.BYTES;

  private final byte[][] arrays;
  private final int[] starts;

  WaveCodes(Scheduler scheduler, int count, List<byte[]> spare) {
    int pages = (count + PAGE_SIZE - 1) >> PAGE_BITS;
    arrays = new byte[pages][];
    starts = new int[pages];
    int page = 0;
    for (byte[] array : spare) {
      for (int at = 0; page < pages && at <= array.length - PAGE_BYTES; at += PAGE_BYTES) {
        arrays[page] = array;
        starts[page++] = at;
      }
    }
    int reused = page;
    scheduler.parallel(
        pages - reused,
        i -> {
          int codes = Math.min(PAGE_SIZE, count - ((reused + i) << PAGE_BITS));
          arrays[reused + i] = new byte[codes * Long.BYTES];
        });
  }

  void set(int firstPosition, long[] codes, int count) {
    for (int i = 0; i < count; i++) {
      int position = firstPosition + i;
      Bytes.setLong(arrays[position >> PAGE_BITS], placeOf(position), codes[i]);
    }
  }

  private int placeOf(int position) {
    return starts[position >> PAGE_BITS] + (position & (PAGE_SIZE - 1)) * Long.BYTES;
  }

  boolean isMiss(int position) {
    return Bytes.getLong(arrays[position >> PAGE_BITS], placeOf(position)) == Codes.NONE;
  }

  void gather(int[] positions, int first, long[] into) {
    for (int i = 0; i < into.length; i++) {
      int position = positions[first + i];
      into[i] =
          position == Chunk.NULL_ROW
              ? Codes.NONE
              : Bytes.getLong(arrays[position >> PAGE_BITS], placeOf(position));
    }
  }
}
