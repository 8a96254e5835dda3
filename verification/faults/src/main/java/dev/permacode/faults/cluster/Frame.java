package dev.permacode.faults.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** One message on a connection without TLS, as the transport's own Frame lays it out. */
record Frame(byte kind, long callId, byte[] body) {
  static final int PREAMBLE_BYTES = 8;
  static final byte REQUEST = 0;
  static final byte REPLY = 1;
  private static final byte FAILURE = 2;
  private static final int HEADER_BYTES = 21;

  static Frame read(DataInputStream in) throws IOException {
    byte kind = in.readByte();
    long callId = in.readLong();
    byte[] body = new byte[in.readInt()];
    in.skipNBytes(2 * Integer.BYTES);
    in.readFully(body);
    return new Frame(kind, callId, body);
  }

  Frame failure(String why) {
    return new Frame(FAILURE, callId, why.getBytes(UTF_8));
  }

  byte[] bytes() {
    ByteBuffer out = ByteBuffer.allocate(HEADER_BYTES + body.length);
    out.put(kind).putLong(callId).putInt(body.length).putInt(checksum(body, body.length));
    return out.putInt(checksum(out.array(), out.position())).put(body).array();
  }

  private static int checksum(byte[] bytes, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, 0, length);
    return (int) crc.getValue();
  }
}
