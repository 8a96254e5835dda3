package dev.permacode.bench.timeline;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** A file of /proc that stays open, because opening costs several times as much as reading. */
final class ProcFile implements Closeable {
  private final FileChannel channel;
  private final ByteBuffer buffer;

  ProcFile(Path path, int mostBytes) throws IOException {
    channel = FileChannel.open(path);
    buffer = ByteBuffer.allocate(mostBytes);
  }

  /** Fails if the file is of a thread that has ended. */
  String read() throws IOException {
    channel.read(buffer.clear(), 0);
    return new String(buffer.array(), 0, buffer.position(), ISO_8859_1);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
