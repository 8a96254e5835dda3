package dev.permacode.records;

import dev.permacode.core.wire.Codec;
import dev.permacode.core.wire.Tag;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Every field, constant and alternative that some records can hold, by the tags that lead to it.
 */
final class Schema {
  /**
   * One of them.
   *
   * @param path the root's name and the tags, such as {@code Command.7.2.1}
   * @param shape what its bytes depend on
   */
  record Part(String path, String shape, String name, int since, boolean skippable) {
    String line() {
      return path + " " + shape + " " + name;
    }
  }

  final List<Part> parts = new ArrayList<>();

  /** The records, enums and sealed interfaces. */
  final Set<Class<?>> types = new HashSet<>();

  static Schema of(List<Class<?>> roots) {
    Schema schema = new Schema();
    roots.forEach(root -> schema.add(root.getSimpleName(), root));
    return schema;
  }

  Schema add(String path, Class<?> type) {
    if (type.isRecord()) {
      Codec.preload(type);
      types.add(type);
      for (RecordComponent component : type.getRecordComponents()) {
        addPart(
            path,
            tagOfField(type, component.getName()),
            component.getName(),
            component.getGenericType());
      }
    } else if (type.isEnum()) {
      types.add(type);
      for (Object constant : type.getEnumConstants()) {
        String name = ((Enum<?>) constant).name();
        addPart(path, tagOfField(type, name), name, void.class);
      }
    } else if (type.isSealed()) {
      types.add(type);
      for (Class<?> record : recordsOf(type)) {
        addPart(path, record.getAnnotation(Tag.class), record.getSimpleName(), record);
      }
    }
    return this;
  }

  private void addPart(String parent, Tag tag, String name, Type type) {
    String path = parent + "." + tag.value();
    Class<?> raw = rawOf(type);
    boolean holder = raw == List.class || raw == Optional.class;
    Class<?> value = holder ? rawOf(((ParameterizedType) type).getActualTypeArguments()[0]) : raw;
    String shape = holder ? raw.getSimpleName() + "<" + shapeOf(value) + ">" : shapeOf(value);
    parts.add(new Part(path, shape, name, tag.since(), tag.value() >= Tag.SKIPPABLE));
    add(path, value);
  }

  private static String shapeOf(Class<?> type) {
    if (type.isRecord() || type.isEnum()) {
      return type.isRecord() ? "record" : "enum";
    }
    return type.isSealed() ? "sealed" : type == void.class ? "constant" : type.getSimpleName();
  }

  private static Class<?> rawOf(Type type) {
    return (Class<?>) (type instanceof ParameterizedType generic ? generic.getRawType() : type);
  }

  private static List<Class<?>> recordsOf(Class<?> type) {
    return type.isRecord()
        ? List.of(type)
        : List.of(type.getPermittedSubclasses()).stream()
            .flatMap(permitted -> recordsOf(permitted).stream())
            .distinct()
            .toList();
  }

  private static Tag tagOfField(Class<?> type, String name) {
    try {
      return type.getDeclaredField(name).getAnnotation(Tag.class);
    } catch (NoSuchFieldException e) {
      throw new IllegalStateException(e);
    }
  }
}
