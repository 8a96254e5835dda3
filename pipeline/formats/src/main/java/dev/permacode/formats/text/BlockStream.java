package dev.permacode.formats.text;

import java.io.IOException;
import java.io.InputStream;

/** A stream that makes its bytes from another's, a block at a time. */
abstract class BlockStream extends InputStream {
  final InputStream in;
  private byte[] block = OutputStyle.NOTHING;
  private int position;
  private int limit;

  BlockStream(InputStream in) {
    this.in = in;
  }

  /** Makes the next block, which may be empty, and hands it to {@link #serve}. False at the end. */
  abstract boolean fill() throws IOException;

  final void serve(byte[] bytes, int length) {
    block = bytes;
    position = 0;
    limit = length;
  }

  private boolean hasMore() throws IOException {
    while (position == limit) {
      if (!fill()) {
        return false;
      }
    }
    return true;
  }

  @Override
  public final int read() throws IOException {
    return hasMore() ? block[position++] & 0xff : -1;
  }

  @Override
  public final int read(byte[] target, int offset, int length) throws IOException {
    if (length > 0 && !hasMore()) {
      return -1;
    }
    int count = Math.min(length, limit - position);
    System.arraycopy(block, position, target, offset, count);
    position += count;
    return count;
  }

  @Override
  public void close() throws IOException {
    in.close();
  }
}
