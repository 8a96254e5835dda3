package dev.permacode.formats.text;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** Decompresses the next block on another core while the caller parses this one. */
final class ReadAhead implements ReadableByteChannel {
  private static final int BLOCK_BYTES = 1 << 20;
  private static final Executor THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("read-ahead-", 0).daemon().factory());

  private final InputStream in;
  private ByteBuffer current = ByteBuffer.allocate(BLOCK_BYTES).limit(0);
  private CompletableFuture<ByteBuffer> coming;
  private boolean open = true;

  ReadAhead(InputStream in) {
    this.in = in;
    coming = startFilling(new byte[BLOCK_BYTES]);
  }

  private CompletableFuture<ByteBuffer> startFilling(byte[] block) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return ByteBuffer.wrap(block, 0, in.readNBytes(block, 0, BLOCK_BYTES));
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        THREADS);
  }

  @Override
  public int read(ByteBuffer target) throws IOException {
    if (!current.hasRemaining()) {
      byte[] used = current.array();
      current = awaitBlock();
      coming = startFilling(used);
    }
    int count = Math.min(target.remaining(), current.remaining());
    target.put(current.array(), current.position(), count);
    current.position(current.position() + count);
    return current.limit() > 0 ? count : -1;
  }

  private ByteBuffer awaitBlock() throws IOException {
    try {
      return coming.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof UncheckedIOException failure) {
        throw failure.getCause();
      }
      throw e.getCause() instanceof RuntimeException failure ? failure : e;
    }
  }

  @Override
  public boolean isOpen() {
    return open;
  }

  @Override
  public void close() throws IOException {
    open = false;
    // A failure in a block that nobody asked for doesn't matter, but the thread must be done.
    coming.handle((_, _) -> true).join();
    in.close();
  }
}
