package dev.permacode.pipeline.counts;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.strings.Strings;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class GroupsTest {
  private final Groups groups = new Groups(Synonyms.BYTES, "--as ");

  private int[] numbersOf(List<String> names) {
    int[] numbers = new int[names.size()];
    groups.numberAll(Strings.of(names), numbers, 0);
    return IntStream.of(numbers).map(n -> n == Groups.NULL ? groups.numberOfNull() : n).toArray();
  }

  @Test
  void namesThatThreadsMeetTogetherGetOneDenseNumberEach() {
    List<List<String>> batches =
        IntStream.range(0, 200)
            .mapToObj(seed -> new Random(seed).ints(1000, -50, 30_000))
            .map(draws -> draws.mapToObj(n -> n < 0 ? null : n < 50 ? "" : "c" + n).toList())
            .toList();

    List<int[]> numbers = batches.parallelStream().map(this::numbersOf).toList();

    List<String> names = batches.stream().flatMap(List::stream).toList();
    List<GroupLabel> labels = groups.labels();
    assertThat(labels).hasSize((int) names.stream().distinct().count());
    assertThat(
            numbers.stream()
                .flatMapToInt(IntStream::of)
                .mapToObj(n -> labels.get(n).text())
                .toList())
        .isEqualTo(names);
  }
}
