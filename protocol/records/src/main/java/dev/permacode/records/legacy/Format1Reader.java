package dev.permacode.records.legacy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.core.wire.ByteReader;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.stream.Stream;

/**
 * Reads {@link Format1}'s encoding. A record is its components in order, and a sealed interface is
 * its record's name and then the record.
 */
final class Format1Reader {
  private final ByteReader in;

  Format1Reader(ByteReader in) {
    this.in = in;
  }

  <T> T readAll(Class<T> type) {
    T value = type.cast(read(type));
    in.requireEnd();
    return value;
  }

  private Object read(Type type) {
    if (type instanceof ParameterizedType list) {
      return Stream.generate(() -> read(list.getActualTypeArguments()[0]))
          .limit(in.readCount(in.remaining()))
          .toList();
    }
    Class<?> raw = (Class<?>) type;
    if (raw.isRecord()) {
      return readRecord(raw);
    } else if (raw.isSealed()) {
      Object name = read(String.class);
      return readRecord(
          Arrays.stream(raw.getPermittedSubclasses())
              .filter(record -> record.getSimpleName().equals(name))
              .findAny()
              .orElseThrow(ByteReader::malformed));
    } else if (raw.isEnum()) {
      return raw.getEnumConstants()[in.readCount(raw.getEnumConstants().length - 1)];
    }
    return switch (raw.getSimpleName()) {
      case "boolean" -> in.readCount(1) == 1;
      case "int" -> in.readVarint();
      case "long" -> in.readLong();
      case "String" -> new String(in.readBytes(in.readCount(in.remaining())), UTF_8);
      case "int[]" -> in.readVarints();
      case "long[]" -> in.readLongs();
      default -> throw new IllegalArgumentException("Format 1 has no " + type);
    };
  }

  private Object readRecord(Class<?> type) {
    RecordComponent[] components = type.getRecordComponents();
    Object[] values = new Object[components.length];
    Arrays.setAll(values, i -> read(components[i].getGenericType()));
    try {
      return type.getDeclaredConstructors()[0].newInstance(values);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }
}
