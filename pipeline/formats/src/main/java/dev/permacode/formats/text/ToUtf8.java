package dev.permacode.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.formats.Source;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CharsetEncoder;
import java.nio.charset.CoderResult;

/** Text of another encoding as UTF-8. It names the line of a byte that the encoding can't have. */
final class ToUtf8 extends BlockStream {
  private static final int BLOCK = 16 << 10;

  private final Source source;
  private final CharsetDecoder decoder;
  private final CharsetEncoder encoder = UTF_8.newEncoder();
  private final ByteBuffer stored = ByteBuffer.allocate(BLOCK);
  private final CharBuffer characters = CharBuffer.allocate(2 * BLOCK);
  private final ByteBuffer converted = ByteBuffer.allocate(6 * BLOCK);
  private long line = 1;
  private boolean ended;

  ToUtf8(InputStream in, Charset encoding, Source source) {
    super(in);
    this.source = source;
    decoder = encoding.newDecoder();
  }

  @Override
  boolean fill() throws IOException {
    if (ended) {
      return false;
    }
    int room = stored.remaining();
    int read = in.readNBytes(stored.array(), stored.position(), room);
    ended = read < room;
    stored.position(stored.position() + read).flip();
    CoderResult result = decoder.decode(stored, characters.clear(), ended);
    stored.compact();
    line += characters.flip().chars().filter(c -> c == '\n').count();
    if (result.isError() || encoder.reset().encode(characters, converted.clear(), true).isError()) {
      throw source.invalid(
          "line " + line,
          "it is not valid " + decoder.charset() + ", or was cut short. Check --encoding.");
    }
    serve(converted.array(), converted.position());
    return true;
  }
}
