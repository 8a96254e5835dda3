package dev.permacode.formats.bitmap;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class SharedCountTest {
  /** The sets have short lists, long ones, bits, and several pieces. */
  @Test
  void itIsTheCountOfTheMembersThatBothHave() {
    Random random = new Random(1);
    List<long[]> sets = new ArrayList<>();
    for (int size : new int[] {0, 300, 40_000, 1_200_000}) {
      for (int bits : new int[] {18, 26, 35}) {
        sets.add(
            random.longs(size, 0, 1L << bits).map(it -> it & ~0xF0L).sorted().distinct().toArray());
      }
    }
    List<LargeBitmap> listed =
        sets.stream().map(it -> LargeBitmap.of(Bitmap.of(it.clone())).listed()).toList();
    for (int one = 0; one < sets.size(); one++) {
      for (int other = 0; other < sets.size(); other++) {
        long[] more = sets.get(Math.max(one, other));
        assertThat(listed.get(one).countShared(listed.get(other)))
            .isEqualTo(
                Arrays.stream(sets.get(Math.min(one, other)))
                    .filter(it -> Arrays.binarySearch(more, it) >= 0)
                    .count());
      }
    }
  }
}
