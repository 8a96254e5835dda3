package dev.permacode.pipeline.dataset;

import java.io.IOException;
import java.io.OutputStream;
import java.util.zip.CRC32C;

/** What a manifest says of a file, gathered while the file is written. */
final class Tally {
  final CRC32C checksum = new CRC32C();
  long bytes;
  long rows;

  OutputStream over(OutputStream out) {
    return new OutputStream() {
      @Override
      public void write(int oneByte) throws IOException {
        write(new byte[] {(byte) oneByte});
      }

      @Override
      public void write(byte[] source, int start, int length) throws IOException {
        checksum.update(source, start, length);
        bytes += length;
        out.write(source, start, length);
      }
    };
  }
}
