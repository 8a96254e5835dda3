package dev.permacode.formats;

import dev.permacode.core.Digests;
import dev.permacode.store.ReadOnlyChannel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.FileSystemException;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The checksums of a file's blocks, each as it was when first read. Every later read is held
 * against them, so no two passes over a file, in any format, can see different bytes.
 */
final class BlockChecksums {
  private static final int LEAST_BYTES = 16 << 10;
  private static final int MOST_BYTES = 1 << 20;
  private static final int BLOCKS_WANTED = 4096;
  private static final int UNREAD = 0;

  private final Source source;
  private final long fileBytes;
  private final int blockBytes;
  private final AtomicIntegerArray checksums;

  BlockChecksums(Source source, long fileBytes) {
    this.source = source;
    this.fileBytes = fileBytes;
    blockBytes = Math.clamp(Long.highestOneBit(fileBytes / BLOCKS_WANTED), LEAST_BYTES, MOST_BYTES);
    checksums = new AtomicIntegerArray(Math.toIntExact(Math.ceilDiv(fileBytes, blockBytes)));
  }

  /** The file itself is opened by the first read. */
  ReadOnlyChannel open() {
    return new CheckedChannel();
  }

  /** Stands for the blocks that the ranges touch. Only those that nobody has read are read now. */
  long fingerprint(List<Source.Range> ranges) throws IOException {
    long fingerprint = fileBytes;
    try (ReadOnlyChannel file = source.open()) {
      for (Source.Range range : ranges) {
        file.expect(range.start(), range.end());
        long end = Math.ceilDiv(Math.min(range.end(), fileBytes), blockBytes);
        for (int block = (int) (range.start() / blockBytes); block < end; block++) {
          if (checksums.get(block) == UNREAD) {
            file.position((long) block * blockBytes).read(ByteBuffer.allocate(1));
          }
          fingerprint = Digests.fold(fingerprint, checksums.get(block));
        }
      }
    }
    return fingerprint;
  }

  int[] seen() {
    return IntStream.range(0, checksums.length()).map(checksums::get).toArray();
  }

  void addSeen(int[] elsewhere) {
    for (int block = 0; block < elsewhere.length; block++) {
      if (elsewhere[block] != UNREAD) {
        see(block, elsewhere[block]);
      }
    }
  }

  private void see(int block, int checksum) {
    int first = checksums.compareAndExchange(block, UNREAD, checksum);
    if (first != UNREAD && first != checksum) {
      throw source.changed();
    }
  }

  /** Reads only whole blocks: straight into the caller's buffer, or else by way of its own. */
  private final class CheckedChannel extends ReadOnlyChannel {

    private final CRC32C checksum = new CRC32C();
    private ByteBuffer kept = ByteBuffer.allocate(0);
    private long keptStart = -1;
    private @Nullable SeekableByteChannel opened;
    private Source.Range expected = new Source.Range(0, fileBytes);
    private boolean closed;

    CheckedChannel() {
      super(fileBytes);
    }

    private synchronized SeekableByteChannel file() throws IOException {
      if (closed) {
        throw new ClosedChannelException();
      } else if (opened == null) {
        opened = source.openUnchecked();
        passOnExpected();
      }
      return opened;
    }

    @Override
    public int read(ByteBuffer into) throws IOException {
      long from = position();
      if (from >= fileBytes) {
        return -1;
      }
      int wanted = (int) Math.min(into.remaining(), fileBytes - from);
      int intoBlock = (int) (from % blockBytes);
      int length = from + wanted == fileBytes ? wanted : wanted - wanted % blockBytes;
      if (intoBlock == 0 && length > 0) {
        readBlocks(from, into.slice(into.position(), length));
        into.position(into.position() + length);
      } else {
        keep(from - intoBlock);
        length = Math.min(wanted, kept.limit() - intoBlock);
        into.put(kept.slice(intoBlock, length));
      }
      position(from + length);
      return length;
    }

    private void keep(long start) throws IOException {
      if (start != keptStart) {
        int length = (int) Math.min(blockBytes, fileBytes - start);
        kept = kept.capacity() < length ? ByteBuffer.allocate(length) : kept.clear().limit(length);
        keptStart = -1;
        readBlocks(start, kept);
        keptStart = start;
      }
    }

    private void readBlocks(long start, ByteBuffer into) throws IOException {
      SeekableByteChannel file = file().position(start);
      try {
        while (into.hasRemaining()) {
          if (file.read(into) < 0) {
            throw source.changed();
          }
        }
      } catch (FileSystemException e) {
        // A decompressor would blame the file for its store's trouble.
        throw source.unreadable(e);
      }
      int block = (int) (start / blockBytes);
      for (int at = 0; at < into.limit(); at += blockBytes, block++) {
        checksum.reset();
        checksum.update(into.slice(at, Math.min(blockBytes, into.limit() - at)));
        see(block, checksum.getValue() == UNREAD ? 1 : (int) checksum.getValue());
      }
    }

    @Override
    public synchronized void expect(long start, long end) {
      long blocks = Math.ceilDiv(Math.min(end, fileBytes), blockBytes);
      expected = new Source.Range(start - start % blockBytes, blocks * blockBytes);
      passOnExpected();
    }

    private void passOnExpected() {
      if (opened instanceof ReadOnlyChannel remote) {
        remote.expect(expected.start(), expected.end());
      }
    }

    @Override
    public synchronized boolean isOpen() {
      return !closed;
    }

    @Override
    public synchronized void close() throws IOException {
      closed = true;
      if (opened != null) {
        opened.close();
      }
    }
  }
}
