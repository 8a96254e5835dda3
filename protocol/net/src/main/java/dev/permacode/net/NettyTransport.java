package dev.permacode.net;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import dev.permacode.core.env.Transport;
import dev.permacode.core.security.Credential;
import dev.permacode.core.security.PortSecurity;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Calls over TCP. Each peer gets one connection for small messages and, when they are needed, a few
 * for large requests and a few for large replies, so that a heartbeat never waits behind megabytes.
 */
public final class NettyTransport implements Transport, AutoCloseable {
  private static final int CONNECT_TIMEOUT_MILLIS = 3_000;
  private static final int LOOK_UP_AGAIN_MILLIS = 250;
  private static final long DEFAULT_BUDGET_BYTES = 256L << 20;

  private enum Lane {
    SMALL(1),
    LARGE_REQUESTS(3),
    /** Apart from large requests, which a peer may leave unread while it is short of memory. */
    LARGE_REPLIES(3);

    final int maxConnections;

    Lane(int maxConnections) {
      this.maxConnections = maxConnections;
    }
  }

  private record Route(Address peer, Lane lane) {}

  private final ThreadFactory threadFactory = new DefaultThreadFactory("permacode-net", true);
  private final EventLoopGroup loops;
  private final @Nullable Tls tls;
  private final AddressChoice names;
  private final Map<Route, List<Outgoing>> routes = new ConcurrentHashMap<>();

  /** Uses up to that many daemon threads, each started when it first has a connection to serve. */
  public NettyTransport(int threads) {
    this(threads, null);
  }

  /** With a credential, it calls only nodes of that credential's cluster, and only over TLS. */
  public NettyTransport(int threads, @Nullable Credential credential) {
    this(threads, credential, InetAddress::getAllByName);
  }

  NettyTransport(int threads, @Nullable Credential credential, AddressChoice.Resolver resolver) {
    names = new AddressChoice(resolver);
    tls = credential == null ? null : Tls.forCalling(credential);
    loops = new MultiThreadIoEventLoopGroup(threads, threadFactory, NioIoHandler.newFactory());
  }

  /** With as many threads as a writer on so many cores needs. */
  public static NettyTransport forCores(int cores, @Nullable Credential credential) {
    return new NettyTransport(Math.min(8, 1 + Math.max(0, cores) / 4), credential);
  }

  /** Listens on loopback, in plain text, with a budget of 256 MiB. */
  public NettyServer listen(Address address, Handler handler) {
    return listen(
        address,
        PortSecurity.LOOPBACK_ONLY,
        Service.whole((caller, request) -> handler.handle(request)),
        DEFAULT_BUDGET_BYTES);
  }

  /**
   * Answers calls on this transport's threads. A request counts against the budget until the
   * service's future completes, so it must complete in the end. Large requests past the budget stay
   * unread; small ones have as much again to themselves, and past that are refused. Replies count
   * against budgets of their own until they have left, which the service must heed.
   */
  public NettyServer listen(
      Address address, PortSecurity security, Service service, long budgetBytes) {
    return new NettyServer(loops, address, security, service, budgetBytes);
  }

  @Override
  public CompletableFuture<byte[]> call(Address to, byte[] request) {
    return call(to, List.of(request));
  }

  @Override
  public CompletableFuture<byte[]> call(Address to, List<byte[]> request) {
    long length = MessageFrame.length(request);
    if (length > MAX_MESSAGE_BYTES) {
      return CompletableFuture.failedFuture(
          PermacodeException.invalid(
              "A message of %d bytes is over the limit of %d."
                  .formatted(length, MAX_MESSAGE_BYTES)));
    }
    CompletableFuture<byte[]> reply = new CompletableFuture<>();
    Lane lane = length > MessageFrame.MAX_SMALL_BYTES ? Lane.LARGE_REQUESTS : Lane.SMALL;
    send(new Route(to, lane), MessageFrame.Kind.REQUEST, request, reply);
    return reply;
  }

  @Override
  public boolean prepare(Address to) {
    try {
      return leastBusy(new Route(to, Lane.SMALL)).keepOpen();
    } catch (ChannelException | PermacodeException aCallWillSay) {
      return false;
    }
  }

  private void send(
      Route route, MessageFrame.Kind kind, List<byte[]> body, CompletableFuture<byte[]> reply) {
    try {
      leastBusy(route).call(kind, body, reply);
    } catch (ChannelException noSocket) {
      reply.completeExceptionally(
          new PermacodeException(
              PermacodeException.Kind.UNAVAILABLE,
              "Cannot open a socket to " + route.peer() + ". Raise the limit on open files.",
              noSocket));
    } catch (PermacodeException ownCredentialUnusable) {
      reply.completeExceptionally(ownCredentialUnusable);
    }
  }

  private Outgoing leastBusy(Route route) {
    List<Outgoing> open = routes.computeIfAbsent(route, unused -> new ArrayList<>());
    synchronized (open) {
      open.removeIf(Outgoing::isSpent);
      Outgoing best = open.stream().min(Comparator.comparingInt(Outgoing::load)).orElse(null);
      if (best == null || (best.load() > 0 && open.size() < route.lane().maxConnections)) {
        best = dial(route.peer());
        open.add(best);
      }
      return best;
    }
  }

  private Outgoing dial(Address peer) {
    if (tls != null) {
      tls.checkOwnCredential();
    }
    Channel channel = new NioSocketChannel();
    channel.config().setConnectTimeoutMillis(CONNECT_TIMEOUT_MILLIS);

    Outgoing connection =
        new Outgoing(
            channel,
            tls,
            peer,
            (ticket, reply) ->
                send(claimsOf(channel), MessageFrame.Kind.CLAIM, List.of(ticket), reply));
    connection.attach();
    // Netty logs a stack trace if the loops end between the check and the listener.
    synchronized (loops) {
      if (loops.isShuttingDown()) {
        channel.unsafe().closeForcibly();
        connection.closed("this process is closing its connections");
        return connection;
      }
      orFail(connection, loops.register(channel));
    }
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(peer.host());
    if (literal != null) {
      connect(connection, new InetSocketAddress(literal, peer.port()));
    } else {
      // Looking up a name blocks, which neither the caller nor an event loop may do.
      threadFactory.newThread(() -> connectByName(connection, peer)).start();
    }
    return connection;
  }

  /** By IP address, since only the node that gave a ticket has its reply. */
  private static Route claimsOf(Channel channel) {
    InetSocketAddress remote = (InetSocketAddress) channel.remoteAddress();
    return new Route(
        new Address(remote.getAddress().getHostAddress(), remote.getPort()), Lane.LARGE_REPLIES);
  }

  private void connectByName(Outgoing connection, Address peer) {
    try {
      AddressChoice.Choice choice = names.choose(peer);
      connection.onLoop(() -> connection.askName(choice::keep));
      connect(connection, choice.remote);
      // A node's former address may swallow packets, and every call would wait for the timeout.
      while (!connection.firstWord.await(LOOK_UP_AGAIN_MILLIS, TimeUnit.MILLISECONDS)) {
        if (choice.isOutdated()) {
          fail(connection, "its name has moved to another address");
        }
      }
    } catch (UnknownHostException e) {
      fail(connection, "the host is unknown");
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private static void connect(Outgoing connection, InetSocketAddress remote) {
    if (!connection.onLoop(() -> orFail(connection, connection.channel.connect(remote)))) {
      connection.closed("this process is closing its connections");
    }
  }

  private static void orFail(Outgoing connection, ChannelFuture step) {
    step.addListener(
        done -> {
          if (!done.isSuccess()) {
            // Netty adds the address to the system's words, and the sentence already has it.
            fail(connection, String.valueOf(done.cause().getMessage()).split(": ", -1)[0]);
          }
        });
  }

  private static void fail(Outgoing connection, String reason) {
    connection.closed(reason);
    connection.close(reason);
  }

  /** Closes every connection and port, and fails the calls that are open. */
  @Override
  public void close() {
    Future<?> ended;
    synchronized (loops) {
      ended = loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }
    ended.awaitUninterruptibly(2, TimeUnit.SECONDS);
  }
}
