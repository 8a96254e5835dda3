package dev.permacode.core.protocol;

import dev.permacode.core.wire.Codec;
import dev.permacode.core.wire.Tag;
import java.util.List;

/**
 * A request with the cluster and node that it is meant for (R10).
 *
 * @param revision the sender's topology, which the receiver must catch up with first
 */
public record Envelope(
    @Tag(1) long cluster, @Tag(2) int node, @Tag(3) long revision, @Tag(4) Request<?> request) {
  /** The first byte of every message of this protocol. Others share the port. */
  public static final byte SERVICE = 0;

  /** For a first contact, before the cluster's id is known. */
  public static final long ANY_CLUSTER = 0;

  public static final int ANY_NODE = -1;

  public byte[] encode() {
    return Codec.encode(new byte[] {SERVICE}, Envelope.class, this);
  }

  List<byte[]> encodeInParts() {
    return Codec.encodeInParts(new byte[] {SERVICE}, Envelope.class, this);
  }

  public static Envelope decode(byte[] message) {
    return Codec.decode(Envelope.class, message, 1, message.length);
  }
}
