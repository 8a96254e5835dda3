package dev.permacode.cli.handoff;

import dev.permacode.client.ClientOptions;
import dev.permacode.client.Permacode;
import dev.permacode.core.env.Address;
import dev.permacode.core.security.Credential;
import dev.permacode.net.NettyTransport;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Connections that outlive their clients, for a process that makes a client for each job. Only
 * clients with the very same credential, or with none, share any.
 */
final class KeptConnections {
  private static final int MOST_CREDENTIALS = 8;

  private final Map<ByteBuffer, NettyTransport> byCredential = new HashMap<>();

  /** As {@link Permacode#connect(List, ClientOptions)}. */
  synchronized Permacode connect(List<Address> addresses, ClientOptions options) {
    Credential credential = options.credential();
    ByteBuffer key = ByteBuffer.wrap(credential == null ? new byte[0] : credential.toBytes());
    if (byCredential.size() == MOST_CREDENTIALS && !byCredential.containsKey(key)) {
      return Permacode.connect(addresses, options);
    }
    return Permacode.connect(
        byCredential.computeIfAbsent(
            key, _ -> NettyTransport.forCores(options.cores(), credential)),
        addresses,
        options);
  }
}
