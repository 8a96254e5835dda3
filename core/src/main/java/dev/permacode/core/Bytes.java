package dev.permacode.core;

import com.dynatrace.hash4j.hashing.Hashing;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/** Little-endian numbers in byte arrays, and their checksum. */
public final class Bytes {
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** What three words can cover: the first, the last, and one halfway between. */
  private static final int FEW_BYTES = 3 * Long.BYTES;

  private Bytes() {}

  public static int getInt(byte[] bytes, int offset) {
    return (int) INT.get(bytes, offset);
  }

  public static void setInt(byte[] bytes, int offset, int value) {
    INT.set(bytes, offset, value);
  }

  public static long getLong(byte[] bytes, int offset) {
    return (long) LONG.get(bytes, offset);
  }

  public static void setLong(byte[] bytes, int offset, long value) {
    LONG.set(bytes, offset, value);
  }

  /** A mask of the low {@code count} bytes, from 0 to 8. */
  public static long lowBytes(int count) {
    return count == Long.BYTES ? -1 : (1L << (8 * count)) - 1;
  }

  /** Like {@code System.arraycopy} between two arrays, but with no call for a few words. */
  public static void copy(byte[] from, int start, byte[] to, int at, int length) {
    if (length < Integer.BYTES || length > FEW_BYTES) {
      System.arraycopy(from, start, to, at, length);
      return;
    } else if (length < Long.BYTES) {
      setInt(to, at, getInt(from, start));
      setInt(to, at + length - Integer.BYTES, getInt(from, start + length - Integer.BYTES));
      return;
    }
    int last = length - Long.BYTES;
    setLong(to, at, getLong(from, start));
    setLong(to, at + (last >> 1), getLong(from, start + (last >> 1)));
    setLong(to, at + last, getLong(from, start + last));
  }

  /** Like {@link #copy}, for arrays with 16 bytes to spare after the range, which it may spoil. */
  public static void copyLoosely(byte[] from, int start, byte[] to, int at, int length) {
    if (length > 2 * Long.BYTES) {
      System.arraycopy(from, start, to, at, length);
    } else {
      setLong(to, at, getLong(from, start));
      setLong(to, at + Long.BYTES, getLong(from, start + Long.BYTES));
    }
  }

  /** Like {@code Arrays.equals}, but with no call for a few words. */
  public static boolean equal(byte[] one, int start, byte[] other, int at, int length) {
    if (length < Integer.BYTES || length > FEW_BYTES) {
      return Arrays.equals(one, start, start + length, other, at, at + length);
    } else if (length < Long.BYTES) {
      int half = length - Integer.BYTES;
      return ((getInt(one, start) ^ getInt(other, at))
              | (getInt(one, start + half) ^ getInt(other, at + half)))
          == 0;
    }
    int last = length - Long.BYTES;
    return ((getLong(one, start) ^ getLong(other, at))
            | (getLong(one, start + (last >> 1)) ^ getLong(other, at + (last >> 1)))
            | (getLong(one, start + last) ^ getLong(other, at + last)))
        == 0;
  }

  /** The arrays, end to end. A lone one is not copied. */
  public static byte[] joined(List<byte[]> parts) {
    if (parts.size() == 1) {
      return parts.get(0);
    }
    ByteBuffer whole = ByteBuffer.allocate(parts.stream().mapToInt(part -> part.length).sum());
    parts.forEach(whole::put);
    return whole.array();
  }

  public static int checksum(byte[] bytes, int offset, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, offset, length);
    return (int) crc.getValue();
  }

  /** 64 bits that show the changes which a {@link #checksum} can't. They are never stored. */
  public static long digest(byte[] bytes) {
    return Hashing.komihash5_0().hashBytesToLong(bytes);
  }

  /** That of a number's four bytes. */
  public static int checksum(int value) {
    CRC32C crc = new CRC32C();
    for (int shift = 0; shift < Integer.SIZE; shift += Byte.SIZE) {
      crc.update(value >>> shift);
    }
    return (int) crc.getValue();
  }
}
