package dev.permacode.core.protocol;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.wire.ByteReader;
import dev.permacode.core.wire.Codec;
import java.util.List;

/**
 * A request with the cluster and node that it is meant for (R10).
 *
 * @param revision the sender's topology, which the receiver must catch up with first
 */
public record Envelope(long cluster, int node, long revision, Request<?> request) {
  /** The first byte of every message of this protocol. Others share the port. */
  public static final byte SERVICE = 0;

  /** The second byte. It rises whenever a request or a reply changes. */
  public static final byte PROTOCOL = 2;

  /** For a first contact, before the cluster's id is known. */
  public static final long ANY_CLUSTER = 0;

  public static final int ANY_NODE = -1;

  public byte[] encode() {
    return Codec.encode(new byte[] {SERVICE, PROTOCOL}, Envelope.class, this);
  }

  List<byte[]> encodeInParts() {
    return Codec.encodeInParts(new byte[] {SERVICE, PROTOCOL}, Envelope.class, this);
  }

  public static Envelope decode(byte[] message) {
    if (message.length > 1 && message[1] != PROTOCOL) {
      throw new PermacodeException(
          PermacodeException.Kind.TOO_NEW,
          "It runs another release of Permacode: its protocol is %d, and the caller's is %d. Run the same release on every node and client."
              .formatted(PROTOCOL, message[1]));
    }
    return Codec.decode(Envelope.class, new ByteReader(message, 2, message.length));
  }
}
