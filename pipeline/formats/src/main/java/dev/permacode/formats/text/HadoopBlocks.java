package dev.permacode.formats.text;

import dev.permacode.formats.Source;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Arrays;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import org.xerial.snappy.Snappy;

/**
 * How Hadoop frames LZ4 and Snappy: a block is its size, and then pieces, each after its stored
 * size, until they add up. There are no checksums.
 */
record HadoopBlocks(Shrinker shrinker, Expander expander) implements CompressionCodec {
  /** Hadoop's readers have 256 KiB for a piece, whether stored or expanded. */
  private static final int WRITTEN_BYTES = 128 << 10;

  private static final int MOST_BYTES = 32 << 20;

  interface Shrinker {
    byte[] shrink(byte[] plain) throws IOException;
  }

  /** Gives the size of the piece, which must fit in the room. */
  interface Expander {
    int expand(byte[] stored, byte[] into, int room) throws IOException;
  }

  static CompressionCodec lz4() {
    LZ4Factory lz4 = LZ4Factory.safeInstance();
    return new HadoopBlocks(
        lz4.fastCompressor()::compress,
        (stored, into, room) -> {
          try {
            return lz4.safeDecompressor().decompress(stored, 0, stored.length, into, 0, room);
          } catch (LZ4Exception e) {
            throw new IOException(e.getMessage(), e);
          }
        });
  }

  static CompressionCodec snappy() {
    return new HadoopBlocks(
        Snappy::compress,
        (stored, into, room) -> {
          // Snappy trusts the size that the data gives, and would write past the array's end.
          checkSize(Snappy.uncompressedLength(stored), room);
          return Snappy.uncompress(stored, 0, stored.length, into, 0);
        });
  }

  private static int checkSize(int size, int most) throws IOException {
    if (size < 0 || size > most) {
      throw new IOException("a block has an impossible size");
    }
    return size;
  }

  @Override
  public InputStream decompress(InputStream stored, Source source) {
    DataInputStream data = new DataInputStream(Codecs.buffered(stored));
    return new BlockStream(data) {
      private byte[] plain = OutputStyle.NOTHING;
      private int leftInBlock;

      @Override
      boolean fill() throws IOException {
        if (leftInBlock > 0) {
          byte[] piece = new byte[checkSize(data.readInt(), MOST_BYTES)];
          data.readFully(piece);
          int size = expander.expand(piece, plain, leftInBlock);
          leftInBlock -= size;
          serve(plain, size);
          return true;
        }
        data.mark(1);
        if (data.read() < 0) {
          return false;
        }
        data.reset();
        leftInBlock = checkSize(data.readInt(), MOST_BYTES);
        plain = plain.length < leftInBlock ? new byte[leftInBlock] : plain;
        return true;
      }
    };
  }

  @Override
  public OutputStream compress(OutputStream stored) {
    DataOutputStream data = new DataOutputStream(stored);
    return new FilterOutputStream(data) {
      @Override
      public void write(int oneByte) throws IOException {
        write(new byte[] {(byte) oneByte}, 0, 1);
      }

      @Override
      public void write(byte[] bytes, int start, int length) throws IOException {
        for (int at = start; at < start + length; at += WRITTEN_BYTES) {
          byte[] plain =
              Arrays.copyOfRange(bytes, at, Math.min(at + WRITTEN_BYTES, start + length));
          byte[] piece = shrinker.shrink(plain);
          data.writeInt(plain.length);
          data.writeInt(piece.length);
          data.write(piece);
        }
      }

      // A file with nothing in it is one empty block.
      @Override
      public void close() throws IOException {
        if (data.size() == 0) {
          data.writeInt(0);
        }
      }
    };
  }
}
