package dev.permacode.formats.parquet;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import dev.permacode.core.strings.SnappyBlock;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.zip.GZIPInputStream;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;
import org.apache.parquet.format.CompressionCodec;
import org.brotli.dec.BrotliInputStream;
import org.xerial.snappy.Snappy;

/** Expands pages. A codec's library is loaded only when a page needs it. */
final class Decompression {
  private static final int GZIP_BUFFER_BYTES = 32 << 10;

  /** A raw LZ4 block starts with a count of literal bytes, in its upper half, of at least 1. */
  private static final int FIRST_RAW_TOKEN = 0x10;

  private Decompression() {}

  /** The page's content: in the buffer, or in place if it isn't compressed. */
  static Slice expand(CompressionCodec codec, Slice stored, int size, Buffer buffer) {
    // Checked before any memory is set aside for it.
    if (size < 0 || size > (long) mostExpansion(codec) * stored.remaining()) {
      throw wrongSize();
    }
    if (codec == CompressionCodec.UNCOMPRESSED || size == 0) {
      return stored.takeSlice(size);
    }
    byte[] content = buffer.atLeast(size);
    if (expandQuickly(codec, stored, content, size)) {
      return new Slice(content, 0, size);
    }
    try {
      if (expand(codec, stored.bytes(), stored.position(), stored.remaining(), content, size)
          != size) {
        throw wrongSize();
      }
    } catch (IOException | ZstdException | LZ4Exception e) {
      throw BadData.damaged("a page can't be decompressed", e);
    }
    return new Slice(content, 0, size);
  }

  /** Whatever this doesn't take is for the codec's library to judge. */
  private static boolean expandQuickly(
      CompressionCodec codec, Slice stored, byte[] content, int size) {

    if (codec == CompressionCodec.SNAPPY) {
      return SnappyBlock.expand(
          stored.bytes(), stored.position(), stored.remaining(), content, size);
    }
    return codec == CompressionCodec.ZSTD && CodeFrame.expand(stored, content, size);
  }

  private static long expand(
      CompressionCodec codec, byte[] stored, int start, int length, byte[] content, int size)
      throws IOException {
    return switch (codec) {
      // Snappy trusts the size that the data gives, and would write past the array's end.
      case SNAPPY ->
          Snappy.uncompressedLength(stored, start, length) == size
              ? Snappy.uncompress(stored, start, length, content, 0)
              : -1;
      case ZSTD -> Zstd.decompressByteArray(content, 0, size, stored, start, length);
      case LZ4_RAW -> lz4().decompress(stored, start, length, content, 0, size);
      case LZ4 -> expandOldLz4(stored, start, length, content, size);
      case BROTLI -> Brotli.expand(new ByteArrayInputStream(stored, start, length), content, size);
      case GZIP -> {
        try (InputStream in =
            new GZIPInputStream(
                new ByteArrayInputStream(stored, start, length), GZIP_BUFFER_BYTES)) {
          // Asking for one byte too many reaches the checksum at the end.
          yield in.readNBytes(content, 0, size + 1);
        }
      }
      default -> throw unsupported(codec);
    };
  }

  private static LZ4SafeDecompressor lz4() {
    return LZ4Factory.safeInstance().safeDecompressor();
  }

  /**
   * Under this name Spark writes Hadoop's blocks, each with its size and then pieces with theirs,
   * and fastparquet writes one raw block. The first byte tells them apart.
   */
  private static int expandOldLz4(
      byte[] bytes, int start, int storedBytes, byte[] content, int size) {
    if (Byte.toUnsignedInt(bytes[start]) >= FIRST_RAW_TOKEN) {
      return lz4().decompress(bytes, start, storedBytes, content, 0, size);
    }
    ByteBuffer stored = ByteBuffer.wrap(bytes, start, storedBytes);
    int made = 0;
    while (made < size) {
      int blockEnd = made + takeSize(stored, size - made);
      while (made < blockEnd) {
        int length = takeSize(stored, stored.remaining() - Integer.BYTES);
        made += lz4().decompress(bytes, stored.position(), length, content, made, blockEnd - made);
        stored.position(stored.position() + length);
      }
    }
    return made;
  }

  private static int takeSize(ByteBuffer stored, int most) {
    int size = stored.remaining() < Integer.BYTES ? -1 : stored.getInt();
    if (size < 0 || size > most) {
      throw wrongSize();
    }
    return size;
  }

  /** Apart, so that checking the class above doesn't load the library. */
  private static final class Brotli {
    static int expand(InputStream stored, byte[] content, int size) throws IOException {
      try (InputStream in = new BrotliInputStream(stored)) {
        return in.readNBytes(content, 0, size + 1);
      }
    }
  }

  /** The most bytes that one stored byte can stand for. */
  private static int mostExpansion(CompressionCodec codec) {
    return switch (codec) {
      case UNCOMPRESSED -> 1;
      case SNAPPY -> 22;
      case LZ4, LZ4_RAW -> 255;
      case GZIP -> 1032;
      case ZSTD -> 32768;
      case BROTLI -> 1 << 24;
      default -> throw unsupported(codec);
    };
  }

  private static BadData unsupported(CompressionCodec codec) {
    return new BadData(
        "it is compressed with " + codec + ". Write it with snappy, zstd, gzip or lz4_raw.");
  }

  private static BadData wrongSize() {
    return BadData.damaged("a page is not of the size that its header gives");
  }
}
