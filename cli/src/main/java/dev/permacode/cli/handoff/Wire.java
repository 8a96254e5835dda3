package dev.permacode.cli.handoff;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;

/** The messages between a {@link Front} and a worker: a kind, a length, and that many bytes. */
final class Wire implements Closeable {
  /** More than Linux allows for a command line. */
  private static final int MOST_BYTES = 16 << 20;

  /** An answer has the kind of its question. Builds that differ exchange only the first two. */
  enum Kind {
    /** The front's process id, and that id's namespace. */
    OFFER,
    DECLINE,
    /** For standard input, which comes as {@link #INPUT}. The answer is an error, or empty. */
    READ,
    INPUT,
    /** For standard output. The answer is an error, or empty. */
    OUTPUT,
    ERROR,
    /** What the front is to say if the worker ends. */
    ADVICE,
    /** The answer is empty unless a signal to stop has come. */
    ANY_SIGNAL,
    /** From the front, unasked. */
    SIGNAL,
    EXIT
  }

  /** One message. */
  static final class Message {
    final Kind kind;
    final byte[] bytes;

    private Message(Kind kind, byte[] bytes) {
      this.kind = kind;
      this.bytes = bytes;
    }

    String text() {
      return new String(bytes, UTF_8);
    }
  }

  private final SocketChannel channel;

  Wire(SocketChannel channel) {
    this.channel = channel;
  }

  void send(Kind kind, String text) throws IOException {
    send(kind, ByteBuffer.wrap(text.getBytes(UTF_8)));
  }

  @SuppressWarnings("EnumOrdinal") // Both ends are of one build.
  synchronized void send(Kind kind, ByteBuffer bytes) throws IOException {
    ByteBuffer head =
        ByteBuffer.allocate(5).put((byte) kind.ordinal()).putInt(bytes.remaining()).flip();
    while (head.hasRemaining() || bytes.hasRemaining()) {
      channel.write(new ByteBuffer[] {head, bytes});
    }
  }

  Message receive() throws IOException {
    ByteBuffer head = read(5);
    int kind = head.get(0);
    int length = head.getInt(1);
    if (kind < 0 || kind >= Kind.values().length || length < 0 || length > MOST_BYTES) {
      throw new IOException("not a message of this build");
    }
    return new Message(Kind.values()[kind], read(length).array());
  }

  private ByteBuffer read(int length) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(length);
    while (bytes.hasRemaining()) {
      if (channel.read(bytes) < 0) {
        throw new EOFException();
      }
    }
    return bytes;
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
