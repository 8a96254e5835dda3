package dev.permacode.pipeline.counts;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.pipeline.support.Parallel;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class PairNumbersTest {
  @Test
  void threadsThatMeetThePairsTogetherAgreeOnDenseNumbers() throws Exception {
    Random random = new Random(1);
    long[] pairs =
        LongStream.generate(
                () ->
                    (long) random.nextInt(1 + random.nextInt(5000)) << Integer.SIZE
                        | (Groups.MOST - 1 - random.nextInt(300)))
            .limit(300_000)
            .toArray();
    PairNumbers numbers = new PairNumbers();

    List<int[]> given =
        Parallel.map(
            Collections.nCopies(4, pairs),
            4,
            all ->
                LongStream.of(all)
                    .mapToInt(it -> numbers.numberOf((int) (it >>> Integer.SIZE), (int) it))
                    .toArray());

    long[] byNumber = numbers.pairs();
    assertThat(byNumber.length).isEqualTo(LongStream.of(pairs).distinct().count());
    for (int[] own : given) {
      assertThat(IntStream.of(own).mapToLong(it -> byNumber[it]).toArray()).isEqualTo(pairs);
    }
  }
}
