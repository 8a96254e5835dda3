package dev.permacode.records;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Topology;
import dev.permacode.core.wire.FormatLevel;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A field that is added to a message, and forgotten in its stored twin, is lost at a restart. */
class ConversionTest {
  private int numbers;

  @Test
  void everyFieldOfATopologyAndAHeadIsStored() {
    Topology topology = (Topology) filled(Topology.class);
    assertThat(StoredTopology.of(topology).toTopology())
        .usingRecursiveComparison()
        .isEqualTo(topology);
    Head head = (Head) filled(Head.class);
    assertThat(StoredHead.of(head).toHead()).isEqualTo(head);
  }

  /** Numbers near each other differ. Each is small enough for any field, and a valid level. */
  private Object filled(Type type) {
    if (type instanceof ParameterizedType holder) {
      Object element = filled(holder.getActualTypeArguments()[0]);
      return holder.getRawType() == List.class ? List.of(element) : Optional.of(element);
    }
    Class<?> raw = (Class<?>) type;
    int number = FormatLevel.OLDEST + numbers++ % 6;
    if (raw.isRecord()) {
      return filledRecord(raw);
    } else if (raw.isEnum()) {
      return List.of(raw.getEnumConstants()).getLast();
    }
    return switch (raw.getSimpleName()) {
      case "boolean" -> true;
      case "int" -> number;
      case "long" -> Long.valueOf(number);
      case "String" -> "text" + number;
      case "int[]" -> new int[] {number};
      case "long[]" -> new long[] {number};
      default -> throw new IllegalArgumentException("No sample of " + type);
    };
  }

  private Object filledRecord(Class<?> type) {
    RecordComponent[] parts = type.getRecordComponents();
    try {
      return type.getConstructor(
              Arrays.stream(parts).map(RecordComponent::getType).toArray(Class<?>[]::new))
          .newInstance(Arrays.stream(parts).map(part -> filled(part.getGenericType())).toArray());
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }
}
