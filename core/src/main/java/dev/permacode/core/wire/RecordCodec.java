package dev.permacode.core.wire;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import dev.permacode.core.PermacodeException;
import java.io.IOException;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.RecordComponent;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A record is a field for each of its components. */
final class RecordCodec extends MessageCodec {
  private final Class<?> type;
  private final FieldCodec[] fields;

  private final Constructor<?> constructor;

  RecordCodec(Class<?> type) {
    this.type = type;
    RecordComponent[] components = type.getRecordComponents();
    Class<?>[] types = new Class<?>[components.length];
    fields = new FieldCodec[components.length];
    Map<Integer, Integer> positionsByTag = new HashMap<>();
    try {
      for (int i = 0; i < components.length; i++) {
        types[i] = components[i].getType();
        fields[i] = new FieldCodec(type.getDeclaredField(components[i].getName()));
        putOnce(positionsByTag, fields[i].tag, i, type);
      }
      constructor = type.getDeclaredConstructor(types);
      constructor.setAccessible(true);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  int size(Object record, FieldList list) {
    int size = 0;
    for (FieldCodec field : fields) {
      size += field.addTo(list, record);
    }
    return size;
  }

  @Override
  boolean isZero(Object record) {
    for (FieldCodec field : fields) {
      if (field.isWritten(record)) {
        return false;
      }
    }
    return true;
  }

  @Override
  Object readBody(CodedInputStream in) throws IOException {
    @Nullable Object[] components = new Object[fields.length];
    for (int key = in.readTag(); key != 0; key = in.readTag()) {
      int tag = WireFormat.getTagFieldNumber(key);
      int position = positionOf(tag);
      if (position >= 0) {
        components[position] = fields[position].read(components[position], key, in);
      } else {
        skipField(key, in);
        if (tag < Tag.SKIPPABLE) {
          throw unknown("field", tag, type);
        }
      }
    }
    for (int i = 0; i < fields.length; i++) {
      components[i] = fields[i].finish(components[i]);
    }
    try {
      return constructor.newInstance(components);
    } catch (InvocationTargetException e) {
      if (e.getCause() instanceof Error notTheRecords) {
        throw notTheRecords;
      }
      throw e.getCause() instanceof PermacodeException refusal ? refusal : ByteReader.malformed();
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  private int positionOf(int tag) {
    for (int i = 0; i < fields.length; i++) {
      if (fields[i].tag == tag) {
        return i;
      }
    }
    return -1;
  }

  @Override
  int level(Object record) {
    int level = FormatLevel.OLDEST;
    for (FieldCodec field : fields) {
      level = Math.max(level, field.level(record));
    }
    return level;
  }

  @Override
  void validate() {
    for (FieldCodec field : fields) {
      field.codec.validate();
    }
  }
}
