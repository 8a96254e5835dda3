package dev.permacode.net;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Transport;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * One message. Each side of a connection sends a preamble, and then frames. Numbers are big-endian.
 *
 * <pre>
 * preamble  "PRMCODE" | protocol version (1 byte)
 * frame     kind (1) | call id (8) | body length (4) | body CRC32C (4) | header CRC32C (4) | body
 * </pre>
 */
record MessageFrame(Header header, List<byte[]> parts) {
  /** The version rises only if releases can't overlap. Messages change by their tags. */
  static final byte[] PREAMBLE = {'P', 'R', 'M', 'C', 'O', 'D', 'E', 5};

  static final byte[] EMPTY = {};

  /** Longer bodies keep off the connection that carries heartbeats, votes and lookups. */
  static final int MAX_SMALL_BYTES = 128 << 10;

  /** Sent by position: add new kinds at the end. */
  enum Kind {
    REQUEST,
    REPLY,
    /** The call failed, and the body is a sentence that says why. */
    FAILURE,
    /** The sender is alive, though it has nothing to say yet. */
    PULSE,
    /** The reply to a small request is large. The body is a ticket to claim it with. */
    TICKET,
    /** Asks for the reply that the ticket in the body stands for. */
    CLAIM,
    /** Nobody wants the reply that the ticket in the body stands for, or the call id if not 0. */
    FORFEIT,
    /** The caller is not let in, and the body is a sentence that says why. */
    REFUSAL,
    /** Asks which host the receiver listens as. The answer is of this kind too, and names it. */
    NAME
  }

  static MessageFrame of(Kind kind, long callId, byte[] body) {
    return of(kind, callId, List.of(body));
  }

  static MessageFrame of(Kind kind, long callId, List<byte[]> parts) {
    CRC32C crc = new CRC32C();
    parts.forEach(crc::update);
    return new MessageFrame(
        new Header(kind, callId, (int) length(parts), (int) crc.getValue()), parts);
  }

  static long length(List<byte[]> parts) {
    long length = 0;
    for (byte[] part : parts) {
      length += part.length;
    }
    return length;
  }

  /** A frame that was received has one part. */
  byte[] body() {
    return parts.get(0);
  }

  static int checksum(byte[] bytes, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, 0, length);
    return (int) crc.getValue();
  }

  /** It has a checksum of its own, so that a damaged length is never believed. */
  record Header(Kind kind, long callId, int length, int bodyChecksum) {
    static final int BYTES = 21;
    private static final int CHECKED_BYTES = BYTES - Integer.BYTES;
    private static final Kind[] KINDS = Kind.values();

    byte[] toBytes() {
      byte[] bytes = new byte[BYTES];
      ByteBuffer out = ByteBuffer.wrap(bytes);
      out.put((byte) kind.ordinal()).putLong(callId).putInt(length).putInt(bodyChecksum);
      out.putInt(checksum(bytes, CHECKED_BYTES));
      return bytes;
    }

    static Header parse(byte[] bytes) {
      ByteBuffer in = ByteBuffer.wrap(bytes);
      int kind = Byte.toUnsignedInt(in.get());
      if (in.getInt(CHECKED_BYTES) != checksum(bytes, CHECKED_BYTES) || kind >= KINDS.length) {
        throw PermacodeException.damaged("it sent a damaged frame");
      }
      Header header = new Header(KINDS[kind], in.getLong(), in.getInt(), in.getInt());
      if (header.length < 0 || header.length > Transport.MAX_MESSAGE_BYTES) {
        throw PermacodeException.damaged("it sent an oversized frame");
      }
      return header;
    }

    boolean isLarge() {
      return length > MAX_SMALL_BYTES;
    }
  }
}
