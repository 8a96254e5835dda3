package dev.permacode.formats.parquet;

import java.util.Arrays;
import org.apache.parquet.format.FileMetaData;
import shaded.parquet.org.apache.thrift.TBase;
import shaded.parquet.org.apache.thrift.TConfiguration;
import shaded.parquet.org.apache.thrift.TException;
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
      LosslessProtocol protocol = new LosslessProtocol(new RangeTransport(range));
      structure.read(protocol);
      if (structure instanceof FileMetaData footer) {
        protocol.keepNewerChunks(footer);
      }
      return structure;
    } catch (TException e) {
      throw BadData.damaged(what + " makes no sense", e);
    }
  }

  static byte[] write(TBase<?, ?> structure) {
    try (TMemoryBuffer buffer = new TMemoryBuffer(64)) {
      structure.write(new LosslessProtocol(buffer));
      return Arrays.copyOf(buffer.getArray(), buffer.length());
    } catch (TException e) {
      // Only what was read from an input can be incomplete.
      throw new BadData(
          "its footer has parts that this release can't copy. Use --codes-only, or --values-only.");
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
