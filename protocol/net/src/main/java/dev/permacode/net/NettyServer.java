package dev.permacode.net;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import dev.permacode.core.security.Credential;
import dev.permacode.core.security.PortSecurity;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;

/** A listening port, made by {@link NettyTransport#listen}. */
public final class NettyServer implements AutoCloseable {
  private final EventLoopGroup loops;
  private final ChannelGroup connections;
  private final Channel listener;
  private final Address address;

  NettyServer(
      EventLoopGroup loops,
      Address wanted,
      PortSecurity security,
      Service service,
      long budgetBytes) {
    this.loops = loops;
    // All start now, since a thread takes the priority of whichever starts it.
    loops.forEach(loop -> loop.execute(() -> {}));
    connections = new DefaultChannelGroup(loops.next(), /* stayClosed= */ true);
    ServerMemory memory = new ServerMemory(budgetBytes);
    InetSocketAddress local = security.resolve(wanted);
    Credential credential = security.credential().orElse(null);
    Tls tls = credential == null ? null : Tls.forAnswering(credential);
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loops)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    connections.add(channel);
                    Incoming connection =
                        new Incoming(channel, tls, wanted.host(), service, memory);
                    connection.attach();
                    try {
                      security.checkUser(channel.localAddress(), channel.remoteAddress());
                    } catch (PermacodeException stranger) {
                      connection.refuse(stranger.getMessage());
                    }
                  }
                })
            .bind(local)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw PortSecurity.cannotListen(wanted, bound.cause());
    }
    listener = bound.channel();
    address = new Address(wanted.host(), ((InetSocketAddress) listener.localAddress()).getPort());
  }

  /** Where it listens, with the port that the system chose if it was asked for port 0. */
  public Address address() {
    return address;
  }

  /** Drops every connection. When it returns, the port is free. */
  @Override
  public void close() {
    if (loops.isShuttingDown() || !listener.isOpen()) {
      return;
    }
    listener.close().awaitUninterruptibly();
    connections.close().awaitUninterruptibly();
    // The JDK lets go of a closed socket only when its selector next runs, and a timer follows
    // that.
    listener.eventLoop().schedule(() -> {}, 5, TimeUnit.MILLISECONDS).awaitUninterruptibly();
  }
}
