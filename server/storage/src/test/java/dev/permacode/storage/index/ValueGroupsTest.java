package dev.permacode.storage.index;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.records.StoredRun;
import dev.permacode.testkit.InlineScheduler;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ValueGroupsTest {
  private static IndexRun sliceOf(long[] entries, int stretches) {
    RunWriter writer =
        RunWriter.forSlice(RunOutput.onHeap(new InlineScheduler()), entries.length, stretches);
    Pairs pairs = new Pairs();
    LongStream.of(entries).forEach(pairs::add);
    writer.drain(pairs);
    return writer.finishSlice(0, new StoredRun.Slice(0, 0, entries.length), 0, 0);
  }

  @ParameterizedTest
  @ValueSource(
      ints = {
        1,
        2,
        3,
        5,
        1000,
        8192,
        8193,
        8760,
        19_483,
        19_484,
        43_800,
        524_287,
        300_000_000,
        Integer.MAX_VALUE
      })
  void everyValueReadsBackAloneAndInItsPage(int stretches) {
    Random random = new Random(stretches);
    long[] entries =
        LongStream.generate(
                () ->
                    Pairs.of(
                        random.nextLong(1L << Integer.SIZE),
                        random.nextBoolean() ? stretches - 1 : random.nextInt(stretches)))
            .limit(20_000)
            .sorted()
            .toArray();
    IndexRun slice = sliceOf(entries, stretches);

    RunPage page = new RunPage();
    long[] decoded = new long[RunPage.ROOM_BITS];
    LongStream.Builder together = LongStream.builder();
    LongStream.Builder alone = LongStream.builder();
    for (int number = 0; number < slice.header.pages(); number++) {
      page.read(slice, number);
      assertThat(page.decode(decoded)).isTrue();
      for (int i = 0; i < page.count; i++) {
        together.add(decoded[i]);
        alone.add(Pairs.of(Pairs.first(decoded[i]), page.valueOf(i)));
      }
    }
    assertThat(together.build().toArray()).isEqualTo(entries);
    assertThat(alone.build().toArray()).isEqualTo(entries);
  }

  @Test
  void aYearsStretchesTakeLittleMoreThanTheirLogarithm() {
    assertThat(new ValueGroups(8760).bitsFor(400)).isEqualTo(5300);
  }
}
