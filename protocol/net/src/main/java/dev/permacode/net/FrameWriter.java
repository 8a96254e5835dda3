package dev.permacode.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A connection's unsent frames. They move to native memory a chunk at a time, as the socket takes
 * them, so that a chunk is still in the cache when the kernel copies it.
 */
final class FrameWriter {
  private static final int CHUNK_BYTES = 256 << 10;

  private final ArrayDeque<Frame> queue = new ArrayDeque<>();
  private @Nullable Frame current;
  private int part;
  private int position;
  private long unsentBytes;
  private boolean writing;

  void add(Frame frame) {
    queue.add(frame);
    unsentBytes += size(frame.header());
  }

  /** Takes the frame back, unless it has begun to leave. */
  boolean withdraw(Frame.Header header) {
    boolean withdrawn = queue.removeIf(queued -> queued.header().equals(header));
    if (withdrawn) {
      unsentBytes -= size(header);
    }
    return withdrawn;
  }

  long unsentBytes() {
    return unsentBytes;
  }

  void writeTo(Channel channel) {
    // A flush reports changes of writability at once, which leads back here.
    if (writing) {
      return;
    }
    writing = true;
    try {
      while (unsentBytes > 0 && channel.isActive() && channel.isWritable()) {
        int capacity = (int) Math.min(unsentBytes, CHUNK_BYTES);
        ByteBuf chunk = channel.alloc().directBuffer(capacity, capacity);
        fill(chunk);
        unsentBytes -= chunk.readableBytes();
        channel.writeAndFlush(chunk).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
      }
    } finally {
      writing = false;
    }
  }

  private void fill(ByteBuf chunk) {
    while (chunk.writableBytes() >= (current == null ? Frame.Header.BYTES : 1)) {
      if (current == null) {
        current = queue.remove();
        chunk.writeBytes(current.header().toBytes());
      }
      List<byte[]> parts = current.parts();
      byte[] bytes = parts.get(part);
      int count = Math.min(bytes.length - position, chunk.writableBytes());
      chunk.writeBytes(bytes, position, count);
      position += count;
      // Empty parts go too, or a frame whose last byte fills the chunk would stay current.
      while (current != null && position == parts.get(part).length) {
        position = 0;
        part = (part + 1) % parts.size();
        current = part == 0 ? null : current;
      }
    }
  }

  private static long size(Frame.Header header) {
    return (long) Frame.Header.BYTES + header.length();
  }
}
