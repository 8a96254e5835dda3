package dev.permacode.formats.parquet;

import dev.permacode.core.Bytes;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.xerial.snappy.Snappy;

/** Reads and writes the usual kinds of page in memory, so that the JIT compiles their loops. */
public final class PageRehearsal {
  private static final SchemaElement COLUMN = new SchemaElement("id").setType(Type.BYTE_ARRAY);

  /** Positions of one byte each, in a packed run of this many eights. */
  private static final int GROUPS = 63;

  private final int count;
  private final int size;
  private final byte[] stored;
  private final byte[] positions = new byte[2 + GROUPS * Byte.SIZE + Buffer.SLACK];
  private final Codes codes;

  /** For at least 256 values, and no nulls. */
  public PageRehearsal(Strings values) throws IOException {
    count = values.count();
    size = values.totalBytes() + count * Integer.BYTES;
    byte[] plain = new byte[size];
    for (int row = 0; row < count; row++) {
      int at = values.start(row) + row * Integer.BYTES;
      Bytes.setInt(plain, at, values.length(row));
      System.arraycopy(
          values.bytes(), values.start(row), plain, at + Integer.BYTES, values.length(row));
    }
    stored = Snappy.compress(plain);
    Random random = new Random(0);
    random.nextBytes(positions);
    positions[0] = Byte.SIZE;
    positions[1] = GROUPS << 1 | 1;
    codes = new Codes(random.longs(count, 1, Integer.MAX_VALUE).toArray());
  }

  /** Returns the values, and then some of them as a dictionary page gives them. */
  public Strings read() {
    Strings batch = new Strings(count, size);
    try (Buffer buffer = new Buffer()) {
      Slice page =
          Decompression.expand(
              CompressionCodec.SNAPPY, new Slice(stored, 0, stored.length), size, buffer);
      Values plain = Values.of(COLUMN, Encoding.PLAIN, page.fork(), null);
      for (int before = -1; before < batch.count() && batch.count() < count; ) {
        before = batch.count();
        plain.addTo(batch, ValueText.BYTES, Math.min(Strings.STRIDE, count - before));
      }
      Values.Dictionary dictionary = Values.Dictionary.read(COLUMN, page, count);
      Slice run = new Slice(positions, 0, positions.length - Buffer.SLACK);
      Values.of(COLUMN, Encoding.RLE_DICTIONARY, run, dictionary)
          .addTo(batch, ValueText.BYTES, GROUPS * Byte.SIZE);
    }
    return batch;
  }

  /** Returns how many codes went into the page. */
  public long write() {
    Iterator<Codes> batches = List.of(codes).iterator();
    try (CodeEncoder encoder = new CodeEncoder(() -> batches.hasNext() ? batches.next() : null)) {
      Page page = encoder.next(count);
      return page == null ? 0 : page.summary().rows();
    }
  }
}
