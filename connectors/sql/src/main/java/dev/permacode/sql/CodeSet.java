package dev.permacode.sql;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.permacode.core.DictionaryTag;
import java.io.IOException;
import java.io.Serializable;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import org.roaringbitmap.RoaringBitmap;

/**
 * A 32-bit bitmap for each top half of some codes. The library's own 64-bit sets read and write
 * only through streams, a member at a time.
 */
final class CodeSet implements Serializable {
  static final BinaryOperator<RoaringBitmap> AND = (one, other) -> RoaringBitmap.and(one, other);
  static final BinaryOperator<RoaringBitmap> OR = (one, other) -> RoaringBitmap.or(one, other);
  static final BinaryOperator<RoaringBitmap> AND_NOT =
      (one, other) -> RoaringBitmap.andNot(one, other);

  private static final long serialVersionUID = 1L;

  /** No engine has a longer binary value. */
  private static final int MOST_BYTES = Integer.MAX_VALUE - 64;

  private final TreeMap<Long, RoaringBitmap> buckets = new TreeMap<>();

  /** Its {@link DictionaryTag}. */
  private long dictionary;

  CodeSet() {
    this(DictionaryTag.NONE);
  }

  CodeSet(long dictionary) {
    this.dictionary = dictionary;
  }

  static CodeSet read(byte[] cell) {
    CodeSet set = new CodeSet();
    ByteBuffer in = ByteBuffer.wrap(cell).order(LITTLE_ENDIAN);
    try {
      for (long left = in.getLong(); left != 0; left--) {
        long high = Integer.toUnsignedLong(in.getInt());
        RoaringBitmap lows = new RoaringBitmap();
        lows.deserialize(in.slice());
        if (!lows.validate()) {
          throw new IOException("Its members are out of order, or miscounted.");
        }
        in.position(in.position() + lows.serializedSizeInBytes());
        if (set.buckets.put(high, lows) != null) {
          throw new IOException("A top half is there twice.");
        }
      }
      set.dictionary = DictionaryTag.atEndOf(in);
      if (in.remaining() != set.bytesOfTag()) {
        throw new IOException("Bytes are left over.");
      }
    } catch (IOException | RuntimeException e) {
      throw new IllegalArgumentException("A cell is not a bitmap in portable 64-bit Roaring.", e);
    }
    return set;
  }

  /** Of one cell or more. Halves are merged first, so that no member is copied for every cell. */
  static CodeSet merge(List<byte[]> cells, BinaryOperator<RoaringBitmap> operator) {
    int half = cells.size() / 2;
    return half == 0
        ? read(cells.get(0))
        : merge(cells.subList(0, half), operator)
            .with(operator, merge(cells.subList(half, cells.size()), operator));
  }

  private CodeSet with(BinaryOperator<RoaringBitmap> operator, CodeSet other) {
    if (DictionaryTag.differ(dictionary, other.dictionary)) {
      throw new IllegalArgumentException(
          ("Permacode can't merge bitmaps of different dictionaries (%016x and %016x). Keep each"
                  + " dictionary's tables apart.")
              .formatted(dictionary, other.dictionary));
    }
    TreeSet<Long> highs = new TreeSet<>(buckets.keySet());
    highs.addAll(other.buckets.keySet());
    RoaringBitmap none = new RoaringBitmap();
    CodeSet result = new CodeSet(dictionary == DictionaryTag.NONE ? other.dictionary : dictionary);
    for (long high : highs) {
      result.buckets.put(
          high,
          operator.apply(buckets.getOrDefault(high, none), other.buckets.getOrDefault(high, none)));
    }
    result.buckets.values().removeIf(RoaringBitmap::isEmpty);
    return result;
  }

  /** Says whether it is new. */
  boolean add(long code) {
    return buckets
        .computeIfAbsent(code >>> Integer.SIZE, high -> new RoaringBitmap())
        .checkedAdd((int) code);
  }

  long count() {
    return buckets.values().stream().mapToLong(RoaringBitmap::getLongCardinality).sum();
  }

  long[] toArray() {
    return buckets.entrySet().stream()
        .flatMapToLong(
            bucket ->
                bucket.getValue().stream()
                    .mapToLong(
                        low -> bucket.getKey() << Integer.SIZE | Integer.toUnsignedLong(low)))
        .toArray();
  }

  /** Its members in each range that has any, by the ranges' numbers. */
  SortedMap<Long, CodeSet> inRanges(int bits) {
    SortedMap<Long, CodeSet> parts = new TreeMap<>();
    buckets.forEach(
        (high, lows) -> {
          for (long next = lows.nextValue(0), end; next >= 0; next = nextFrom(lows, end)) {
            end = ((next >>> bits) + 1) << bits;
            CodeSet part = new CodeSet(dictionary);
            part.buckets.put(high, lows.selectRange(next, end));
            parts.put((high << Integer.SIZE | next) >>> bits, part);
          }
        });
    return parts;
  }

  private static long nextFrom(RoaringBitmap lows, long from) {
    return from >>> Integer.SIZE == 0 ? lows.nextValue((int) from) : -1;
  }

  byte[] toCell() {
    long bytes =
        buckets.values().stream()
            .mapToLong(lows -> Integer.BYTES + lows.serializedSizeInBytes())
            .sum();
    if (bytes > MOST_BYTES) {
      throw new IllegalArgumentException(
          "A bitmap would pass 2 GiB. Count so large a group by ranges of codes, with permacode_split: see docs/sql.md.");
    }
    ByteBuffer out =
        ByteBuffer.allocate(Long.BYTES + (int) bytes + bytesOfTag()).order(LITTLE_ENDIAN);
    out.putLong(buckets.size());
    buckets.forEach((high, lows) -> lows.serialize(out.putInt(high.intValue())));
    return DictionaryTag.put(out, dictionary).array();
  }

  private int bytesOfTag() {
    return dictionary == DictionaryTag.NONE ? 0 : DictionaryTag.BYTES;
  }
}
