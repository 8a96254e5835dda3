package dev.permacode.core.wire;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** A sealed interface is one field, which has the tag of the record that it holds. */
final class SealedCodec extends MessageCodec {
  private record Alternative(int tag, int since) {}

  private final Class<?> type;
  private final Map<Class<?>, Alternative> alternatives = new HashMap<>();
  private final Map<Integer, Class<?>> recordsByTag = new HashMap<>();

  SealedCodec(Class<?> type) {
    this.type = type;
    addRecordsOf(type);
  }

  private void addRecordsOf(Class<?> sealed) {
    for (Class<?> permitted : sealed.getPermittedSubclasses()) {
      if (!permitted.isRecord()) {
        addRecordsOf(permitted);
      } else if (!alternatives.containsKey(permitted)) {
        Tag tag = tagOf(permitted);
        alternatives.put(permitted, new Alternative(tag.value(), tag.since()));
        putOnce(recordsByTag, tag.value(), permitted, type);
      }
    }
  }

  private Alternative alternativeOf(Object record) {
    return Objects.requireNonNull(alternatives.get(record.getClass()));
  }

  @Override
  int size(Object record, FieldList list) {
    return list.add(alternativeOf(record).tag(), of(record.getClass()), record);
  }

  @Override
  boolean isZero(Object record) {
    return false;
  }

  @Override
  Object readBody(CodedInputStream in) throws IOException {
    int key = in.readTag();
    if (WireFormat.getTagWireType(key) != wireType) {
      throw ByteReader.malformed();
    }
    Class<?> known = recordsByTag.get(WireFormat.getTagFieldNumber(key));
    if (known == null) {
      skipField(key, in);
      throw unknown("kind", WireFormat.getTagFieldNumber(key), type);
    }
    Object record = of(known).read(in);
    if (!in.isAtEnd()) {
      throw ByteReader.malformed();
    }
    return record;
  }

  @Override
  int level(Object record) {
    return Math.max(alternativeOf(record).since(), of(record.getClass()).level(record));
  }

  @Override
  void validate() {
    alternatives.keySet().forEach(MessageCodec::of);
  }
}
