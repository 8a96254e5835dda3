package dev.permacode.core.wire;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One component of a record. A list is written once for each element, an optional if it is present,
 * and anything else unless it is zero.
 */
final class FieldCodec {
  final int tag;
  final ValueCodec codec;
  private final Field field;
  private final int since;
  private final boolean isList;
  private final boolean isOptional;

  FieldCodec(Field field) {
    Tag declared = ValueCodec.tagOf(field);
    this.field = field;
    this.tag = declared.value();
    this.since = declared.since();
    this.isList = field.getType() == List.class;
    this.isOptional = field.getType() == Optional.class;
    this.codec =
        ValueCodec.forType(
            isList || isOptional
                ? ((ParameterizedType) field.getGenericType()).getActualTypeArguments()[0]
                : field.getType());
    field.setAccessible(true);
  }

  /** The values that stand for this component of the record. */
  List<?> written(Object record) {
    Object value;
    try {
      value = Objects.requireNonNull(field.get(record));
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
    if (isList) {
      return (List<?>) value;
    } else if (isOptional) {
      return ((Optional<?>) value).stream().toList();
    }
    return codec.isZero(value) ? List.of() : List.of(value);
  }

  int size(Object record) {
    int size = 0;
    for (Object value : written(record)) {
      size += CodedOutputStream.computeTagSize(tag) + codec.size(value);
    }
    return size;
  }

  void write(Object record, Sink out) throws IOException {
    for (Object value : written(record)) {
      out.coded.writeTag(tag, codec.wireType());
      codec.write(value, out);
    }
  }

  int level(Object record) {
    int level = FormatLevel.OLDEST;
    for (Object value : written(record)) {
      level = Math.max(level, Math.max(since, codec.level(value)));
    }
    return level;
  }

  /** Adds one occurrence of the field to what the earlier ones gave. */
  @SuppressWarnings("unchecked") // It is the list that an earlier call returned.
  Object read(@Nullable Object earlier, int key, CodedInputStream in) throws IOException {
    Object value = MessageCodec.readField(codec, key, in);
    if (!isList && earlier == null) {
      return value;
    }
    if (!isList || (earlier instanceof List<?> full && full.size() == ValueCodec.MAX_ELEMENTS)) {
      throw ByteReader.malformed();
    }
    List<Object> values = earlier == null ? new ArrayList<>() : (List<Object>) earlier;
    values.add(value);
    return values;
  }

  /** The component, from all that was read of it. */
  Object finish(@Nullable Object read) {
    if (isList) {
      return read == null ? List.of() : Collections.unmodifiableList((List<?>) read);
    } else if (isOptional) {
      return Optional.ofNullable(read);
    }
    return read == null ? codec.zero() : read;
  }
}
