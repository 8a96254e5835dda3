package dev.permacode.core.wire;

import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.IntFunction;

/**
 * Turns records and sealed interfaces of records into Protocol Buffers and back, by their {@link
 * Tag}s. Nothing is null. Bytes that are not well formed are {@code DAMAGED}, and those that only a
 * later release can understand are {@code TOO_NEW}.
 */
public final class Codec {
  private Codec() {}

  public static <T> byte[] encode(Class<T> type, T value) {
    return encode(new byte[0], type, value);
  }

  public static <T> byte[] encode(byte[] prefix, Class<T> type, T value) {
    return write(prefix, type, value, ByteWriter::new).toArray();
  }

  /** The same bytes in several arrays. The value's large arrays are among them, not copied. */
  public static <T> List<byte[]> encodeInParts(byte[] prefix, Class<T> type, T value) {
    return write(prefix, type, value, ByteWriter::sharing).toParts();
  }

  private static <T> ByteWriter write(
      byte[] prefix, Class<T> type, T value, IntFunction<ByteWriter> ofSize) {
    FieldList fields = new FieldList();
    ByteWriter to = ofSize.apply(prefix.length + MessageCodec.of(type).size(value, fields));
    to.writeBytes(prefix, 0, prefix.length);
    try {
      Sink out = new Sink(to);
      fields.write(out);
      out.coded.flush();
      return to;
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
  }

  public static <T> T decode(Class<T> type, byte[] bytes) {
    return decode(type, bytes, 0, bytes.length);
  }

  public static <T> T decode(Class<T> type, byte[] bytes, int start, int end) {
    if (start > end) {
      throw ByteReader.malformed();
    }
    try {
      CodedInputStream in = CodedInputStream.newInstance(bytes, start, end - start);
      return type.cast(MessageCodec.of(type).readBody(in));
    } catch (IOException notProtobuf) {
      throw ByteReader.malformed();
    }
  }

  /** The lowest {@link FormatLevel} that has everything that the value uses. */
  public static <T> int levelOf(Class<T> type, T value) {
    return MessageCodec.of(type).level(value);
  }

  /** Fails if the type, or one within it, has no encoding. */
  public static void validate(Class<?> type) {
    MessageCodec.of(type).validate();
  }
}
