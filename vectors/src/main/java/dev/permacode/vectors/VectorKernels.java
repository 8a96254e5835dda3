package dev.permacode.vectors;

import static dev.permacode.vectors.Inlined.WIDTH;
import static dev.permacode.vectors.Inlined.load;
import static dev.permacode.vectors.Inlined.misfits;

import com.dynatrace.hash4j.hashing.Hasher64;
import dev.permacode.core.Bytes;
import dev.permacode.core.strings.BytePattern;
import dev.permacode.core.strings.Kernels;
import dev.permacode.core.strings.Strings;
import java.util.List;
import jdk.incubator.vector.ByteVector;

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
  public Hashing hashing(Hasher64 polymur) {
    return Inlined.WIDE ? new VectorHash(polymur) : Hashing.oneByOne(polymur);
  }

  @Override
  public Packing packing(List<Routes> shapes) {
    return new VectorPacking(shapes);
  }

  @Override
  public boolean expandSnappy(byte[] block, int start, int length, byte[] into, int size) {
    return SNAPPY.get().expand(block, start, length, into, size);
  }

  @Override
  public int skipMatching(BytePattern pattern, Strings strings, int from) {
    byte[] bytes = strings.bytes();
    int[] offsets = strings.offsets();
    int count = strings.count();
    int length = pattern.length();
    ByteVector lowest = load(pattern.lowest(), 0);
    ByteVector more = load(pattern.more(), 0);
    ByteVector otherLowest = load(pattern.otherLowest(), 0);
    ByteVector otherMore = load(pattern.otherMore(), 0);
    ByteVector lowest2 = load(pattern.lowest(), SECOND);
    ByteVector more2 = load(pattern.more(), SECOND);
    ByteVector otherLowest2 = load(pattern.otherLowest(), SECOND);
    ByteVector otherMore2 = load(pattern.otherMore(), SECOND);
    for (int row = from; row < count; row++) {
      long wrong = misfits(load(bytes, offsets[row]), lowest, more, otherLowest, otherMore);
      if (!Inlined.WIDE) {
        wrong |=
            misfits(load(bytes, offsets[row] + WIDTH), lowest2, more2, otherLowest2, otherMore2);
      }
      if ((wrong | (offsets[row + 1] - offsets[row] - length)) != 0) {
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
    int added = first;
    int at = start;
    for (int size = ends[first]; added < first + most && at <= limit - Integer.BYTES; ) {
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
}
