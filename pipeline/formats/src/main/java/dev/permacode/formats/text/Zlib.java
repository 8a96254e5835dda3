package dev.permacode.formats.text;

import dev.permacode.formats.Source;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.Inflater;

/** Hadoop's default codec. The JDK's reader stops in silence after the first of several streams. */
final class Zlib implements CompressionCodec {
  private static final int BLOCK_BYTES = 1 << 16;

  @Override
  public InputStream decompress(InputStream stored, Source source) {
    return new Streams(stored);
  }

  @Override
  public OutputStream compress(OutputStream stored) {
    return new DeflaterOutputStream(stored, new Deflater(Deflater.BEST_SPEED), BLOCK_BYTES) {
      @Override
      public void close() throws IOException {
        try {
          finish();
        } finally {
          def.end();
        }
      }
    };
  }

  @Override
  public boolean joinsParts() {
    return false;
  }

  private static final class Streams extends BlockStream {
    private final Inflater inflater = new Inflater();
    private final byte[] stored = new byte[BLOCK_BYTES];
    private final byte[] plain = new byte[BLOCK_BYTES];
    private int storedBytes;

    Streams(InputStream in) {
      super(in);
    }

    @Override
    boolean fill() throws IOException {
      int unused = inflater.getRemaining();
      if (unused == 0) {
        unused = storedBytes = in.readNBytes(stored, 0, BLOCK_BYTES);
      }
      if (inflater.finished()) {
        if (unused == 0) {
          return false;
        }
        inflater.reset();
      }
      inflater.setInput(stored, storedBytes - unused, unused);
      try {
        int made = inflater.inflate(plain);
        if (inflater.needsDictionary() || (made == 0 && unused == 0 && !inflater.finished())) {
          throw new EOFException("it ends inside a stream");
        }
        serve(plain, made);
        return true;
      } catch (DataFormatException e) {
        throw new IOException(e.getMessage(), e);
      }
    }

    @Override
    public void close() throws IOException {
      inflater.end();
      super.close();
    }
  }
}
