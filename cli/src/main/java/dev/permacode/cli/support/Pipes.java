package dev.permacode.cli.support;

import dev.permacode.pipeline.support.BlockOutput;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.concurrent.locks.LockSupport;

/**
 * Standard input and output, which a parent may have left in non-blocking mode. Java's streams fail
 * when such a pipe is empty or full, where its channels move no bytes.
 */
public final class Pipes {
  private static final int BUFFER_BYTES = 64 << 10;
  private static final long WAIT_NANOS = 1_000_000;

  private Pipes() {}

  public static void copyInput(OutputStream to) throws IOException {
    FileChannel in = new FileInputStream(FileDescriptor.in).getChannel();
    ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
    for (int read; (read = in.read(buffer.clear())) >= 0; ) {
      to.write(buffer.array(), 0, read);
      waitIfNone(read);
    }
  }

  /** Unlike {@code System.out}, it hides no errors. */
  public static OutputStream output(FileDescriptor stream) {
    FileChannel out = new FileOutputStream(stream).getChannel();
    return new BlockOutput() {
      @Override
      protected void write(ByteBuffer rest) throws IOException {
        while (rest.hasRemaining()) {
          waitIfNone(out.write(rest));
        }
      }
    };
  }

  private static void waitIfNone(int bytesMoved) {
    if (bytesMoved == 0) {
      LockSupport.parkNanos(WAIT_NANOS);
    }
  }
}
