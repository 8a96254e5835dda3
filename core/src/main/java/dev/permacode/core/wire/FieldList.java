package dev.permacode.core.wire;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * A message's fields in the order of their bytes, nested ones included. A length comes before what
 * it measures, so without this list each value would be measured again for every level above it.
 */
final class FieldList {
  private static final class Entry {
    final int tag;
    final ValueCodec codec;
    final Object value;
    int size;

    Entry(int tag, ValueCodec codec, Object value) {
      this.tag = tag;
      this.codec = codec;
      this.value = value;
    }
  }

  private final List<Entry> entries = new ArrayList<>();

  /** Returns how many bytes the field takes. */
  int add(int tag, ValueCodec codec, Object value) {
    Entry entry = new Entry(tag, codec, value);
    entries.add(entry);
    entry.size = codec.size(value, this);
    return CodedOutputStream.computeTagSize(tag)
        + (hasLength(codec) ? CodedOutputStream.computeUInt32SizeNoTag(entry.size) : 0)
        + entry.size;
  }

  void write(Sink out) throws IOException {
    for (Entry entry : entries) {
      out.coded.writeTag(entry.tag, entry.codec.wireType);
      if (hasLength(entry.codec)) {
        out.coded.writeUInt32NoTag(entry.size);
      }
      entry.codec.write(entry.value, out);
    }
  }

  private static boolean hasLength(ValueCodec codec) {
    return codec.wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED;
  }
}
