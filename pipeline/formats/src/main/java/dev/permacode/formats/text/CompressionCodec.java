package dev.permacode.formats.text;

import dev.permacode.formats.Source;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/** Reads and writes one kind of {@link Compression}. */
interface CompressionCodec {
  /** The stream reads parts that were joined end to end, and fails if the last was cut short. */
  InputStream decompress(InputStream stored, Source source) throws IOException;

  /**
   * Compresses at the fastest level. Closing the stream ends the part. It may close {@code stored}
   * only if {@link #joinsParts}.
   */
  OutputStream compress(OutputStream stored) throws IOException;

  /** Whether other programs read parts that were joined, so that many cores can make them. */
  default boolean joinsParts() {
    return true;
  }

  /** Trades a chunk for a whole part. */
  default ChunkSink compress(ChunkSink chunk) throws IOException {
    ChunkSink part = ChunkSink.borrow();
    try (OutputStream out = compress(part.asStream())) {
      chunk.handOver(out);
    }
    return part;
  }
}
