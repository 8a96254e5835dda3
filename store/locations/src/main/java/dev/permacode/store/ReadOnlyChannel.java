package dev.permacode.store;

import java.nio.ByteBuffer;
import java.nio.channels.NonWritableChannelException;
import java.nio.channels.SeekableByteChannel;

/** A channel over a file of a known size, which can be told what to fetch ahead. */
public abstract class ReadOnlyChannel implements SeekableByteChannel {
  private final long sizeBytes;
  private volatile long position;

  protected ReadOnlyChannel(long sizeBytes) {
    this.sizeBytes = sizeBytes;
  }

  /**
   * Says which bytes are likely to be read next, in order. Until then that is the whole file. It
   * changes only the time that reads take.
   */
  public abstract void expect(long start, long end);

  @Override
  public final long position() {
    return position;
  }

  @Override
  public final SeekableByteChannel position(long newPosition) {
    position = newPosition;
    return this;
  }

  @Override
  public final long size() {
    return sizeBytes;
  }

  @Override
  public final int write(ByteBuffer from) {
    throw new NonWritableChannelException();
  }

  @Override
  public final SeekableByteChannel truncate(long size) {
    throw new NonWritableChannelException();
  }
}
