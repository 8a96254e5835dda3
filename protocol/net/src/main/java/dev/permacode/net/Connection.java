package dev.permacode.net;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.security.Identity;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.nio.NioChannelOption;
import java.util.ArrayDeque;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import jdk.net.ExtendedSocketOptions;
import org.jspecify.annotations.Nullable;

/**
 * What both ends of a connection do: send and receive frames, and notice a peer that is gone. While
 * a call is open, an end that has sent nothing for a second sends a pulse. All state belongs to the
 * event loop.
 *
 * <p>Time is counted in ticks, so that a process that was paused doesn't blame its peers on waking.
 * An idle connection has none, and so costs only its memory. The kernel then watches the peer.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends in channelInactive.
abstract class Connection extends ChannelInboundHandlerAdapter implements FrameReader.Receiver {
  static final String CLOSED_BY_PEER = "it closed the connection";

  /** Under the time after which firewalls commonly forget a connection. */
  private static final int KEEP_ALIVE_SECONDS = 60;

  /** Ticks fall on multiples of this, so that a thread wakes once for hundreds of connections. */
  private static final long TICK_GRID_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  final Channel channel;
  final FrameWriter writer = new FrameWriter();

  private final FrameReader reader = new FrameReader(this);
  private final ArrayDeque<ByteBuf> unread = new ArrayDeque<>();
  private final int silenceLimitSeconds;
  private final @Nullable Tls tls;
  private @Nullable Identity identity;
  private boolean isTicking;
  private boolean hasSentSinceTick;
  private int silentSeconds;
  private long receivedBytes;
  private boolean greeted;
  private boolean deaf;
  private boolean writeScheduled;
  private String closeReason = CLOSED_BY_PEER;

  Connection(Channel channel, int silenceLimitSeconds, @Nullable Tls tls) {
    this.tls = tls;
    this.channel = channel;
    this.silenceLimitSeconds = silenceLimitSeconds;
  }

  /** Whether a request has crossed this connection, and its answer has not. */
  abstract boolean hasOpenCalls();

  abstract void everySecond();

  /** Whether it has something to time, though no call is open. */
  abstract boolean needsTicks();

  abstract void closed(String reason);

  /** The peer has proved who it is. The connection is then either greeted or refused. */
  abstract void meet(Identity peer);

  /** Ends the connection over a credential: the sentence says what is wrong, and what to do. */
  abstract void refuse(String sentence);

  /** Takes the channel over. */
  final void attach() {
    channel.config().setOption(ChannelOption.TCP_NODELAY, true);
    channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
    channel
        .config()
        .setOption(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE), KEEP_ALIVE_SECONDS);
    channel.config().setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(256, 2048, 1 << 18));
    channel.pipeline().addLast(this);
    if (tls != null) {
      tls.protect(this);
    }
  }

  final void identified(Identity peer) {
    identity = peer;
    meet(peer);
  }

  /** Until this is called, nothing is sent. */
  final void greet() {
    if (!greeted) {
      greeted = true;
      channel.writeAndFlush(Unpooled.wrappedBuffer(MessageFrame.PREAMBLE));
      write();
    }
  }

  /** Discards all that arrives from now on. */
  final void stopListening() {
    deaf = true;
    unread.forEach(ByteBuf::release);
    unread.clear();
    channel.config().setAutoRead(true);
  }

  final void send(MessageFrame frame) {
    send(frame, () -> {});
  }

  /** The callback runs when the frame has left, or never will. */
  final void send(MessageFrame frame, Runnable whenGone) {
    writer.add(frame, whenGone);
    hasSentSinceTick = true;
    wake();
    // Frames sent in one turn of the event loop share a system call.
    if (!writeScheduled) {
      writeScheduled = true;
      onLoop(
          () -> {
            writeScheduled = false;
            write();
          });
    }
  }

  /** Returns false if the transport is closed, and with it this connection. */
  final boolean onLoop(Runnable task) {
    try {
      channel.eventLoop().execute(task);
      return true;
    } catch (RejectedExecutionException closed) {
      return false;
    }
  }

  final void close(String reason) {
    if (channel.isOpen()) {
      closeReason = reason;
      channel.close();
    }
  }

  /** Reads on from a frame that was not admitted. */
  final void resumeReading() {
    try {
      while (!unread.isEmpty() && reader.read(unread.element())) {
        unread.remove().release();
      }
      channel.config().setAutoRead(unread.isEmpty());
    } catch (RuntimeException failure) {
      unreadable(failure);
    }
  }

  /** Ends the connection over what the peer sent. */
  void unreadable(RuntimeException failure) {
    close(String.valueOf(failure.getMessage()));
  }

  final long receivedBytes() {
    return receivedBytes;
  }

  private void write() {
    if (greeted) {
      writer.writeTo(channel);
    }
    if (!unread.isEmpty()) {
      resumeReading();
    }
  }

  final void wake() {
    if (!isTicking && channel.isActive()) {
      isTicking = true;
      long offGrid = Math.floorMod(System.nanoTime(), TICK_GRID_NANOS) - TICK_GRID_NANOS / 2;
      channel
          .eventLoop()
          .schedule(this::tick, TimeUnit.SECONDS.toNanos(1) - offGrid, TimeUnit.NANOSECONDS);
      checkCredential();
    }
  }

  private void tick() {
    if (!channel.isActive()) {
      return;
    }
    boolean paused = !unread.isEmpty();
    boolean busy = hasOpenCalls() || reader.isMidway();
    boolean peersTurn = busy && !(paused && channel.isWritable());
    silentSeconds = peersTurn ? silentSeconds + 1 : 0;
    if (silentSeconds > silenceLimitSeconds) {
      close("it has been silent for " + silenceLimitSeconds + " s");
      return;
    }
    if (busy && !hasSentSinceTick && writer.unsentBytes() == 0) {
      send(MessageFrame.of(MessageFrame.Kind.PULSE, 0, MessageFrame.EMPTY));
    }
    hasSentSinceTick = false;
    everySecond();
    isTicking = false;
    if (busy || paused || writer.unsentBytes() > 0 || !channel.isWritable() || needsTicks()) {
      wake();
    }
  }

  /** TLS looks at a certificate's dates only in the handshake. */
  private void checkCredential() {
    try {
      if (identity != null) {
        identity.checkDates();
      }
    } catch (PermacodeException expired) {
      identity = null;
      refuse(expired.getMessage());
    }
  }

  @Override
  public final void channelActive(ChannelHandlerContext context) {
    wake();
    if (tls == null) {
      greet();
    }
  }

  @Override
  public final void channelRead(ChannelHandlerContext context, Object bytes) {
    wake();
    if (deaf) {
      ((ByteBuf) bytes).release();
      return;
    }
    silentSeconds = 0;
    receivedBytes += ((ByteBuf) bytes).readableBytes();
    unread.add((ByteBuf) bytes);
    resumeReading();
  }

  @Override
  public final void channelWritabilityChanged(ChannelHandlerContext context) {
    if (channel.isWritable()) {
      write();
    }
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    if (tls == null) {
      close(String.valueOf(failure.getMessage()));
    } else {
      tls.failed(this, failure);
    }
  }

  @Override
  public final void channelInactive(ChannelHandlerContext context) {
    unread.forEach(ByteBuf::release);
    unread.clear();
    closed(closeReason);
    writer.close();
  }
}
