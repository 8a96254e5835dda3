package dev.permacode.core.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Numbers, strings and arrays. A long is a fixed64, since most are ids or digests. */
final class BasicCodecs {
  private BasicCodecs() {}

  static ValueCodec of(Class<?> type) {
    return switch (type.getSimpleName()) {
      case "boolean" -> new OfBoolean();
      case "int", "Integer" -> new OfInt();
      case "long", "Long" -> new OfLong();
      case "String" -> new OfString();
      case "byte[]" -> new OfBytes();
      case "int[]" -> new OfInts();
      case "long[]" -> new OfLongs();
      default -> throw new IllegalArgumentException("No codec for " + type);
    };
  }

  private abstract static class Scalar extends ValueCodec {

    private final Object zero;

    Scalar(int wireType, Object zero) {
      super(wireType);
      this.zero = zero;
    }

    @Override
    Object zero() {
      return zero;
    }
  }

  private static final class OfBoolean extends Scalar {
    OfBoolean() {
      super(WireFormat.WIRETYPE_VARINT, false);
    }

    @Override
    int size(Object value, FieldList list) {
      return 1;
    }

    @Override
    void write(Object value, Sink out) throws IOException {
      out.coded.writeBoolNoTag((Boolean) value);
    }

    @Override
    Object read(CodedInputStream in) throws IOException {
      return in.readBool();
    }
  }

  private static final class OfInt extends Scalar {
    OfInt() {
      super(WireFormat.WIRETYPE_VARINT, 0);
    }

    @Override
    int size(Object value, FieldList list) {
      return CodedOutputStream.computeUInt32SizeNoTag((Integer) value);
    }

    @Override
    void write(Object value, Sink out) throws IOException {
      out.coded.writeUInt32NoTag((Integer) value);
    }

    @Override
    Object read(CodedInputStream in) throws IOException {
      return in.readUInt32();
    }
  }

  private static final class OfLong extends Scalar {
    OfLong() {
      super(WireFormat.WIRETYPE_FIXED64, 0L);
    }

    @Override
    int size(Object value, FieldList list) {
      return Long.BYTES;
    }

    @Override
    void write(Object value, Sink out) throws IOException {
      out.coded.writeFixed64NoTag((Long) value);
    }

    @Override
    Object read(CodedInputStream in) throws IOException {
      return in.readFixed64();
    }
  }

  private static final class OfString extends ValueCodec.Delimited {
    @Override
    int size(Object value, FieldList list) {
      return ((String) value).getBytes(UTF_8).length;
    }

    @Override
    void write(Object value, Sink out) throws IOException {
      out.coded.writeRawBytes(((String) value).getBytes(UTF_8));
    }

    @Override
    Object readBody(CodedInputStream in) throws IOException {
      return new String(in.readRawBytes(in.getBytesUntilLimit()), UTF_8);
    }
  }

  private static final class OfBytes extends ValueCodec.Delimited {
    @Override
    int size(Object value, FieldList list) {
      return ((byte[]) value).length;
    }

    @Override
    boolean isZero(Object value) {
      return ((byte[]) value).length == 0;
    }

    @Override
    void write(Object value, Sink out) throws IOException {
      out.writeBulk((byte[]) value);
    }

    @Override
    Object readBody(CodedInputStream in) throws IOException {
      return in.readRawBytes(in.getBytesUntilLimit());
    }
  }

  private static final class OfInts extends ValueCodec.Delimited {
    @Override
    int size(Object value, FieldList list) {
      requireReadable(((int[]) value).length, MAX_ELEMENTS);
      int size = 0;
      for (int element : (int[]) value) {
        size += CodedOutputStream.computeUInt32SizeNoTag(element);
      }
      return size;
    }

    @Override
    boolean isZero(Object value) {
      return ((int[]) value).length == 0;
    }

    @Override
    void write(Object value, Sink out) throws IOException {
      for (int element : (int[]) value) {
        out.coded.writeUInt32NoTag(element);
      }
    }

    @Override
    Object readBody(CodedInputStream in) throws IOException {
      int[] values = new int[Math.min(in.getBytesUntilLimit(), MAX_ELEMENTS)];
      int count = 0;
      for (; !in.isAtEnd(); count++) {
        if (count == values.length) {
          throw ByteReader.malformed();
        }
        values[count] = in.readUInt32();
      }
      return count == values.length ? values : Arrays.copyOf(values, count);
    }
  }

  private static final class OfLongs extends ValueCodec.Delimited {
    @Override
    int size(Object value, FieldList list) {
      return Long.BYTES * ((long[]) value).length;
    }

    @Override
    boolean isZero(Object value) {
      return ((long[]) value).length == 0;
    }

    @Override
    void write(Object value, Sink out) throws IOException {
      long[] longs = (long[]) value;
      ByteBuffer bytes =
          ByteBuffer.allocate(Long.BYTES * longs.length).order(ByteOrder.LITTLE_ENDIAN);
      bytes.asLongBuffer().put(longs);
      out.writeBulk(bytes.array());
    }

    @Override
    Object readBody(CodedInputStream in) throws IOException {
      long[] values = new long[in.getBytesUntilLimit() / Long.BYTES];
      for (int i = 0; i < values.length; i++) {
        values[i] = in.readFixed64();
      }
      if (!in.isAtEnd()) {
        throw ByteReader.malformed();
      }
      return values;
    }
  }
}
