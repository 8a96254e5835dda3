package dev.permacode.client.imports;

import dev.permacode.core.strings.KeyedHash;
import dev.permacode.core.strings.Keys;
import dev.permacode.core.strings.PackedBlock;
import dev.permacode.core.strings.PackedCodes;
import dev.permacode.core.strings.Packer;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.wire.Codec;
import dev.permacode.core.wire.Tag;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Rows to be sorted. Each has an unsigned key and a number above 0. Either all have a value, and
 * its hash for their key, or none has.
 */
final class Rows {
  /** What a row takes while it is sorted, besides its value. */
  private static final int BYTES_EACH = 64;

  /** Some rows as they are spilled. Keys are left out where values give them. */
  private record Fragment(@Tag(1) byte[] values, @Tag(2) byte[] keys, @Tag(3) byte[] numbers) {}

  final Strings values;
  long[] keys;
  long[] numbers;
  int count;

  Rows(int expectedCount, int expectedBytes) {
    values = new Strings(expectedBytes == 0 ? 0 : expectedCount, expectedBytes);
    keys = new long[expectedCount];
    numbers = new long[expectedCount];
  }

  static long weight(long count, long valueBytes) {
    return BYTES_EACH * count + 2 * valueBytes;
  }

  long weight() {
    return weight(count, values.totalBytes());
  }

  void add(long key, long number) {
    reserve(1);
    keys[count] = key;
    numbers[count++] = number;
  }

  /** Where in {@code chosen} the rows from one on first reach a weight, or else its end. */
  int endOfWeight(int[] chosen, int from, long most) {
    int to = from;
    for (long bytes = 0; to < chosen.length && weight(to - from, bytes) < Math.max(1, most); to++) {
      bytes += values.length(chosen[to]);
    }
    return to;
  }

  /**
   * Takes the rows {@code chosen[from]} to {@code chosen[to - 1]}, in loops whose misses overlap.
   */
  void setTo(Rows source, int[] chosen, int from, int to) {
    clear();
    reserve(to - from);
    values.addChosen(source.values, chosen, from, to);
    for (int i = from; i < to; i++) {
      keys[i - from] = source.keys[chosen[i]];
      numbers[i - from] = source.numbers[chosen[i]];
    }
    count = to - from;
  }

  private void reserve(int more) {
    if (count + more > keys.length) {
      keys = Arrays.copyOf(keys, Math.max(count + more, 2 * count));
      numbers = Arrays.copyOf(numbers, keys.length);
    }
  }

  void clear() {
    values.clear();
    count = 0;
  }

  /**
   * Packs the rows {@code chosen[from]} to {@code chosen[to - 1]}, whose values must fit a block.
   */
  byte[] pack(@Nullable Keys packed, int[] chosen, int from, int to) {
    byte[] none = {};
    return Codec.encode(
        Fragment.class,
        new Fragment(
            packed == null ? none : new Packer(packed, chosen, from, to, Integer.MAX_VALUE).block(),
            packed == null ? pack(keys, chosen, from, to) : none,
            pack(numbers, chosen, from, to)));
  }

  static byte[] pack(long[] all, int[] chosen, int from, int to) {
    long[] some = new long[to - from];
    for (int i = from; i < to; i++) {
      some[i - from] = all[chosen[i]];
    }
    return PackedCodes.pack(some);
  }

  void addPacked(byte[] packed, KeyedHash hash) {
    Fragment fragment = Codec.decode(Fragment.class, packed);
    int more = PackedCodes.count(fragment.numbers);
    reserve(more);
    PackedCodes.unpackRange(fragment.numbers, 0, numbers, count, more);
    if (fragment.values.length == 0) {
      PackedCodes.unpackRange(fragment.keys, 0, keys, count, more);
    } else {
      PackedBlock.unpack(fragment.values, values);
      hash.ofRange(values, count, count + more, keys, count);
    }
    count += more;
  }
}
