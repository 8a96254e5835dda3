package dev.permacode.iceberg.io;

import java.io.EOFException;
import java.io.IOException;
import java.util.Arrays;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.InvalidNumberEncodingException;
import org.apache.avro.file.DataFileConstants;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.SeekableInputStream;

/**
 * Walks the blocks of an Avro file without decoding them. Avro's own reader takes a block that is
 * cut short for the end of the file, and reports nothing.
 */
final class AvroBlocks {
  private static final int BUFFER_BYTES = 64 << 10;

  private AvroBlocks() {}

  /** Refuses a file that doesn't end with a whole block. */
  static long rowsIn(InputFile file) {
    try (SeekableInputStream bytes = file.newStream()) {
      BinaryDecoder in =
          new DecoderFactory().configureDecoderBufferSize(BUFFER_BYTES).binaryDecoder(bytes, null);
      in.skipFixed(DataFileConstants.MAGIC.length);
      for (long entries = in.readMapStart(); entries > 0; entries = in.mapNext()) {
        for (long i = 0; i < 2 * entries; i++) {
          in.skipBytes();
        }
      }
      byte[] marker = readMarker(in);
      long rows = 0;
      while (!in.isEnd()) {
        rows += in.readLong();
        in.skipBytes();
        if (!Arrays.equals(marker, readMarker(in))) {
          throw Damage.of(file.location(), "a block doesn't end where it should");
        }
      }
      return rows;
    } catch (EOFException | InvalidNumberEncodingException | AvroRuntimeException cut) {
      throw Damage.of(file.location(), "it ends within a block");
    } catch (IOException e) {
      throw LocationFileIO.unchecked(e);
    }
  }

  private static byte[] readMarker(BinaryDecoder in) throws IOException {
    byte[] marker = new byte[DataFileConstants.SYNC_SIZE];
    in.readFixed(marker);
    return marker;
  }
}
