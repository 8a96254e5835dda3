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
  /** Zeros at the end are also what a crash leaves of a member, so it takes the user's word. */
  private final boolean mayBePadded;

  private final byte[] plain = new byte[64 << 10];
  private @Nullable InputStream member;
  private boolean isFirst = true;

  GzipMembers(InputStream stored, boolean mayBePadded) {
    super(Codecs.buffered(stored));
    this.mayBePadded = mayBePadded;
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
      throw new IOException(
          "it has zeros where a member should be; if they only pad its end, use --as-is");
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
