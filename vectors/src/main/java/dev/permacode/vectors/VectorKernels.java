package dev.permacode.vectors;

import static dev.permacode.vectors.Inlined.WIDTH;
import static dev.permacode.vectors.Inlined.load;
import static dev.permacode.vectors.Inlined.loadFlipped;
import static dev.permacode.vectors.Inlined.outside;

import dev.permacode.core.Bytes;
import dev.permacode.core.strings.BytePattern;
import dev.permacode.core.strings.Kernels;
import dev.permacode.core.strings.Polymur;
import dev.permacode.core.strings.Strings;
import java.util.List;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorMask;

final class VectorKernels implements Kernels {
  private static final ThreadLocal<VectorSnappy> SNAPPY =
      ThreadLocal.withInitial(VectorSnappy::new);

  /**
   * What the kernels here look at in one step, and where its second vector starts if it has two.
   */
  private static final int STEP = 64;

  private static final int SECOND = STEP - WIDTH;

  /** Vectors that are wider than the processor's are a hundred times slower than plain code. */
  static boolean fitProcessor() {
    return ByteVector.SPECIES_PREFERRED.length() >= WIDTH;
  }

  @Override
  public Hashing hashing(Polymur polymur) {
    if (Inlined.WIDE) {
      return new VectorHash(polymur);
    }
    return VectorUuidHash.suits(polymur) ? new VectorUuidHash(polymur) : polymur;
  }

  @Override
  public Packing packing(List<Routes> shapes) {
    return new VectorPacking(shapes);
  }

  @Override
  public long expandSnappy(byte[] block, int from, int end, byte[] into, int at, int size) {
    return SNAPPY.get().expand(block, from, end, into, at, size);
  }

  @Override
  public int skipMatching(BytePattern pattern, Strings strings, int from) {
    byte[] bytes = strings.bytes();
    int[] offsets = strings.offsets();
    int count = strings.count();
    int length = pattern.length();
    ByteVector lowest = loadFlipped(pattern.lowest(), 0);
    ByteVector more = loadFlipped(pattern.more(), 0);
    ByteVector otherLowest = loadFlipped(pattern.otherLowest(), 0);
    ByteVector otherMore = loadFlipped(pattern.otherMore(), 0);
    ByteVector lowest2 = loadFlipped(pattern.lowest(), SECOND);
    ByteVector more2 = loadFlipped(pattern.more(), SECOND);
    ByteVector otherLowest2 = loadFlipped(pattern.otherLowest(), SECOND);
    ByteVector otherMore2 = loadFlipped(pattern.otherMore(), SECOND);
    for (int row = from; row < count; row++) {
      ByteVector text = load(bytes, offsets[row]);
      VectorMask<Byte> wrong =
          outside(text, lowest, more).and(outside(text, otherLowest, otherMore));
      if (!Inlined.WIDE) {
        text = load(bytes, offsets[row] + WIDTH);
        wrong =
            wrong.or(outside(text, lowest2, more2).and(outside(text, otherLowest2, otherMore2)));
      }
      if ((wrong.toLong() | (offsets[row + 1] - offsets[row] - length)) != 0) {
        return row;
      }
    }
    return count;
  }

  @Override
  public int addPrefixed(byte[] source, int start, int end, int most, Strings into) {
    into.reserve(most, 0);
    byte[] target = into.bytes();
    int[] ends = into.offsets();
    int first = into.count();
    int limit = (int) Math.min(end, (long) start + target.length - Strings.SLACK - ends[first]);
    int added = first + addEven(source, start, limit, most, target, ends, first);
    int at = start + ends[added] - ends[first] + Integer.BYTES * (added - first);
    for (int size = ends[added]; added < first + most && at <= limit - Integer.BYTES; ) {
      int length = Bytes.getInt(source, at);
      if ((length | (Strings.MAX_VALUE_BYTES - length) | (limit - Integer.BYTES - at - length))
          < 0) {
        break;
      }
      at += Integer.BYTES;
      if (((STEP - length) | (source.length - STEP - at)) >= 0) {
        load(source, at).intoArray(target, size);
        if (!Inlined.WIDE) {
          load(source, at + WIDTH).intoArray(target, size + WIDTH);
        }
      } else {
        System.arraycopy(source, at, target, size, length);
      }
      at += length;
      size += length;
      ends[++added] = size;
    }
    into.countAdded(added - first);
    return at;
  }

  /** While values are as long as the first, none waits for the one before. Returns their count. */
  private static int addEven(
      byte[] source, int start, int limit, int most, byte[] target, int[] ends, int first) {
    int room = limit - start - STEP;
    int length = room > 0 ? Math.clamp(Bytes.getInt(source, start), 0, STEP) : 0;
    int count = Math.min(most, room / (Integer.BYTES + length));
    int added = 0;
    for (int at = start, size = ends[first];
        added < count && Bytes.getInt(source, at) == length;
        added++) {
      if (!Inlined.WIDE) {
        load(source, at + Integer.BYTES + WIDTH).intoArray(target, size + WIDTH);
      }
      load(source, at + Integer.BYTES).intoArray(target, size);
      at += Integer.BYTES + length;
      size += length;
      ends[first + added + 1] = size;
    }
    return added;
  }
}
