package dev.permacode.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.core.PermacodeException;
import dev.permacode.formats.Source;
import dev.permacode.store.ReadOnlyChannel;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.charset.Charset;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A buffer that slides over one span of a file, as UTF-8. Parsers work in it without copying. */
final class Window implements AutoCloseable {
  static final int MAX_ROW_BYTES = 16 << 20;
  private static final int FIRST_BYTES = 128 << 10;
  private static final int READ_AHEAD_AFTER_BYTES = 512 << 10;

  byte[] bytes;

  /** The first byte that has not been used. */
  int position;

  /** Where the bytes read so far stop. */
  int limit;

  /** Whether the span ends at {@link #limit}. */
  boolean ended;

  private final Source source;
  private final Compression compression;
  private final Charset encoding;
  private final Span span;
  private final ReadOnlyChannel channel;
  private @Nullable InputStream in;
  private long offsetOfBytes;
  private boolean readsAhead;

  Window(Source source, Compression compression, Charset encoding, Span span) {
    this.source = source;
    this.compression = compression;
    this.encoding = encoding;
    this.span = span;
    offsetOfBytes = span.start();
    bytes = new byte[Math.clamp(span.end() - span.start(), 1, FIRST_BYTES) + ByteSearch.SLACK];
    channel = source.open();
    boolean asStored = compression == Compression.NONE && encoding.equals(UTF_8);
    channel.expect(asStored ? span.start() : 0, span.end());
  }

  /** Put off until the first read, so that a failure finds the window ready to be closed. */
  private InputStream stream() throws IOException {
    if (in == null) {
      in = compression.codec().decompress(Channels.newInputStream(channel), source);
      if (!encoding.equals(UTF_8)) {
        in = new ToUtf8(in, encoding, source);
      }
      in.skipNBytes(span.start());
    }
    // A header or a small file isn't worth a second thread.
    if (compression != Compression.NONE && !readsAhead && offsetOfBytes > READ_AHEAD_AFTER_BYTES) {
      readsAhead = true;
      in = Channels.newInputStream(new ReadAhead(in));
    }
    return in;
  }

  /** Reads more, keeping what is unused, which moves to the front. */
  void refill() {
    int kept = limit - position;
    int capacity = bytes.length - ByteSearch.SLACK;
    if (kept == capacity) {
      if (kept >= MAX_ROW_BYTES) {
        throw new BadRow(
            "the row is longer than the most allowed, "
                + (MAX_ROW_BYTES >> 20)
                + " MiB. Look for a quote that is never closed, or for missing line breaks.");
      }
      capacity = Math.min(2 * capacity, MAX_ROW_BYTES);
      bytes = Arrays.copyOf(bytes, capacity + ByteSearch.SLACK);
    }
    System.arraycopy(bytes, position, bytes, 0, kept);
    offsetOfBytes += position;
    position = 0;
    long left = span.end() - offsetOf(kept);
    int wanted = (int) Math.min(capacity - kept, left);
    int read;
    try {
      read = stream().readNBytes(bytes, kept, wanted);
    } catch (IOException e) {
      throw failure(e);
    }
    limit = kept + read;
    ended = read < wanted || read == left;
  }

  /** Drops everything in the buffer and reads on. False at the end. */
  boolean nextBlock() {
    position = limit;
    if (!ended) {
      refill();
    }
    return position < limit;
  }

  /** Where in the file a position in the buffer is. */
  long offsetOf(int index) {
    return offsetOfBytes + index;
  }

  /** How far into the file on disk reading has come. */
  long filePosition() {
    return channel.position();
  }

  private PermacodeException failure(IOException cause) {
    source.checkUnchanged();
    if (compression == Compression.NONE) {
      return source.unreadable(cause);
    }
    return source.invalid(
        "it is cut short, corrupt or not a "
            + compression.ending
            + " file"
            + (cause.getMessage() == null ? "" : " (" + cause.getMessage() + ")")
            + ". Copy or write it again.");
  }

  @Override
  public void close() {
    try (channel) {
      if (in != null) {
        in.close();
      }
    } catch (IOException e) {
      throw source.unreadable(e);
    }
  }
}
