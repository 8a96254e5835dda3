package dev.permacode.formats.bitmap;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;

/**
 * A file's little-endian numbers, from the front. A failure to read is an {@link
 * UncheckedIOException}, and an end that comes too soon a {@link BufferUnderflowException}.
 */
final class FileBytes {
  private static final int READ_BYTES = 64 << 10;

  private final InputStream file;
  private long unread;
  private ByteBuffer buffer = ByteBuffer.allocate(0);

  FileBytes(InputStream file, long sizeBytes) {
    this.file = file;
    unread = sizeBytes;
  }

  /** For bytes that are in memory already. */
  FileBytes(ByteBuffer all) {
    this(InputStream.nullInputStream(), 0);
    buffer = all.slice().order(LITTLE_ENDIAN);
  }

  long remaining() {
    return buffer.remaining() + unread;
  }

  byte get() {
    return holding(Byte.BYTES).get();
  }

  char getChar() {
    return holding(Character.BYTES).getChar();
  }

  int getInt() {
    return holding(Integer.BYTES).getInt();
  }

  long getLong() {
    return holding(Long.BYTES).getLong();
  }

  /** The next bytes, which last until the next call. */
  ByteBuffer take(int bytes) {
    int start = holding(bytes).position();
    return buffer.position(start + bytes).slice(start, bytes).order(LITTLE_ENDIAN);
  }

  void getChars(char[] into, int start, int count) {
    take(Character.BYTES * count).asCharBuffer().get(into, start, count);
  }

  private ByteBuffer holding(int bytes) {
    if (bytes > remaining()) {
      throw new BufferUnderflowException();
    }
    if (bytes > buffer.remaining()) {
      int size = (int) Math.min(remaining(), Math.max(bytes, READ_BYTES));
      buffer =
          size <= buffer.capacity()
              ? buffer.compact()
              : ByteBuffer.allocate(size).order(LITTLE_ENDIAN).put(buffer);
      int wanted = size - buffer.position();
      try {
        int read = file.readNBytes(buffer.array(), buffer.position(), wanted);
        buffer.position(buffer.position() + read).flip();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      unread -= wanted;
    }
    return buffer;
  }
}
