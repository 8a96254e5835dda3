package dev.permacode.formats.text;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;

/**
 * Passes framed Snappy's stored bytes on to the library, and follows their chunks. No checksum
 * covers a chunk's type, and the library would skip rows whose type has become a reserved one.
 */
final class SnappyChunks extends BlockStream {
  private static final int HEADER_BYTES = 4;
  private static final int FIRST_SKIPPABLE = 0x80;
  private static final int S2_INDEX = 0x99;
  private static final int PADDING = 0xfe;

  private final byte[] buffer = new byte[32 << 10];

  /** Bytes to pass on before the next header. */
  private int content;

  SnappyChunks(InputStream in) {
    super(in);
  }

  @Override
  boolean fill() throws IOException {
    int wanted = content > 0 ? Math.min(content, buffer.length) : HEADER_BYTES;
    int read = in.readNBytes(buffer, 0, wanted);
    if (read == 0 && content == 0) {
      return false;
    }
    if (read < wanted) {
      throw new EOFException("it ends inside a chunk");
    }
    content = content > 0 ? content - read : readHeader();
    serve(buffer, read);
    return true;
  }

  private int readHeader() throws IOException {
    int type = buffer[0] & 0xff;
    if (type >= FIRST_SKIPPABLE && type < PADDING && type != S2_INDEX) {
      throw new IOException("a chunk has an unknown type");
    }
    return (buffer[1] & 0xff) | (buffer[2] & 0xff) << 8 | (buffer[3] & 0xff) << 16;
  }
}
