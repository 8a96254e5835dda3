package dev.permacode.store;

import java.io.*;
import java.lang.foreign.*;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.*;
import java.util.concurrent.ConcurrentLinkedDeque;

/** A trial: writes a table's drafts around the page cache, while a file named direct exists. */
final class TrialDirect extends OutputStream {
  private static final int BLOCK = 2 << 20;
  private static final ConcurrentLinkedDeque<ByteBuffer> POOL = new ConcurrentLinkedDeque<>();
  private final FileChannel direct;
  private final ByteBuffer block;
  private long at;

  static boolean isOn(Path file) {
    String path = file.toString();
    return path.contains("/lake/") && path.contains("pc-draft-")
        && Files.exists(Path.of(path.substring(0, path.indexOf("/lake/")), "direct"));
  }

  @SuppressWarnings("restricted")
  TrialDirect(Path file) throws IOException {
    try {
      direct = FileChannel.open(file, StandardOpenOption.WRITE,
          (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null));
      ByteBuffer kept = POOL.poll();
      if (kept == null) {
        MemorySegment memory = Arena.global().allocate(BLOCK, BLOCK);
        Linker linker = Linker.nativeLinker();
        var madvise = linker.downcallHandle(linker.defaultLookup().findOrThrow("madvise"),
            FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.ADDRESS, ValueLayout.JAVA_LONG, ValueLayout.JAVA_INT));
        int a = (int) madvise.invokeExact(memory, (long) BLOCK, 14);
        int b = (int) madvise.invokeExact(memory, (long) BLOCK, 4);
        kept = memory.asByteBuffer();
      }
      block = kept.clear();
    } catch (IOException e) {
      throw e;
    } catch (Throwable e) {
      throw new IOException(e);
    }
  }

  @Override
  public void write(int one) throws IOException {
    write(new byte[] {(byte) one}, 0, 1);
  }

  @Override
  public void write(byte[] from, int start, int length) throws IOException {
    while (length > 0) {
      int some = Math.min(length, block.remaining());
      block.put(from, start, some);
      start += some;
      length -= some;
      if (!block.hasRemaining()) {
        for (block.flip(); block.hasRemaining(); ) {
          at += direct.write(block, at);
        }
        block.clear();
      }
    }
  }

  void finish(FileChannel cached) throws IOException {
    for (block.flip(); block.hasRemaining(); ) {
      at += cached.write(block, at);
    }
    cached.force(true);
  }

  @Override
  public void close() throws IOException {
    direct.close();
    POOL.push(block);
  }
}
