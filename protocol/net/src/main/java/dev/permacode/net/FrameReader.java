package dev.permacode.net;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Cuts a connection's bytes into frames, copying each body once, straight to its final array. */
final class FrameReader {
  /** When a frame's body may take up memory. */
  enum Admission {
    NOW,
    /** The next read asks again. */
    LATER,
    /** The body is passed over. */
    NEVER
  }

  interface Receiver {
    Admission admit(MessageFrame.Header header);

    void receive(MessageFrame frame);
  }

  private final Receiver receiver;
  private final byte[] headerBytes = new byte[MessageFrame.Header.BYTES];
  private final CRC32C crc = new CRC32C();
  private int preambleBytesSeen;
  private int filled;
  private int toSkip;
  private MessageFrame.@Nullable Header header;
  private byte @Nullable [] body;

  FrameReader(Receiver receiver) {
    this.receiver = receiver;
  }

  /** Returns true when the input is used up, and false when a frame waits to be admitted. */
  boolean read(ByteBuf input) {
    checkPreamble(input);
    while (true) {
      int skipped = Math.min(toSkip, input.readableBytes());
      input.skipBytes(skipped);
      toSkip -= skipped;
      if (header == null) {
        if (!fill(headerBytes, input)) {
          return true;
        }
        header = MessageFrame.Header.parse(headerBytes);
      }
      if (body == null) {
        Admission admission = receiver.admit(header);
        if (admission == Admission.LATER) {
          return false;
        } else if (admission == Admission.NEVER) {
          toSkip = header.length();
          header = null;
          continue;
        }
        body = new byte[header.length()];
        crc.reset();
      }
      int start = filled;
      boolean complete = fill(body, input);
      crc.update(body, start, (complete ? body.length : filled) - start);
      if (!complete) {
        return true;
      }
      if ((int) crc.getValue() != header.bodyChecksum()) {
        throw PermacodeException.damaged("it sent a damaged message");
      }
      MessageFrame frame = new MessageFrame(header, List.of(body));
      header = null;
      body = null;
      receiver.receive(frame);
    }
  }

  /** Whether the peer has yet to finish its preamble, or a frame that it began. */
  boolean isMidway() {
    return preambleBytesSeen < MessageFrame.PREAMBLE.length
        || header != null
        || filled > 0
        || toSkip > 0;
  }

  private void checkPreamble(ByteBuf input) {
    for (;
        preambleBytesSeen < MessageFrame.PREAMBLE.length && input.isReadable();
        preambleBytesSeen++) {
      byte got = input.readByte();
      byte wanted = MessageFrame.PREAMBLE[preambleBytesSeen];
      if (got != wanted) {
        throw preambleBytesSeen == MessageFrame.PREAMBLE.length - 1
            ? otherRelease(got < wanted)
            : PermacodeException.damaged("what listens there is not a Permacode node");
      }
    }
  }

  private static PermacodeException otherRelease(boolean earlier) {
    return earlier
        ? new PermacodeException(
            Kind.TOO_OLD,
            "It runs Permacode 0.6.0 or earlier, which can't talk to this release. Stop every node, and then start them all on this release.")
        : new PermacodeException(
            Kind.TOO_NEW,
            "It runs a later release of Permacode, which can't talk to this one. Use a later release.");
  }

  private boolean fill(byte[] target, ByteBuf input) {
    int count = Math.min(target.length - filled, input.readableBytes());
    input.readBytes(target, filled, count);
    filled += count;
    if (filled < target.length) {
      return false;
    }
    filled = 0;
    return true;
  }
}
