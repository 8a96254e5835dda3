package dev.permacode.formats.parquet;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.formats.Utf8;
import java.nio.ByteBuffer;
import java.util.Arrays;
import shaded.parquet.org.apache.thrift.TBase;
import shaded.parquet.org.apache.thrift.TBaseHelper;
import shaded.parquet.org.apache.thrift.TConfiguration;
import shaded.parquet.org.apache.thrift.TException;
import shaded.parquet.org.apache.thrift.protocol.TCompactProtocol;
import shaded.parquet.org.apache.thrift.transport.TMemoryBuffer;
import shaded.parquet.org.apache.thrift.transport.TTransport;
import shaded.parquet.org.apache.thrift.transport.TTransportException;

/**
 * Reads and writes footers and page headers. The library's own helper for this would start a
 * logging framework, and let a damaged page header ask for 100 MB.
 */
final class Thrift {
  private Thrift() {}

  /** Fills the structure in from the range's next bytes. {@code what} names it in errors. */
  static <T extends TBase<?, ?>> T read(T structure, RangeReader range, String what) {
    try {
      structure.read(new KeepingBytes(new RangeTransport(range)));
      return structure;
    } catch (TException e) {
      throw BadData.damaged(what + " makes no sense", e);
    }
  }

  static byte[] write(TBase<?, ?> structure) {
    try (TMemoryBuffer buffer = new TMemoryBuffer(64)) {
      structure.write(new KeepingBytes(buffer));
      return Arrays.copyOf(buffer.getArray(), buffer.length());
    } catch (TException e) {
      // Only what was read from an input can be incomplete.
      throw new BadData(
          "its footer has parts that this release can't copy. Use --codes-only, or --values-only.");
    }
  }

  /** Writers put any bytes in metadata, and an output must have the same. */
  private static final class KeepingBytes extends TCompactProtocol {
    /** Starts a string that has a character for each byte. No UTF-8 gives half a pair. */
    private static final String RAW = "\uDC00";

    KeepingBytes(TTransport transport) {
      super(transport);
    }

    @Override
    public String readString() throws TException {
      byte[] bytes = TBaseHelper.byteBufferToByteArray(readBinary());
      return Utf8.isValid(bytes, 0, bytes.length)
          ? new String(bytes, UTF_8)
          : RAW + new String(bytes, ISO_8859_1);
    }

    @Override
    public void writeString(String text) throws TException {
      writeBinary(
          ByteBuffer.wrap(
              text.startsWith(RAW)
                  ? text.substring(1).getBytes(ISO_8859_1)
                  : text.getBytes(UTF_8)));
    }
  }

  private static final class RangeTransport extends TTransport {
    private final RangeReader range;

    RangeTransport(RangeReader range) {
      this.range = range;
    }

    @Override
    public int read(byte[] into, int offset, int length) throws TTransportException {
      checkReadBytesAvailable(length);
      Slice next = range.take(length);
      System.arraycopy(next.bytes(), next.position(), into, offset, length);
      return length;
    }

    /** Thrift asks before it allocates a string or a list. */
    @Override
    public void checkReadBytesAvailable(long length) throws TTransportException {
      if (length < 0 || length > range.remaining()) {
        throw new TTransportException(TTransportException.END_OF_FILE);
      }
    }

    @Override
    public TConfiguration getConfiguration() {
      return TConfiguration.DEFAULT;
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean isOpen() {
      return true;
    }

    @Override
    public void open() {}

    @Override
    public void close() {}

    @Override
    public void updateKnownMessageSize(long size) {}

    @Override
    public void resetMessageSizeAndConsumedBytes(long size) {}
  }
}
