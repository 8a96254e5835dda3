package dev.permacode.consensus;

import dev.permacode.core.env.Disk;
import java.io.InputStream;

/** The first bytes of a file, in order. The disk's own failures pass through it. */
final class FileStream extends InputStream {
  private final Disk.File file;
  private final long size;
  private final byte[] buffer;
  private long position;
  private long bufferStart;
  private long bufferEnd;

  FileStream(Disk.File file, long size) {
    this.file = file;
    this.size = size;
    this.buffer = new byte[(int) Math.min(size, 1 << 18)];
  }

  long position() {
    return position;
  }

  @Override
  public int read() {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
  }

  @Override
  public int read(byte[] into, int offset, int length) {
    if (position == size) {
      return length == 0 ? 0 : -1;
    } else if (position == bufferEnd) {
      int more = (int) Math.min(buffer.length, size - position);
      file.read(position, buffer, 0, more);
      bufferStart = position;
      bufferEnd = position + more;
    }
    int count = (int) Math.min(length, bufferEnd - position);
    System.arraycopy(buffer, (int) (position - bufferStart), into, offset, count);
    position += count;
    return count;
  }
}
