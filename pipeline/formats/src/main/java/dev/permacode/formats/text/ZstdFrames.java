package dev.permacode.formats.text;

import dev.permacode.formats.Source;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;

/**
 * Passes Zstandard's stored bytes on to the library, and follows their structure (RFC 8878). The
 * library takes a file for whole when it is cut soon after the start of a later frame, and takes
 * the memory for a frame's window without asking.
 */
final class ZstdFrames extends BlockStream {
  private static final long MAGIC = 0xFD2FB528L;
  private static final long SKIPPABLE_MAGIC = 0x184D2A50L;
  private static final int MOST_BLOCK_BYTES = 128 << 10;
  private static final int LEAST_STORED_BLOCK_BYTES = 4;
  private static final int REPEATED_BYTE_BLOCK = 1;
  private static final int[] DICTIONARY_ID_BYTES = {0, 1, 2, 4};

  private final Source source;
  private final WindowMemory memory;
  private final byte[] buffer = new byte[32 << 10];
  private int buffered;

  /** Bytes to pass on before the next header. */
  private long content;

  private boolean inFrame;
  private int checksumBytes;
  private long windowBytes;
  private long mostBytesMade;

  ZstdFrames(InputStream in, Source source) {
    super(in);
    this.source = source;
    memory = new WindowMemory(source);
  }

  @Override
  boolean fill() throws IOException {
    buffered = 0;
    if (content > 0) {
      take((int) Math.min(content, buffer.length));
      content -= buffered;
    } else if (inFrame) {
      readBlockHeader();
    } else {
      int first = in.read();
      if (first < 0) {
        return false;
      }
      buffer[buffered++] = (byte) first;
      readFrameHeader(takeNumber(3) << Byte.SIZE | first);
    }
    serve(buffer, buffered);
    return true;
  }

  private void readFrameHeader(long magic) throws IOException {
    if ((magic & ~15) == SKIPPABLE_MAGIC) {
      content = takeNumber(Integer.BYTES);
      return;
    }
    if (magic != MAGIC) {
      throw new IOException("a frame doesn't start as one");
    }
    int flags = (int) takeNumber(1);
    boolean singleSegment = (flags & 0x20) != 0;
    if (!singleSegment) {
      int window = (int) takeNumber(1);
      windowBytes = (8L + (window & 7)) << (7 + (window >> 3));
    }
    take(DICTIONARY_ID_BYTES[flags & 3]);
    long size = takeNumber(flags >> 6 > 0 ? 1 << (flags >> 6) : singleSegment ? 1 : 0);
    if (singleSegment) {
      windowBytes = size;
    }
    checksumBytes = (flags & 4) != 0 ? Integer.BYTES : 0;
    inFrame = true;
    mostBytesMade = 0;
    // Only as much of a window takes memory as has been filled.
    long mostInFile = source.sizeBytes() / LEAST_STORED_BLOCK_BYTES * MOST_BLOCK_BYTES;
    memory.reserve(Math.min(windowBytes, mostInFile));
  }

  private void readBlockHeader() throws IOException {
    long header = takeNumber(3);
    inFrame = (header & 1) == 0;
    content = (header >> 1 & 3) == REPEATED_BYTE_BLOCK ? 1 : header >> 3;
    content += inFrame ? 0 : checksumBytes;
    mostBytesMade += MOST_BLOCK_BYTES;
    memory.checkFits(Math.min(windowBytes, mostBytesMade), windowBytes);
  }

  private long takeNumber(int bytes) throws IOException {
    take(bytes);
    long number = 0;
    for (int i = 1; i <= bytes; i++) {
      number = number << Byte.SIZE | (buffer[buffered - i] & 0xff);
    }
    return number;
  }

  private void take(int bytes) throws IOException {
    if (in.readNBytes(buffer, buffered, bytes) < bytes) {
      throw new EOFException("it ends inside a frame");
    }
    buffered += bytes;
  }

  @Override
  public void close() throws IOException {
    memory.release();
    super.close();
  }
}
