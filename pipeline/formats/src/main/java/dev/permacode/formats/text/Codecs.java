package dev.permacode.formats.text;

import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import dev.permacode.formats.Source;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.zip.Deflater;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4FrameOutputStream;
import net.jpountz.xxhash.XXHashFactory;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorOutputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorOutputStream;
import org.apache.commons.compress.compressors.gzip.GzipParameters;
import org.apache.commons.compress.compressors.lz4.FramedLZ4CompressorInputStream;
import org.tukaani.xz.ArrayCache;
import org.tukaani.xz.LZMA2Options;
import org.tukaani.xz.XZInputStream;
import org.tukaani.xz.XZOutputStream;
import org.xerial.snappy.SnappyFramedInputStream;
import org.xerial.snappy.SnappyFramedOutputStream;

/** The codecs that a library's streams provide. */
final class Codecs {
  private static final int READ_BYTES = 1 << 16;

  private Codecs() {}

  static InputStream buffered(InputStream stored) {
    return new BufferedInputStream(stored, READ_BYTES);
  }

  static final class None implements CompressionCodec {
    @Override
    public InputStream decompress(InputStream stored, Source source) {
      return stored;
    }

    @Override
    public OutputStream compress(OutputStream stored) {
      return stored;
    }
  }

  record Gzip(boolean mayBePadded) implements CompressionCodec {
    private static final int DEFLATE_BYTES = 1 << 14;

    @Override
    public InputStream decompress(InputStream stored, Source source) {
      return new GzipMembers(stored, mayBePadded);
    }

    @Override
    public OutputStream compress(OutputStream stored) throws IOException {
      GzipParameters parameters = new GzipParameters();
      parameters.setCompressionLevel(Deflater.BEST_SPEED);
      parameters.setBufferSize(DEFLATE_BYTES);
      return new GzipCompressorOutputStream(stored, parameters);
    }
  }

  static final class Zstandard implements CompressionCodec {
    private static final int LARGEST_WINDOW_BITS = 31;

    @Override
    public InputStream decompress(InputStream stored, Source source) throws IOException {
      return new ZstdInputStreamNoFinalizer(
              new ZstdFrames(buffered(stored), source), RecyclingBufferPool.INSTANCE)
          .setLongMax(LARGEST_WINDOW_BITS);
    }

    @Override
    public OutputStream compress(OutputStream stored) throws IOException {
      return new ZstdOutputStreamNoFinalizer(stored, RecyclingBufferPool.INSTANCE, 1)
          .setChecksum(true);
    }
  }

  static final class Bzip2 implements CompressionCodec {
    @Override
    public InputStream decompress(InputStream stored, Source source) throws IOException {
      return new BZip2CompressorInputStream(buffered(stored), true);
    }

    @Override
    public OutputStream compress(OutputStream stored) throws IOException {
      return new BZip2CompressorOutputStream(stored, BZip2CompressorOutputStream.MIN_BLOCKSIZE);
    }
  }

  static final class Xz implements CompressionCodec {
    @Override
    public InputStream decompress(InputStream stored, Source source) throws IOException {
      WindowMemory memory = new WindowMemory(source);
      ArrayCache counted =
          new ArrayCache() {
            @Override
            public byte[] getByteArray(int size, boolean fillWithZeros) {
              memory.checkFits(size, size);
              memory.reserve(size);
              return new byte[size];
            }
          };
      return new XZInputStream(buffered(stored), counted) {
        @Override
        public void close() throws IOException {
          memory.release();
          super.close();
        }
      };
    }

    @Override
    public OutputStream compress(OutputStream stored) throws IOException {
      return new XZOutputStream(stored, new LZMA2Options(LZMA2Options.PRESET_MIN));
    }
  }

  static final class Lz4Frames implements CompressionCodec {
    /** The faster library can't read blocks that refer to earlier ones, as Python's do. */
    @Override
    public InputStream decompress(InputStream stored, Source source) throws IOException {
      return new FramedLZ4CompressorInputStream(buffered(stored), true);
    }

    @Override
    public OutputStream compress(OutputStream stored) throws IOException {
      return new LZ4FrameOutputStream(
          stored,
          LZ4FrameOutputStream.BLOCKSIZE.SIZE_256KB,
          -1,
          LZ4Factory.safeInstance().fastCompressor(),
          XXHashFactory.safeInstance().hash32(),
          LZ4FrameOutputStream.FLG.Bits.BLOCK_INDEPENDENCE,
          LZ4FrameOutputStream.FLG.Bits.CONTENT_CHECKSUM);
    }
  }

  static final class SnappyFrames implements CompressionCodec {
    @Override
    public InputStream decompress(InputStream stored, Source source) throws IOException {
      return new SnappyFramedInputStream(new SnappyChunks(buffered(stored)));
    }

    @Override
    public OutputStream compress(OutputStream stored) throws IOException {
      return new SnappyFramedOutputStream(stored);
    }
  }
}
