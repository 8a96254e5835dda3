package dev.permacode.simulator.cluster;

import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** How messages and commands read in a trace. */
final class TraceText {
  private TraceText() {}

  /** Like a record's own text, but with the contents of arrays, and ids cut to six digits. */
  static String describe(Object value) {
    return switch (value) {
      case Long id when id < 0 || id > 1L << 40 -> "#%06x".formatted(id >>> 40);
      case byte[] bytes -> bytes.length + " bytes";
      case int[] numbers -> join(Arrays.stream(numbers).boxed());
      case long[] numbers -> join(Arrays.stream(numbers).boxed());
      case List<?> list -> join(list.stream());
      case Optional<?> optional -> join(optional.stream());
      case Record record ->
          Arrays.stream(record.getClass().getRecordComponents())
              .map(part -> part.getName() + "=" + describe(read(record, part)))
              .collect(Collectors.joining(" ", record.getClass().getSimpleName() + "(", ")"));
      default -> value.toString();
    };
  }

  private static String join(Stream<?> values) {
    return values.map(TraceText::describe).collect(Collectors.joining(",", "[", "]"));
  }

  private static Object read(Record record, RecordComponent part) {
    try {
      return part.getAccessor().invoke(record);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(part.getName(), e);
    }
  }
}
