package dev.permacode.store;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;

/** A file that is flushed while it is still being made. */
final class FlushingOutput extends OutputStream {
  private static final int LEAST_BYTES_A_FLUSH = 3 << 20;

  private final FileChannel channel;
  private final OutputStream out;
  private final EarlyFlush early;
  private long unflushedBytes;

  FlushingOutput(FileChannel channel) {
    this.channel = channel;
    this.early = new EarlyFlush(() -> channel.force(false));
    this.out = Channels.newOutputStream(channel);
  }

  @Override
  public void write(int oneByte) throws IOException {
    out.write(oneByte);
  }

  @Override
  public void write(byte[] source, int start, int length) throws IOException {
    out.write(source, start, length);
    unflushedBytes += length;
    if (unflushedBytes >= LEAST_BYTES_A_FLUSH && early.start()) {
      unflushedBytes = 0;
    }
  }

  /** Returns once all of the file is on the disk. */
  void finish() throws IOException {
    channel.force(true);
    early.await();
  }
}
