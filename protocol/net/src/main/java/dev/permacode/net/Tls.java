package dev.permacode.net;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.security.Credential;
import dev.permacode.core.security.Identity;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.OptionalSslHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateNotYetValidException;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Mutual TLS for one end of connections. Netty runs it on BoringSSL if netty-tcnative is on the
 * class path, and otherwise on the JDK's engine. Without a credential this class is never loaded.
 */
final class Tls {
  private final Credential credential;
  private final SslContext context;

  private Tls(Credential credential, SslContextBuilder builder) {
    this.credential = credential;
    try {
      context =
          builder.protocols(Credential.PROTOCOL).trustManager(credential.trustManager()).build();
    } catch (SSLException e) {
      throw new PermacodeException(
          PermacodeException.Kind.INVALID, "TLS can't be set up with the " + credential + ".", e);
    }
  }

  static Tls forCalling(Credential credential) {
    return new Tls(
        credential,
        SslContextBuilder.forClient()
            .keyManager(credential.keyManager())
            // All nodes are trusted alike, so it is the role that is checked, and not the host.
            .endpointIdentificationAlgorithm(null));
  }

  static Tls forAnswering(Credential credential) {
    return new Tls(
        credential,
        SslContextBuilder.forServer(credential.keyManager()).clientAuth(ClientAuth.REQUIRE));
  }

  /** Puts TLS under the connection, which hears of the outcome before any byte of its own moves. */
  void protect(Connection connection) {
    Channel channel = connection.channel;
    if (context.isClient()) {
      channel.pipeline().addFirst(handler(connection, channel.alloc()));
      return;
    }
    channel
        .pipeline()
        .addFirst(
            new OptionalSslHandler(context) {
              @Override
              protected SslHandler newSslHandler(ChannelHandlerContext unused, SslContext same) {
                return handler(connection, channel.alloc());
              }

              @Override
              protected @Nullable ChannelHandler newNonSslHandler(ChannelHandlerContext unused) {
                connection.refuse(
                    "This cluster needs a credential. Give one with --credential FILE or"
                        + " PERMACODE_CREDENTIAL; in Java, with ClientOptions.withCredential.");
                return null;
              }
            });
  }

  private SslHandler handler(Connection connection, ByteBufAllocator allocator) {
    SslHandler handler = context.newHandler(allocator);
    // The connection has its own limit on silence, and frames say where they end.
    handler.setHandshakeTimeoutMillis(0);
    handler.setCloseNotifyFlushTimeoutMillis(1);
    handler
        .handshakeFuture()
        .addListener(
            handshake -> {
              if (handshake.isSuccess()) {
                admit(connection, handler);
              } else {
                failed(connection, handshake.cause());
              }
            });
    return handler;
  }

  private void admit(Connection connection, SslHandler handler) {
    Identity peer;
    try {
      peer = credential.admit(handler.engine().getSession());
    } catch (PermacodeException refused) {
      connection.refuse(refused.getMessage());
      return;
    }
    connection.identified(peer);
  }

  /** Ends the connection, with a refusal if trying again could not help. */
  void failed(Connection connection, Throwable failure) {
    String refusal = context.isClient() ? explain(failure) : null;
    if (refusal != null) {
      connection.refuse(refusal);
    } else {
      connection.close(
          failure.getMessage() == null ? Connection.CLOSED_BY_PEER : failure.getMessage());
    }
  }

  private @Nullable String explain(Throwable failure) {
    if (has(failure, NotSslRecordException.class)) {
      return "It does not use TLS, and with a credential nothing is sent in plain text. Check the"
          + " address, or leave out --credential and PERMACODE_CREDENTIAL.";
    } else if (has(failure, CertificateExpiredException.class)
        || has(failure, CertificateNotYetValidException.class)) {
      return "Its own credential is out of date. Renew that, or check the machines' clocks.";
    } else if (has(failure, CertificateException.class)) {
      return "It is not a node of the cluster that issued the %s. Check the address, or use this cluster's credential."
          .formatted(credential);
    } else if (causes(failure).anyMatch(Tls::isAlertAboutCertificate)) {
      return "It does not accept the %s. Use a current one from this cluster's authority."
          .formatted(credential);
    }
    return null;
  }

  /** Neither engine has a type for the peer's alerts. Both name them as RFC 8446 does. */
  private static boolean isAlertAboutCertificate(Throwable failure) {
    return failure instanceof SSLException
        && String.valueOf(failure.getMessage()).matches("(?i).*alert.*(certificate|unknown_ca).*");
  }

  private static boolean has(Throwable failure, Class<? extends Throwable> type) {
    return causes(failure).anyMatch(type::isInstance);
  }

  private static Stream<Throwable> causes(Throwable failure) {
    Throwable cause = failure.getCause();
    return Stream.concat(Stream.of(failure), cause == null ? Stream.empty() : causes(cause));
  }

  void checkOwnCredential() {
    credential.checkUsable();
  }
}
