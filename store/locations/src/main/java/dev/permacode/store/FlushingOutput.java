package dev.permacode.store;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/** Keeps the disk busy while a file is still being made, so that little is left for its end. */
final class FlushingOutput extends OutputStream {
  private static final int LEAST_BYTES_A_FLUSH = 3 << 20;

  private final FileChannel channel;
  private final OutputStream out;
  private Future<?> flushing = CompletableFuture.completedFuture(this);
  private long unflushedBytes;

  FlushingOutput(FileChannel channel) {
    this.channel = channel;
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
    if (unflushedBytes >= LEAST_BYTES_A_FLUSH && flushing.isDone()) {
      awaitFlush();
      unflushedBytes = 0;
      FutureTask<?> next =
          new FutureTask<>(
              () -> {
                channel.force(false);
                return this;
              });
      Thread.ofPlatform().name("flush").daemon().start(next);
      flushing = next;
    }
  }

  /** Returns once all of the file is on the disk. */
  void finish() throws IOException {
    channel.force(true);
    awaitFlush();
  }

  /** Linux tells of a failed write only once, so every flush's outcome counts. */
  private void awaitFlush() throws IOException {
    try {
      flushing.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("writing was interrupted");
    }
  }
}
