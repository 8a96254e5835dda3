package dev.permacode.core.wire;

import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.OutputStream;

/** Where a value is encoded to. Bulk data goes round the encoder's buffer, to save a copy. */
final class Sink extends OutputStream {
  private static final int BUFFER_BYTES = 512;

  final CodedOutputStream coded;
  private final ByteWriter bytes;

  Sink(ByteWriter bytes) {
    this.bytes = bytes;
    this.coded = CodedOutputStream.newInstance(this, BUFFER_BYTES);
  }

  void writeBulk(byte[] unchanging) throws IOException {
    coded.flush();
    bytes.writeUnchanging(unchanging);
  }

  @Override
  public void write(int value) {
    bytes.writeByte(value);
  }

  @Override
  public void write(byte[] source, int offset, int length) {
    bytes.writeBytes(source, offset, length);
  }
}
