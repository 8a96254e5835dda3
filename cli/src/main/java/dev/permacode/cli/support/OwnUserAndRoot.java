package dev.permacode.cli.support;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.security.PortSecurity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.OptionalLong;

/** The users who may call a server that has no credential. They can read its files anyway. */
public final class OwnUserAndRoot implements PortSecurity.Users {
  private static final long ROOT = 0;

  /** Tells whose socket is at the caller's end. Empty if no process has it open. */
  interface Owners {
    OptionalLong of(InetSocketAddress port, InetSocketAddress caller);
  }

  private final Owners owners;
  private final long ownUser;

  OwnUserAndRoot(Owners owners, long ownUser) {
    this.owners = owners;
    this.ownUser = ownUser;
  }

  /** Throws if the kernel doesn't tell whose sockets are. */
  public static OwnUserAndRoot onThisMachine() {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (ServerSocket server = new ServerSocket(0, 1, loopback);
        Socket own = new Socket(loopback, server.getLocalPort())) {
      InetSocketAddress port = new InetSocketAddress(loopback, server.getLocalPort());
      InetSocketAddress caller = new InetSocketAddress(own.getLocalAddress(), own.getLocalPort());
      Owners owners = new SocketDiag();
      if (owners.of(port, caller).isEmpty()) {
        owners = new SocketTable();
      }
      return new OwnUserAndRoot(owners, owners.of(port, caller).orElseThrow(OwnUserAndRoot::blind));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static PermacodeException blind() {
    return PermacodeException.invalid(
        "This system doesn't tell which user a connection comes from. Give a node's --credential"
            + " (a local cluster --tls), or say --insecure to let every user in.");
  }

  @Override
  public boolean own(InetSocketAddress port, InetSocketAddress caller) {
    return owners.of(port, caller).stream().anyMatch(user -> user == ownUser || user == ROOT);
  }
}
