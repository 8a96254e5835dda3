package dev.permacode.core.wire;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/** A constant is its tag. One constant has tag 0. */
final class EnumCodec extends ValueCodec {
  private final Class<?> type;
  private final int[] tags;
  private final int[] levels;
  private final Map<Integer, Object> constantsByTag = new HashMap<>();
  private final Object zero;

  EnumCodec(Class<?> type) {
    super(WireFormat.WIRETYPE_VARINT);
    this.type = type;
    Object[] constants = type.getEnumConstants();
    tags = new int[constants.length];
    levels = new int[constants.length];
    try {
      for (int i = 0; i < constants.length; i++) {
        Tag tag = tagOf(type.getField(((Enum<?>) constants[i]).name()));
        tags[i] = tag.value();
        levels[i] = tag.since();
        putOnce(constantsByTag, tags[i], constants[i], type);
      }
    } catch (NoSuchFieldException e) {
      throw new IllegalStateException(e);
    }
    Object first = constantsByTag.get(0);
    if (first == null) {
      throw new IllegalStateException(type.getName() + " needs a constant with tag 0.");
    }
    zero = first;
  }

  @Override
  int size(Object constant, FieldList list) {
    return CodedOutputStream.computeUInt32SizeNoTag(tags[((Enum<?>) constant).ordinal()]);
  }

  @Override
  void write(Object constant, Sink out) throws IOException {
    out.coded.writeUInt32NoTag(tags[((Enum<?>) constant).ordinal()]);
  }

  @Override
  Object read(CodedInputStream in) throws IOException {
    int tag = in.readUInt32();
    if (tag < Tag.SKIPPABLE && !constantsByTag.containsKey(tag)) {
      throw unknown("constant", tag, type);
    }
    return constantsByTag.getOrDefault(tag, zero);
  }

  @Override
  Object zero() {
    return zero;
  }

  @Override
  int level(Object constant) {
    return levels[((Enum<?>) constant).ordinal()];
  }
}
