package dev.permacode.storage;

import dev.permacode.core.PermacodeException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Aligned memory for reading and writing around the page cache. */
final class BlockPool {
  private static final int LEAST_ALIGNMENT = 4096;
  private static final long MAX_BYTES = 256 << 20;
  private static final int MIN_BLOCK_BYTES = 256 << 10;
  private static final int MAX_BLOCK_BYTES = 4 << 20;

  /** One stretch of a file. */
  static final class Block {
    private @Nullable ByteBuffer memory;
    private int filled;

    private Block(ByteBuffer memory) {
      this.memory = memory;
    }

    /** Returns whether these were its last missing bytes. */
    synchronized boolean put(int at, byte[] from, int offset, int length) {
      memory().put(at, from, offset, length);
      filled += length;
      return filled == memory().capacity();
    }

    synchronized ByteBuffer memory() {
      if (memory == null) {
        throw PermacodeException.unavailable("The file is no longer being written.");
      }
      return memory.duplicate();
    }

    /** Returns false if the memory has gone to another block. */
    synchronized boolean get(int at, byte[] into, int offset, int length) {
      if (memory != null) {
        memory.get(at, into, offset, length);
      }
      return memory != null;
    }

    synchronized int filled() {
      return filled;
    }

    private synchronized @Nullable ByteBuffer giveUp() {
      ByteBuffer given = memory;
      memory = null;
      return given;
    }
  }

  /** What positions and lengths in a file must be multiples of. */
  final int alignment;

  final int blockBytes;

  /** How many blocks of one file may wait for the disk. */
  final int backlog;

  private final Queue<ByteBuffer> free = new ArrayDeque<>();

  private BlockPool(long fileSystemBlockBytes, long wantedBlockBytes, long backlogBytes) {
    this.alignment =
        Integer.highestOneBit(
            Math.clamp(fileSystemBlockBytes, LEAST_ALIGNMENT, NativeMemory.HUGE_PAGE_BYTES));
    this.blockBytes =
        Math.clamp(wantedBlockBytes, Math.max(MIN_BLOCK_BYTES, alignment), MAX_BLOCK_BYTES);
    this.backlog = (int) Math.max(1, backlogBytes / blockBytes);
  }

  /** A file's backlog may take a thirty-second of a node's heap. */
  static BlockPool forWrites(long memoryBytes, long fileSystemBlockBytes) {
    long bytes = Math.min(MAX_BYTES, memoryBytes / 32);
    return new BlockPool(fileSystemBlockBytes, Long.highestOneBit(bytes / 16), bytes);
  }

  /** Small blocks, one for each read that is under way. */
  static BlockPool forReads(long fileSystemBlockBytes) {
    return new BlockPool(fileSystemBlockBytes, MIN_BLOCK_BYTES, 0);
  }

  Block take() {
    ByteBuffer memory = reuse();
    return new Block(memory != null ? memory : allocate());
  }

  /** A disk takes a block twice as fast if it is in a few huge pages. */
  private ByteBuffer allocate() {
    return NativeMemory.allocate(blockBytes, Math.min(blockBytes, NativeMemory.HUGE_PAGE_BYTES))
        .asByteBuffer();
  }

  private synchronized @Nullable ByteBuffer reuse() {
    return free.poll();
  }

  /**
   * The block's bytes are no longer wanted. Its memory is kept, since no collector would hurry to
   * free it.
   */
  synchronized void release(Block block) {
    ByteBuffer memory = block.giveUp();
    if (memory != null) {
      free.add(memory);
    }
  }
}
