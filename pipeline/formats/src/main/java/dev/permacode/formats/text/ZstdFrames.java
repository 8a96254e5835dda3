package dev.permacode.formats.text;

import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;

/**
 * Decompresses Zstandard frames. The library's own stream takes a file for whole when it is cut
 * soon after the start of a later frame.
 */
final class ZstdFrames implements ReadableByteChannel {
  private static final int BUFFER_BYTES = 128 << 10;

  private final ReadableByteChannel file;
  private final ZstdDecompressCtx context = new ZstdDecompressCtx();
  private final Arena arena = Arena.ofShared();
  private final ByteBuffer compressed = arena.allocate(BUFFER_BYTES).asByteBuffer().limit(0);
  private final ByteBuffer plain = arena.allocate(BUFFER_BYTES).asByteBuffer();
  private boolean betweenFrames;

  ZstdFrames(ReadableByteChannel file) {
    this.file = file;
  }

  @Override
  public int read(ByteBuffer target) throws IOException {
    plain.clear().limit(Math.min(BUFFER_BYTES, target.remaining()));
    while (plain.position() == 0) {
      boolean ended = !compressed.hasRemaining() && !refill();
      if (ended && betweenFrames) {
        return -1;
      }
      try {
        betweenFrames = context.decompressDirectByteBufferStream(plain, compressed);
      } catch (ZstdException e) {
        throw new IOException(e.getMessage(), e);
      }
      if (ended && !betweenFrames && plain.position() == 0) {
        throw new EOFException("it ends inside a frame");
      }
    }
    target.put(plain.flip());
    return plain.limit();
  }

  private boolean refill() throws IOException {
    int read = file.read(compressed.clear());
    compressed.flip();
    return read >= 0;
  }

  @Override
  public boolean isOpen() {
    return arena.scope().isAlive();
  }

  @Override
  public void close() throws IOException {
    if (isOpen()) {
      try (file;
          arena) {
        context.close();
      }
    }
  }
}
