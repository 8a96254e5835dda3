package dev.permacode.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.formats.Utf8;
import java.nio.charset.Charset;

/** An output's chunks in the encoding of the table that it copies. */
record FromUtf8(Chunks chunks, Charset encoding) implements Chunks {
  /** The style with its header in the encoding, and refusing values that the encoding lacks. */
  static OutputStyle adapt(OutputStyle style, Charset encoding) {
    return new OutputStyle(
        new String(style.header(), UTF_8).getBytes(encoding),
        style.copiesRows(),
        style.dropped(),
        style.openings(),
        style.none(),
        style.keepsEmptyLines(),
        style.closing(),
        style.lineBreak(),
        (bytes, start, end, out) -> {
          if (!Utf8.isValid(bytes, start, end - start)
              || !holds(encoding, new String(bytes, start, end - start, UTF_8))) {
            throw new BadRow(
                encoding + " can't hold the value. Use --values-only, which is UTF-8.");
          }
          style.values().write(bytes, start, end, out);
        });
  }

  /** An encoder also takes characters that it can only write as their lookalikes. */
  private static boolean holds(Charset encoding, String value) {
    return new String(value.getBytes(encoding), encoding).equals(value);
  }

  @Override
  public boolean fill(ChunkSink out) {
    ChunkSink rows = ChunkSink.borrow();
    boolean hasMore = chunks.fill(rows);
    byte[] converted = new String(rows.bytes(), 0, rows.size(), UTF_8).getBytes(encoding);
    rows.giveBack();
    out.add(converted, 0, converted.length);
    return hasMore;
  }

  @Override
  public void close() {
    chunks.close();
  }
}
