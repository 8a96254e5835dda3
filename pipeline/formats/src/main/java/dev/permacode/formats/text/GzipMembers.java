package dev.permacode.formats.text;

import java.io.IOException;
import java.io.InputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.input.CloseShieldInputStream;
import org.jspecify.annotations.Nullable;

/**
 * A gzip file's members, one after another. The JDK's reader takes a damaged member after the first
 * for the end of the file, and the library's takes padding for a damaged member.
 */
final class GzipMembers extends BlockStream {
  /** Zeros that don't fill up such a block are what a crash leaves of a member. */
  private static final int PADDED_BLOCK_BYTES = 512;

  private final boolean mayBePadded;
  private final byte[] plain = new byte[64 << 10];
  private @Nullable InputStream member;
  private boolean isFirst = true;

  GzipMembers(InputStream stored, long storedBytes) {
    super(Codecs.buffered(stored));
    mayBePadded = storedBytes % PADDED_BLOCK_BYTES == 0;
  }

  @Override
  boolean fill() throws IOException {
    if (member == null) {
      if (!isFirst && isAtEnd()) {
        return false;
      }
      isFirst = false;
      member =
          GzipCompressorInputStream.builder().setInputStream(CloseShieldInputStream.wrap(in)).get();
    }
    int read = member.read(plain);
    if (read < 0) {
      member.close();
      member = null;
    }
    serve(plain, Math.max(0, read));
    return true;
  }

  private boolean isAtEnd() throws IOException {
    in.mark(1);
    int next = in.read();
    if (next > 0) {
      in.reset();
      return false;
    }
    while (next == 0 && mayBePadded) {
      next = in.read();
    }
    if (next >= 0) {
      throw new IOException("it has zeros where a member should be");
    }
    return true;
  }

  @Override
  public void close() throws IOException {
    try (in) {
      if (member != null) {
        member.close();
      }
    }
  }
}
