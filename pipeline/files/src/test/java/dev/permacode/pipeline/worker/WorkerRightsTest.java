package dev.permacode.pipeline.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.testkit.Rights;
import java.lang.reflect.Array;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class WorkerRightsTest {
  @ParameterizedTest
  @MethodSource("dev.permacode.testkit.Rights#holders")
  void eachRoleAndLimitHoldsForEveryRequest(Rights.Holder holder) throws Exception {
    List<String> letThrough = new ArrayList<>();
    for (Class<?> type : WorkerRequest.class.getPermittedSubclasses()) {
      WorkerRequest<?> request = (WorkerRequest<?>) Objects.requireNonNull(sample(type));
      if (Rights.isLetThrough(() -> request.checkAgainst(holder.role(), holder.limits()))) {
        letThrough.add(type.getSimpleName());
      }
    }
    assertThat(letThrough)
        .containsExactlyInAnyOrderElementsOf(holder.allowedAt(Rights.Port.WORKER));
  }

  /** Only the workers' own records are filled in, since only those name dictionaries. */
  private static @Nullable Object sample(Type type) throws ReflectiveOperationException {
    if (type instanceof ParameterizedType list && list.getRawType() == List.class) {
      return Stream.ofNullable(sample(list.getActualTypeArguments()[0])).toList();
    } else if (type == String.class) {
      return Rights.DICTIONARY;
    } else if (type instanceof Class<?> plain && plain.isPrimitive()) {
      return Array.get(Array.newInstance(plain, 1), 0);
    } else if (type instanceof Class<?> own
        && own.isRecord()
        && own.getPackage().equals(WorkerRequest.class.getPackage())) {
      RecordComponent[] parts = own.getRecordComponents();
      @Nullable Object[] values = new Object[parts.length];
      for (int i = 0; i < parts.length; i++) {
        values[i] = sample(parts[i].getGenericType());
      }
      return own.getDeclaredConstructor(
              Stream.of(parts).map(RecordComponent::getType).toArray(Class[]::new))
          .newInstance(values);
    }
    return null;
  }
}
