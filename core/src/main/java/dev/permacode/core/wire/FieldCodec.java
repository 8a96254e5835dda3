package dev.permacode.core.wire;

import com.google.protobuf.CodedInputStream;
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
  private final int mostElements;
  private final boolean isList;
  private final boolean isOptional;

  FieldCodec(Field field) {
    Tag declared = ValueCodec.tagOf(field);
    this.field = field;
    this.tag = declared.value();
    this.since = declared.since();
    this.mostElements = declared.anyLength() ? Integer.MAX_VALUE : ValueCodec.MAX_ELEMENTS;
    this.isList = field.getType() == List.class;
    this.isOptional = field.getType() == Optional.class;
    this.codec =
        ValueCodec.forType(
            isList || isOptional
                ? ((ParameterizedType) field.getGenericType()).getActualTypeArguments()[0]
                : field.getType());
    field.setAccessible(true);
  }

  private Object valueIn(Object record) {
    try {
      return Objects.requireNonNull(field.get(record));
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
  }

  /** What stands for a component that is no list, if anything does. */
  private @Nullable Object single(Object value) {
    if (isOptional) {
      return ((Optional<?>) value).orElse(null);
    }
    return codec.isZero(value) ? null : value;
  }

  boolean isWritten(Object record) {
    Object value = valueIn(record);
    return isList ? !((List<?>) value).isEmpty() : single(value) != null;
  }

  /** Returns how many bytes it takes. */
  int addTo(FieldList list, Object record) {
    if (!isList) {
      Object value = single(valueIn(record));
      return value == null ? 0 : list.add(tag, codec, value);
    }
    List<?> elements = (List<?>) valueIn(record);
    ValueCodec.requireReadable(elements.size(), mostElements);
    int size = 0;
    for (Object element : elements) {
      size = Math.addExact(size, list.add(tag, codec, element));
    }
    return size;
  }

  int level(Object record) {
    if (!isList) {
      Object value = single(valueIn(record));
      return value == null ? FormatLevel.OLDEST : Math.max(since, codec.level(value));
    }
    int level = FormatLevel.OLDEST;
    for (Object value : (List<?>) valueIn(record)) {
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
    if (!isList || (earlier instanceof List<?> full && full.size() == mostElements)) {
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
