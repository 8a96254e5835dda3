package dev.permacode.formats.text;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.ReadableByteChannel;
import java.util.zip.Deflater;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorOutputStream;
import org.apache.commons.compress.compressors.gzip.GzipParameters;

/** What a text file may be wrapped in. */
enum Compression {
  NONE(""),
  GZIP(".gz"),
  ZSTD(".zst");

  private static final int READ_BYTES = 1 << 16;
  private static final int DEFLATE_BYTES = 1 << 14;

  final String ending;

  Compression(String ending) {
    this.ending = ending;
  }

  InputStream decompress(ReadableByteChannel file) throws IOException {
    InputStream in = Channels.newInputStream(file);
    return switch (this) {
      case NONE -> in;
      // The JDK's reader takes a damaged member after the first for the end of the file.
      case GZIP ->
          GzipCompressorInputStream.builder()
              .setInputStream(new BufferedInputStream(in, READ_BYTES))
              .setDecompressConcatenated(true)
              .get();
      case ZSTD -> Channels.newInputStream(new ZstdFrames(file));
    };
  }

  /**
   * Trades a chunk for a whole gzip member or Zstandard frame. Any number of them, end to end, are
   * a valid file.
   */
  Sink compress(Sink chunk) throws IOException {
    return switch (this) {
      case NONE -> chunk;
      case GZIP -> gzip(chunk);
      case ZSTD -> zstd(chunk);
    };
  }

  private static Sink gzip(Sink chunk) throws IOException {
    GzipParameters parameters = new GzipParameters();
    parameters.setCompressionLevel(Deflater.BEST_SPEED);
    parameters.setBufferSize(DEFLATE_BYTES);
    Sink member = Sink.borrow();
    try (OutputStream out = new GzipCompressorOutputStream(member.asStream(), parameters)) {
      out.write(chunk.bytes(), 0, chunk.size());
    }
    chunk.giveBack();
    return member;
  }

  private static Sink zstd(Sink chunk) {
    Sink frame = Sink.borrow();
    int mostBytes = (int) Zstd.compressBound(chunk.size());
    frame.reserve(mostBytes);
    try (ZstdCompressCtx context = new ZstdCompressCtx()) {
      context.setLevel(1).setChecksum(true);
      frame.advance(
          context.compressByteArray(frame.bytes(), 0, mostBytes, chunk.bytes(), 0, chunk.size()));
    }
    chunk.giveBack();
    return frame;
  }
}
