package dev.permacode.formats.bitmap;

import static dev.permacode.formats.bitmap.Buckets.require;

import dev.permacode.formats.Source;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.roaringbitmap.art.Art;
import org.roaringbitmap.art.Containers;
import org.roaringbitmap.longlong.Roaring64Bitmap;

/**
 * What Java's Roaring64Bitmap writes by default: a flag, a tree of keys, and their containers. It
 * has no specification, so the library reads it, whole and one file at a time.
 */
final class JavaTree {
  private static final byte NOT_EMPTY = 1;
  private static final int LEAST_BYTES_A_KEY = 18;

  /** The library's objects take several times their bytes. */
  private static final long MOST_BYTES = Runtime.getRuntime().maxMemory() / 16;

  private JavaTree() {}

  static boolean isEmpty(ByteBuffer whole) {
    return whole.remaining() == 1 && whole.get(whole.position()) == 0;
  }

  /** The same members in the portable form. */
  static FileBytes toPortable(FileBytes in, Source source) throws IOException {
    int size = (int) in.remaining();
    byte flag = in.get();
    if (flag == 0 && size == 1) {
      throw source.invalid(
          "it is damaged, or is an empty Roaring64Bitmap, whose one byte is also how other bitmaps begin. Write it with serializePortable.");
    }
    long keys = in.getLong();
    require(flag == NOT_EMPTY && keys > 0 && keys <= size / LEAST_BYTES_A_KEY);
    if (size > MOST_BYTES) {
      throw source.invalid(
          "it is damaged, or is a Roaring64Bitmap of over %d MiB. Write it with serializePortable, or give more --memory."
              .formatted(MOST_BYTES >> 20));
    }
    return new FileBytes(ByteBuffer.wrap(convert(in, size, keys)));
  }

  private static synchronized byte[] convert(FileBytes rest, int size, long keys)
      throws IOException {
    ByteBuffer file = ByteBuffer.allocate(size).put(NOT_EMPTY).putLong(Long.reverseBytes(keys));
    file.put(rest.take(file.remaining()));
    try {
      requireSaneSizes(file.position(1));
      Roaring64Bitmap bitmap = new Roaring64Bitmap();
      bitmap.deserialize(new DataInputStream(new ByteArrayInputStream(file.array())));
      require(bitmap.validate());
      ByteArrayOutputStream portable = new ByteArrayOutputStream();
      bitmap.serializePortable(new DataOutputStream(portable));
      return portable.toByteArray();
    } catch (RuntimeException | StackOverflowError damage) {
      throw new IOException(damage);
    }
  }

  /** The library allocates whatever a file tells it to, so it first reads through a guard. */
  private static void requireSaneSizes(ByteBuffer file) throws IOException {
    new Art().deserializeArt(new Sizes(file, false));
    new Containers().deserialize(new Sizes(file, true));
    require(!file.hasRemaining());
  }

  /** Each short is a count of children. Among the containers, each int is a length. */
  private record Sizes(ByteBuffer file, boolean ofContainers) implements DataInput {
    private static final int MOST_CHILDREN = 256;

    @Override
    public short readShort() throws IOException {
      short value = file.getShort();
      require(Short.reverseBytes(value) <= MOST_CHILDREN);
      return value;
    }

    @Override
    public int readInt() throws IOException {
      int value = file.getInt();
      long most = Math.max(file.capacity(), 1 << Bitmap.LOW_BITS);
      require(!ofContainers || Integer.reverseBytes(value) <= most);
      return value;
    }

    @Override
    public byte readByte() {
      return file.get();
    }

    @Override
    public char readChar() {
      return file.getChar();
    }

    @Override
    public long readLong() {
      return file.getLong();
    }

    @Override
    public void readFully(byte[] into) {
      file.get(into);
    }

    @Override
    public void readFully(byte[] into, int offset, int length) {
      file.get(into, offset, length);
    }

    @Override
    public int skipBytes(int count) {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean readBoolean() {
      throw new UnsupportedOperationException();
    }

    @Override
    public int readUnsignedByte() {
      throw new UnsupportedOperationException();
    }

    @Override
    public int readUnsignedShort() {
      throw new UnsupportedOperationException();
    }

    @Override
    public float readFloat() {
      throw new UnsupportedOperationException();
    }

    @Override
    public double readDouble() {
      throw new UnsupportedOperationException();
    }

    @Override
    public String readLine() {
      throw new UnsupportedOperationException();
    }

    @Override
    public String readUTF() {
      throw new UnsupportedOperationException();
    }
  }
}
