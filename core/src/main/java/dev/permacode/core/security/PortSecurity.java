package dev.permacode.core.security;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** How a server protects its ports. Every listening socket gets its address from here. */
public final class PortSecurity {
  /** Tells which users of this machine may call a port that has no TLS. */
  @FunctionalInterface
  public interface Users {
    /** Whether the socket at the caller's end of this connection belongs to one of them. */
    boolean own(InetSocketAddress port, InetSocketAddress caller);
  }

  private static final Pattern MEANS_LOOPBACK = Pattern.compile("(?i).*localhost.*|[0-9.]+|.*:.*");

  private static final Users ANYONE = (port, caller) -> true;

  /** Plain text, open to every user of this machine and to nobody else. */
  public static final PortSecurity LOOPBACK_ONLY = new PortSecurity(null, false, ANYONE);

  /** Plain text, open to whoever can reach the port. */
  public static final PortSecurity INSECURE = new PortSecurity(null, true, ANYONE);

  private final @Nullable Credential credential;
  private final boolean offLoopback;
  private final Users users;

  private PortSecurity(@Nullable Credential credential, boolean offLoopback, Users users) {
    this.credential = credential;
    this.offLoopback = offLoopback;
    this.users = users;
  }

  /** Plain text, open only to these users of this machine. */
  public static PortSecurity loopbackFor(Users users) {
    return new PortSecurity(null, false, users);
  }

  /** Mutual TLS. The credential must be a node's. */
  public static PortSecurity tls(Credential credential) {
    credential.role().require(Role.NODE);
    credential.checkUsable();
    return new PortSecurity(credential, true, ANYONE);
  }

  public Optional<Credential> credential() {
    return Optional.ofNullable(credential);
  }

  /** Throws {@code DENIED} if the connection comes from a user who may not call. */
  public void checkUser(@Nullable SocketAddress port, @Nullable SocketAddress caller) {
    if (!(port instanceof InetSocketAddress local
        && caller instanceof InetSocketAddress remote
        && users.own(local, remote))) {
      throw PermacodeException.denied(
          "Without a credential it lets in only the user who runs it, and root. To let others in,"
              + " start it with --credential (a local cluster with --tls), or with --insecure.");
    }
  }

  /** The address to bind. Throws if it would open an unprotected port to other machines. */
  public InetSocketAddress resolve(Address address) {
    InetSocketAddress local = new InetSocketAddress(address.host(), address.port());
    if (local.isUnresolved()) {
      throw PermacodeException.invalid("Cannot listen on " + address + ": the host is unknown.");
    } else if (!offLoopback && !local.getAddress().isLoopbackAddress()) {
      throw PermacodeException.invalid(
          "Other machines could reach "
              + address
              + ". Give a node's --credential, which 'permacode credential init' makes, or say"
              + " --insecure to let anyone who can reach it read and change everything.");
    } else if (offLoopback
        && local.getAddress().isLoopbackAddress()
        && !MEANS_LOOPBACK.matcher(address.host()).matches()) {
      System.getLogger(PortSecurity.class.getName())
          .log(
              System.Logger.Level.WARNING,
              "On this machine {0} stands for the loopback address {1}, so other machines can''t reach {2}. Give it the machine''s real address in /etc/hosts, or listen on that address.",
              address.host(),
              local.getAddress().getHostAddress(),
              address);
    }
    return local;
  }

  public static PermacodeException cannotListen(Address address, Throwable cause) {
    return new PermacodeException(
        PermacodeException.Kind.INVALID,
        "Cannot listen on %s: %s. Choose a free port on an address of this machine."
            .formatted(address, cause.getMessage()),
        cause);
  }
}
