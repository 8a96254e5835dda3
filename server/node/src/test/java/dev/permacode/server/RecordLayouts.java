package dev.permacode.server;

import static java.util.stream.Collectors.joining;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The layouts that the codec finds by reflection, as text. */
final class RecordLayouts {
  private final Map<Class<?>, String> layouts = new LinkedHashMap<>();

  private RecordLayouts() {}

  /** A line for each of these types, and for each type in them. */
  static String of(List<Class<?>> roots) {
    RecordLayouts found = new RecordLayouts();
    roots.forEach(found::describe);
    return String.join("\n", found.layouts.values());
  }

  /** The type's name. Its layout is noted, and those of the types in it. */
  private String describe(Type type) {
    if (type instanceof ParameterizedType generic) {
      return generic.getRawType() == List.class
          ? "List<" + describe(generic.getActualTypeArguments()[0]) + ">"
          : describe(generic.getRawType());
    }
    Class<?> raw = (Class<?>) type;
    if (!raw.getPackageName().startsWith("dev.permacode")) {
      return raw.getSimpleName();
    }
    String name = raw.getCanonicalName().substring(raw.getPackageName().length() + 1);
    if (layouts.putIfAbsent(raw, "") == null) {
      layouts.put(raw, name + layout(raw));
    }
    return name;
  }

  private String layout(Class<?> type) {
    if (type.isRecord()) {
      return Arrays.stream(type.getRecordComponents())
          .map(component -> describe(component.getGenericType()) + " " + component.getName())
          .collect(joining(", ", "(", ")"));
    } else if (type.isEnum()) {
      return " = enum " + Arrays.toString(type.getEnumConstants());
    }
    Arrays.stream(type.getPermittedSubclasses()).forEach(this::describe);
    return Arrays.stream(type.getPermittedSubclasses())
        .map(Class::getSimpleName)
        .collect(joining(" | ", " = ", ""));
  }
}
