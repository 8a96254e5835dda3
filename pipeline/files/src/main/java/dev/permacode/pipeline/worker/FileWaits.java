package dev.permacode.pipeline.worker;

import dev.permacode.store.Location;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.SeekableByteChannel;
import org.jspecify.annotations.Nullable;

/**
 * One job's operations on mounted disks. The kernel counts bytes only for the whole process, so
 * this is what shows that a job's disk hangs while another job keeps its worker busy.
 */
final class FileWaits {
  @FunctionalInterface
  interface Operation<R extends @Nullable Object> {
    R run() throws IOException;
  }

  @FunctionalInterface
  interface Action {
    void run() throws IOException;
  }

  private int underWay;
  private boolean hasMoved;

  /** Whether the job waits for a disk, and none of its operations has ended since the last call. */
  synchronized boolean haveStoodStill() {
    boolean stood = underWay > 0 && !hasMoved;
    hasMoved = false;
    return stood;
  }

  private synchronized void begin() {
    underWay++;
  }

  private synchronized void end() {
    underWay--;
    hasMoved = true;
  }

  <R extends @Nullable Object> R get(Operation<R> operation) throws IOException {
    begin();
    try {
      return operation.run();
    } finally {
      end();
    }
  }

  void run(Action action) throws IOException {
    var _ =
        get(
            () -> {
              action.run();
              return true;
            });
  }

  /** For the contents of a draft that is under way. Only their writes wait for the disk. */
  Location.Contents over(Location.Contents contents) {
    return out -> {
      end();
      try {
        contents.writeTo(over(out));
      } finally {
        begin();
      }
    };
  }

  private OutputStream over(OutputStream out) {
    return new OutputStream() {
      @Override
      public void write(int one) throws IOException {
        run(() -> out.write(one));
      }

      @Override
      public void write(byte[] bytes, int start, int length) throws IOException {
        run(() -> out.write(bytes, start, length));
      }

      @Override
      public void flush() throws IOException {
        run(out::flush);
      }

      @Override
      public void close() throws IOException {
        run(out::close);
      }
    };
  }

  SeekableByteChannel over(SeekableByteChannel channel) {
    return new SeekableByteChannel() {
      @Override
      public int read(ByteBuffer into) throws IOException {
        return get(() -> channel.read(into));
      }

      @Override
      public int write(ByteBuffer from) throws IOException {
        return get(() -> channel.write(from));
      }

      @Override
      public long position() throws IOException {
        return channel.position();
      }

      @Override
      public SeekableByteChannel position(long position) throws IOException {
        channel.position(position);
        return this;
      }

      @Override
      public long size() throws IOException {
        return get(channel::size);
      }

      @Override
      public SeekableByteChannel truncate(long size) throws IOException {
        run(() -> channel.truncate(size));
        return this;
      }

      @Override
      public boolean isOpen() {
        return channel.isOpen();
      }

      @Override
      public void close() throws IOException {
        run(channel::close);
      }
    };
  }
}
