package dev.permacode.formats.parquet;

import dev.permacode.formats.Source;
import dev.permacode.store.ReadOnlyChannel;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;

/** Reads one range of a file after another, each from front to back and never past its end. */
final class RangeReader implements AutoCloseable {
  /** The JDK copies each read through a buffer of its size, which should stay in the cache. */
  private static final int READ_BYTES = 256 << 10;

  private final Source source;
  private final ReadOnlyChannel channel;
  private final boolean coversFile;
  private final Buffer buffer = new Buffer();

  /** Holds, from {@link #position} to {@link #limit}, the bytes just before {@link #nextRead}. */
  private byte[] bytes = new byte[Buffer.SLACK];

  private int position;
  private int limit;
  private long nextRead;
  private long rangeEnd;

  RangeReader(Source source) {
    this(source, false);
  }

  /** If the ranges will cover most of the file in order, each is fetched before it is selected. */
  RangeReader(Source source, boolean coversFile) {
    this.source = source;
    this.coversFile = coversFile;
    channel = source.open();
  }

  void select(long start, long length) {
    if (start < 0 || length < 0 || length > source.sizeBytes() - start) {
      throw BadData.damaged("its footer points outside the file");
    }
    position = limit;
    nextRead = start;
    rangeEnd = start + length;
    if (!coversFile) {
      channel.expect(start, rangeEnd);
    }
  }

  long remaining() {
    return rangeEnd - nextRead + limit - position;
  }

  /** The range's next bytes, which the next call may overwrite. */
  Slice take(int length) {
    if (length < 0 || length > remaining()) {
      throw BadData.damaged("a page or footer is longer than the room it has");
    }
    if (length > limit - position) {
      fill(length);
    }
    position += length;
    return new Slice(bytes, position - length, length);
  }

  void copyRemaining(OutputStream out) throws IOException {
    while (remaining() > 0) {
      Slice next = take((int) Math.min(remaining(), READ_BYTES));
      out.write(next.bytes(), next.position(), next.remaining());
    }
  }

  private void fill(int needed) {
    int wanted = (int) Math.min(remaining(), Math.max(needed, READ_BYTES));
    byte[] old = bytes;
    bytes = buffer.atLeast(wanted);
    limit -= position;
    System.arraycopy(old, position, bytes, 0, limit);
    position = 0;
    try {
      while (limit < wanted) {
        int length = Math.min(wanted - limit, READ_BYTES);
        int read = channel.position(nextRead).read(ByteBuffer.wrap(bytes, limit, length));
        if (read < 0) {
          throw source.changed();
        }
        limit += read;
        nextRead += read;
      }
    } catch (IOException e) {
      throw source.unreadable(e);
    }
  }

  @Override
  public void close() {
    bytes = new byte[0];
    buffer.close();
    try {
      channel.close();
    } catch (IOException e) {
      throw source.unreadable(e);
    }
  }
}
