package dev.permacode.consensus;

import dev.permacode.core.env.Disk;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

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

  /** The CRC32C of the file's first bytes, as they are on the disk. */
  static int checksum(Disk disk, String name, long bytes) {
    try (Disk.File file = disk.openUncached(name);
        CheckedInputStream in = new CheckedInputStream(new FileStream(file, bytes), new CRC32C())) {
      in.transferTo(OutputStream.nullOutputStream());
      return (int) in.getChecksum().getValue();
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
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
