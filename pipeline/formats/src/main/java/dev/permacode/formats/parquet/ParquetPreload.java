package dev.permacode.formats.parquet;

import dev.permacode.core.Bytes;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.PageEncodingStats;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.SizeStatistics;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;
import org.xerial.snappy.Snappy;

/** Gets the libraries loaded and the busiest loops compiled, before there is a file to read. */
public final class ParquetPreload {
  private static final int ROUNDS = 800;
  private static final int ROWS = 64;
  private static final int STORED_BYTES = 40;

  private ParquetPreload() {}

  public static void run() {
    var _ =
        List.of(
            Snappy.maxCompressedLength(0),
            new FileMetaData(),
            new LogicalType(),
            new RowGroup(),
            new ColumnChunk(),
            new ColumnMetaData(),
            new Statistics(),
            new PageEncodingStats(),
            new SizeStatistics(),
            new KeyValue(),
            new ColumnOrder(),
            new DictionaryPageHeader());
    readPages();
    writePages();
    var _ = String.valueOf(SparkSchema.parse("{\"fields\":[]}"));
  }

  private static void readPages() {
    SchemaElement column = new SchemaElement().setType(Type.BYTE_ARRAY);
    byte[] bytes = new byte[ROWS * STORED_BYTES];
    for (int at = 0; at < bytes.length; at += STORED_BYTES) {
      Bytes.setInt(bytes, at, STORED_BYTES - Integer.BYTES);
    }
    Slice page = new Slice(bytes, 0, bytes.length);
    // A width of 8 bits, and then one run of packed positions.
    byte[] positions = new byte[2 + ROWS + Buffer.SLACK];
    positions[0] = Byte.SIZE;
    positions[1] = ((ROWS / 8) << 1) | 1;
    Strings batch = new Strings(2 * ROWS, 2 * bytes.length);
    for (int round = 0; round < ROUNDS; round++) {
      batch.clear();
      Values.of(column, Encoding.PLAIN, page.fork(), null).addTo(batch, ValueText.BYTES, ROWS);
      Values.Dictionary dictionary = Values.Dictionary.read(column, page.fork(), ROWS);
      Values.of(column, Encoding.RLE_DICTIONARY, new Slice(positions, 0, 2 + ROWS), dictionary)
          .addTo(batch, ValueText.BYTES, ROWS);
    }
  }

  private static void writePages() {
    Codes codes = new Codes(LongStream.rangeClosed(1, ROWS).toArray());
    try (CodeEncoder encoder = new CodeEncoder(() -> codes)) {
      for (int round = 0; round < ROUNDS / 8; round++) {
        var _ = encoder.next(8 * ROWS);
      }
    }
  }
}
