package dev.permacode.vectors;

import static dev.permacode.vectors.Inlined.WIDTH;
import static dev.permacode.vectors.Inlined.load;
import static jdk.incubator.vector.VectorOperators.UGT;

import com.dynatrace.hash4j.hashing.Hasher64;
import dev.permacode.core.Bytes;
import dev.permacode.core.strings.BytePattern;
import dev.permacode.core.strings.Kernels;
import dev.permacode.core.strings.Strings;
import java.util.List;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorMask;

final class VectorKernels implements Kernels {
  private static final ThreadLocal<VectorSnappy> SNAPPY =
      ThreadLocal.withInitial(VectorSnappy::new);

  /** Vectors that are wider than the processor's are a hundred times slower than plain code. */
  static boolean fitProcessor() {
    return ByteVector.SPECIES_PREFERRED.length() == WIDTH;
  }

  @Override
  public Hashing hashing(Hasher64 polymur) {
    return new VectorHash(polymur);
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
    for (int row = from; row < count; row++) {
      ByteVector text = load(bytes, offsets[row]);
      VectorMask<Byte> notFirst = text.sub(lowest).compare(UGT, more);
      long wrong = text.sub(otherLowest).compare(UGT, otherMore, notFirst).toLong();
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
    int limit = (int) Math.min(end, (long) start + target.length - WIDTH - ends[first]);
    int added = first;
    int at = start;
    for (int size = ends[first]; added < first + most && at <= limit - Integer.BYTES; ) {
      int length = Bytes.getInt(source, at);
      if ((length | (Strings.MAX_VALUE_BYTES - length) | (limit - Integer.BYTES - at - length))
          < 0) {
        break;
      }
      at += Integer.BYTES;
      if (((WIDTH - length) | (source.length - WIDTH - at)) >= 0) {
        load(source, at).intoArray(target, size);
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
