package dev.permacode.core.wire;

import dev.permacode.core.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Appends little-endian numbers and bytes to an array that grows. */
public final class ByteWriter {
  private static final int LEAST_SHARED_BYTES = 16 << 10;

  /** What came before {@link #bytes}, if large arrays are shared and not copied. */
  private final @Nullable List<byte[]> parts;

  private byte[] bytes;
  private int size;

  public ByteWriter(int expectedBytes) {
    this(expectedBytes, null);
  }

  private ByteWriter(int expectedBytes, @Nullable List<byte[]> parts) {
    this.bytes = new byte[expectedBytes];
    this.parts = parts;
  }

  /** A writer whose result is taken with {@link #toParts}. */
  static ByteWriter sharing(int expectedBytes) {
    return new ByteWriter(Math.min(expectedBytes, LEAST_SHARED_BYTES), new ArrayList<>());
  }

  /** Writes an array that will never change. */
  void writeUnchanging(byte[] source) {
    if (parts == null || source.length < LEAST_SHARED_BYTES) {
      writeBytes(source, 0, source.length);
      return;
    }
    parts.add(Arrays.copyOf(bytes, size));
    parts.add(source);
    size = 0;
  }

  /** The bytes written, in order. The writer must not be used afterwards. */
  List<byte[]> toParts() {
    Objects.requireNonNull(parts).add(toArray());
    return parts;
  }

  public void writeByte(int value) {
    int at = advance(1);
    bytes[at] = (byte) value;
  }

  public void writeInt(int value) {
    int at = advance(Integer.BYTES);
    Bytes.setInt(bytes, at, value);
  }

  public void writeLong(long value) {
    int at = advance(Long.BYTES);
    Bytes.setLong(bytes, at, value);
  }

  /** Writes 32 bits as an unsigned varint: seven bits a byte, low bits first. */
  public void writeCount(int value) {
    int rest = value;
    for (; (rest & ~0x7F) != 0; rest >>>= 7) {
      writeByte(rest | 0x80);
    }
    writeByte(rest);
  }

  /** Writes a count, and as many varints. */
  public void writeVarints(int[] values) {
    writeCount(values.length);
    for (int value : values) {
      writeCount(value);
    }
  }

  /** Writes a count, and as many longs. */
  public void writeLongs(long[] values) {
    writeCount(values.length);
    for (long value : values) {
      writeLong(value);
    }
  }

  public void writeBytes(byte[] source, int offset, int length) {
    int at = advance(length);
    System.arraycopy(source, offset, bytes, at, length);
  }

  /** The bytes written. The writer must not be used afterwards. */
  public byte[] toArray() {
    return size == bytes.length ? bytes : Arrays.copyOf(bytes, size);
  }

  private int advance(int length) {
    int at = size;
    size = Math.addExact(size, length);
    if (size > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(size, 2 * bytes.length));
    }
    return at;
  }
}
