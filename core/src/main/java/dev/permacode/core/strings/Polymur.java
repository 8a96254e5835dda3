package dev.permacode.core.strings;

import com.dynatrace.hash4j.hashing.Hasher64;
import dev.permacode.core.Bytes;
import java.lang.reflect.Field;
import java.lang.reflect.InaccessibleObjectException;
import java.util.Optional;

/**
 * The library's PolymurHash 2.0, with a tweak of 0, and its keys. Strings about as long as a UUID
 * are hashed here, bit for bit the same, in two loops that have no call.
 */
public record Polymur(Hasher64 library, long k, long k2, long k3, long k4, long k7, long s)
    implements Kernels.Hashing {
  // The lengths of the strings that take four products of overlapping words.
  public static final int MIDDLING = 22;
  public static final int LONGEST = 49;

  public static final long PRIME = (1L << 61) - 1;
  public static final long MIXER = 0xe9846af9b1a615dL;
  public static final long SEVEN_BYTES = -1L >>> Byte.SIZE;

  /** After a shorter run the lengths are mixed, and so many strings go to the library. */
  private static final int GOOD_RUN = 32;

  /** The library has no other way to tell its keys. As a named module it may refuse this one. */
  public static Optional<Polymur> of(Hasher64 library) {
    try {
      return Optional.of(
          new Polymur(
              library,
              key(library, "k"),
              key(library, "k2"),
              key(library, "k3"),
              key(library, "k4"),
              key(library, "k7"),
              key(library, "s")));
    } catch (ReflectiveOperationException | InaccessibleObjectException hidden) {
      return Optional.empty();
    }
  }

  private static long key(Hasher64 library, String name) throws ReflectiveOperationException {
    Field field = library.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field.getLong(library);
  }

  @Override
  public void ofRange(Strings strings, int from, int to, long[] into, int at) {
    byte[] bytes = strings.bytes();
    int[] offsets = strings.offsets();
    int shift = at - from;
    for (int row = from; row < to; ) {
      int end = multiply(bytes, offsets, row, to, into, shift);
      mix(into, row + shift, end + shift);
      int next = Math.min(to, end + (end - row < GOOD_RUN ? GOOD_RUN : 1));
      for (row = end; row < next; row++) {
        into[row + shift] =
            library.hashBytesToLong(bytes, offsets[row], offsets[row + 1] - offsets[row]);
      }
    }
  }

  /** Returns the first string of another length. Every factor is under 2^63. */
  private int multiply(byte[] bytes, int[] offsets, int from, int to, long[] into, int shift) {
    int row = from;
    for (; row < to; row++) {
      int start = offsets[row];
      int end = offsets[row + 1];
      if (((end - start - MIDDLING) | (LONGEST - (end - start))) < 0) {
        break;
      }
      long a = (Bytes.getLong(bytes, start) & SEVEN_BYTES) + k2;
      long b = (Bytes.getLong(bytes, (start + end - 7) >>> 1) & SEVEN_BYTES) + k7;
      a = (Bytes.getLong(bytes, end - 22) >>> 8) + reduce(Math.multiplyHigh(a, b), a * b);
      b = (Bytes.getLong(bytes, end - 15) >>> 8) + k4;
      long high = Math.multiplyHigh(a, b);
      long low = a * b;
      // A quarter of the sum of the low halves, whose top bits are its carry.
      long quarter = low >>> 2;
      a = (Bytes.getLong(bytes, end - 8) >>> 8) + k;
      b = end - start + k3;
      high += Math.multiplyHigh(a, b);
      low += a * b;
      quarter += (a * b) >>> 2;
      a = (Bytes.getLong(bytes, start + 6) >>> 8) + k2;
      b = (Bytes.getLong(bytes, start + 13) >>> 8) + k7;
      high += Math.multiplyHigh(a, b);
      low += a * b;
      quarter += (a * b) >>> 2;
      into[row + shift] = reduce(high + ((quarter + 2 - (low >>> 2)) >>> 62), low);
    }
    return row;
  }

  private static long reduce(long high, long low) {
    return (low & PRIME) + (low >>> 61) + (high << 3);
  }

  private void mix(long[] sums, int from, int to) {
    for (int i = from; i < to; i++) {
      long x = sums[i];
      x = (x ^ (x >>> 32)) * MIXER;
      x = (x ^ (x >>> 32)) * MIXER;
      sums[i] = (x ^ (x >>> 28)) + s;
    }
  }
}
