package dev.permacode.core.wire;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;

/** A value that is a series of numbered fields. */
abstract class MessageCodec extends ValueCodec.Delimited {
  static MessageCodec of(Class<?> type) {
    return (MessageCodec) forType(type);
  }

  @Override
  final void write(Object message, Sink out) {}

  /** Reads the value that follows a key, which has the field's number and its wire type. */
  static Object readField(ValueCodec codec, int key, CodedInputStream in) throws IOException {
    if (WireFormat.getTagWireType(key) != codec.wireType) {
      throw ByteReader.malformed();
    }
    return codec.read(in);
  }

  /** Even a field that will be refused is skipped first, since one that is cut short is damage. */
  static void skipField(int key, CodedInputStream in) throws IOException {
    if (!in.skipField(key)) {
      throw ByteReader.malformed();
    }
  }
}
