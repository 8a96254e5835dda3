package dev.permacode.consensus;

import dev.permacode.core.PermacodeException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/**
 * A request or reply between voters. On the wire: the service byte, the format, the topic, the two
 * seats, the sender's roster, and then the body.
 */
record Envelope(Topic topic, int from, int to, Roster roster, ByteBuffer body) {
  private static final byte FORMAT = 1;

  /** Sent by position: add new topics at the end. */
  enum Topic {
    /** Asks for a {@link VoterStatus}. */
    STATUS,
    VOTE,
    APPEND,
    SNAPSHOT,
    /** An append that says only "I lead", and so need not wait for the disk. */
    PULSE,
    ANSWER,
    /** The body is the rest of a sentence that starts with the refusing node's address. */
    REFUSAL,
    /** The leader asks a follower to stand for election. */
    STAND
  }

  byte[] toBytes() {
    ByteArrayOutputStream header = new ByteArrayOutputStream();
    try (DataOutputStream out = new DataOutputStream(header)) {
      out.write(
          new byte[] {
            RatisConsensus.SERVICE, FORMAT, (byte) topic.ordinal(), (byte) from, (byte) to
          });
      roster.write(out);
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
    ByteBuffer whole = ByteBuffer.allocate(header.size() + body.remaining());
    return whole.put(header.toByteArray()).put(body.duplicate()).array();
  }

  static Envelope parse(byte[] bytes) {
    DataInputStream in = new DataInputStream(new ByteArrayInputStream(bytes));
    try {
      if (in.readByte() != RatisConsensus.SERVICE || in.readByte() != FORMAT) {
        throw PermacodeException.invalid(
            "This is not a catalog message of this release. Run one release on every node.");
      }
      return new Envelope(
          Topic.values()[in.readByte()],
          in.readByte(),
          in.readByte(),
          Roster.read(in),
          ByteBuffer.wrap(bytes, bytes.length - in.available(), in.available()));
    } catch (IOException | IndexOutOfBoundsException malformed) {
      throw new PermacodeException(
          PermacodeException.Kind.INVALID, "A catalog message is malformed.", malformed);
    }
  }
}
