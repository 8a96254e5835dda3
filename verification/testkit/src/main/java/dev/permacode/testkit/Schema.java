package dev.permacode.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.wire.Codec;
import dev.permacode.core.wire.FormatLevel;
import dev.permacode.core.wire.Tag;
import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Every field, constant and alternative that some records can hold. */
public final class Schema {
  private static final String HEADING = "format level ";

  /**
   * One of them, at one of the places where it occurs.
   *
   * @param path the tags that lead to it, such as {@code .7.2.1}
   * @param shape what its bytes depend on
   * @param line its owner, tag, name and type
   * @param since its format level, or that of a part that it lies in, if higher
   * @param skippable whether it is, or lies in a part that is
   */
  public record Part(String path, String shape, String line, int since, boolean skippable) {}

  private final List<Part> parts = new ArrayList<>();
  private final Set<Class<?>> types = new HashSet<>();

  private Schema() {}

  public static Schema of(Class<?>... roots) {
    Schema schema = new Schema();
    for (Class<?> root : roots) {
      schema.add(new Part("", "", "", FormatLevel.OLDEST, false), root);
    }
    return schema;
  }

  public List<Part> parts() {
    return parts;
  }

  /** The records, enums and sealed interfaces. */
  public Set<Class<?>> types() {
    return types;
  }

  /** Each part once. */
  public List<String> listing() {
    return Stream.concat(
            Stream.of(HEADING + FormatLevel.newest()),
            parts.stream()
                .map(Part::line)
                .distinct()
                .sorted(Comparator.comparing(line -> line.split(" ", -1)[0])))
        .toList();
  }

  /** What would keep a release with this schema from working with one that had the listing. */
  public List<String> breaks(List<String> listing) {
    int level = Integer.parseInt(listing.get(0).substring(HEADING.length()));
    List<String> now = listing();
    Stream<String> gone =
        listing.stream().skip(1).filter(line -> !now.contains(line)).map(line -> "gone: " + line);
    Stream<String> notHeldBack =
        parts.stream()
            .filter(
                part ->
                    !listing.contains(part.line()) && !part.skippable() && part.since() <= level)
            .map(part -> "new, but neither skippable nor of a higher level: " + part.line());
    return Stream.concat(gone, notHeldBack).distinct().toList();
  }

  /** Holds this to a file's listing. Today's listing is left under the same name in target/. */
  public void assertCompatibleWith(Path file) throws IOException {
    Path today = Files.write(Path.of("target").resolve(file.getFileName()), listing());
    assertThat(parts)
        .as("parts above the newest level")
        .noneMatch(part -> part.since() > FormatLevel.newest());
    assertThat(breaks(Files.readAllLines(file)))
        .as(
            "Changes since %s. Only if its level is in no release yet, replace it with %s",
            file.toAbsolutePath(), today.toAbsolutePath())
        .isEmpty();
  }

  private void add(Part outer, Class<?> type) {
    if (type.isRecord()) {
      Codec.validate(type);
      for (RecordComponent component : type.getRecordComponents()) {
        String name = component.getName();
        addPart(outer, type, tagOfField(type, name), name, component.getGenericType());
      }
    } else if (type.isEnum()) {
      for (Object constant : type.getEnumConstants()) {
        String name = ((Enum<?>) constant).name();
        addPart(outer, type, tagOfField(type, name), name, void.class);
      }
    } else if (type.isSealed()) {
      recordsOf(type)
          .forEach(record -> addPart(outer, type, record.getAnnotation(Tag.class), "is", record));
    } else {
      return;
    }
    types.add(type);
  }

  private void addPart(Part outer, Class<?> owner, Tag tag, String name, Type type) {
    Class<?> raw = rawOf(type);
    boolean holder = raw == List.class || raw == Optional.class;
    Class<?> value = holder ? rawOf(((ParameterizedType) type).getActualTypeArguments()[0]) : raw;
    String form = holder ? raw.getSimpleName() + "<%s>" : "%s";
    String line =
        nameOf(owner)
            + " "
            + tag.value()
            + " "
            + name
            + (value == void.class ? "" : " " + form.formatted(nameOf(value)))
            + (tag.since() > FormatLevel.OLDEST ? " since " + tag.since() : "");
    Part part =
        new Part(
            outer.path() + "." + tag.value(),
            form.formatted(shapeOf(value)),
            line,
            Math.max(outer.since(), tag.since()),
            outer.skippable() || tag.value() >= Tag.SKIPPABLE);
    parts.add(part);
    add(part, value);
  }

  private static String nameOf(Class<?> type) {
    Class<?> outer = type.getEnclosingClass();
    return (outer == null ? "" : outer.getSimpleName() + ".") + type.getSimpleName();
  }

  private static String shapeOf(Class<?> type) {
    if (type.isRecord() || type.isEnum()) {
      return type.isRecord() ? "record" : "enum";
    }
    return type.isSealed() ? "sealed" : type.getSimpleName();
  }

  private static Class<?> rawOf(Type type) {
    return (Class<?>) (type instanceof ParameterizedType generic ? generic.getRawType() : type);
  }

  private static Stream<Class<?>> recordsOf(Class<?> type) {
    return type.isRecord()
        ? Stream.of(type)
        : Arrays.stream(type.getPermittedSubclasses()).flatMap(Schema::recordsOf).distinct();
  }

  private static Tag tagOfField(Class<?> type, String name) {
    try {
      return type.getDeclaredField(name).getAnnotation(Tag.class);
    } catch (NoSuchFieldException e) {
      throw new IllegalStateException(e);
    }
  }
}
