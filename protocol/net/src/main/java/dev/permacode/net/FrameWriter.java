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

  private record Entry(MessageFrame frame, Runnable whenGone) {}

  private final ArrayDeque<Entry> queue = new ArrayDeque<>();
  private @Nullable Entry current;
  private int part;
  private int position;
  private long unsentBytes;
  private long sentBytes;
  private boolean writing;
  private boolean closed;

  void add(MessageFrame frame, Runnable whenGone) {
    if (closed) {
      whenGone.run();
    } else {
      queue.add(new Entry(frame, whenGone));
      unsentBytes += size(frame.header());
    }
  }

  /** Drops the frames that are here, and those that come. */
  void close() {
    closed = true;
    if (current != null) {
      queue.add(current);
    }
    current = null;
    unsentBytes = 0;
    while (!queue.isEmpty()) {
      queue.remove().whenGone().run();
    }
  }

  /** Takes the frame back, unless it has begun to leave. */
  boolean withdraw(MessageFrame.Header header) {
    boolean withdrawn = queue.removeIf(queued -> queued.frame().header().equals(header));
    if (withdrawn) {
      unsentBytes -= size(header);
    }
    return withdrawn;
  }

  long unsentBytes() {
    return unsentBytes;
  }

  int unsentFrames() {
    return queue.size();
  }

  long sentBytes() {
    return sentBytes;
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
        sentBytes += chunk.readableBytes();
        channel.writeAndFlush(chunk).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
      }
    } finally {
      writing = false;
    }
  }

  private void fill(ByteBuf chunk) {
    while (chunk.writableBytes() >= (current == null ? MessageFrame.Header.BYTES : 1)) {
      if (current == null) {
        current = queue.remove();
        chunk.writeBytes(current.frame().header().toBytes());
      }
      List<byte[]> parts = current.frame().parts();
      byte[] bytes = parts.get(part);
      int count = Math.min(bytes.length - position, chunk.writableBytes());
      chunk.writeBytes(bytes, position, count);
      position += count;
      // Empty parts go too, or a frame whose last byte fills the chunk would stay current.
      while (current != null && position == parts.get(part).length) {
        position = 0;
        part = (part + 1) % parts.size();
        if (part == 0) {
          current.whenGone().run();
          current = null;
        }
      }
    }
  }

  private static long size(MessageFrame.Header header) {
    return (long) MessageFrame.Header.BYTES + header.length();
  }
}
