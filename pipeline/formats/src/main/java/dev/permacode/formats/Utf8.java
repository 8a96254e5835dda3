package dev.permacode.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.core.Bytes;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;

/** The check for formats that can hold only UTF-8. */
public final class Utf8 {
  private static final long HIGH_BITS = 0x8080808080808080L;

  private Utf8() {}

  public static boolean isValid(byte[] bytes, int start, int length) {
    long allBits = 0;
    int at = start;
    for (; at <= start + length - Long.BYTES; at += Long.BYTES) {
      allBits |= Bytes.getLong(bytes, at);
    }
    for (; at < start + length; at++) {
      allBits |= bytes[at];
    }
    boolean ascii = (allBits & HIGH_BITS) == 0;
    return ascii
        || !UTF_8
            .newDecoder()
            .decode(ByteBuffer.wrap(bytes, start, length), CharBuffer.allocate(length), true)
            .isError();
  }
}
