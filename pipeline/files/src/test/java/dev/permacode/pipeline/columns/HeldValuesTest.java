package dev.permacode.pipeline.columns;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.strings.Strings;
import java.util.Random;
import org.junit.jupiter.api.Test;

class HeldValuesTest {
  private final Random random = new Random(1);

  @Test
  void givesBackEveryValueAndNullInNoMoreMemory() {
    for (int longest = 0; longest < 300; longest++) {
      for (int spread : new int[] {0, 1, 5, longest}) {
        check(values(Math.max(0, longest - spread), longest, false));
        check(values(Math.max(0, longest - spread), longest, true));
      }
    }
  }

  private Strings values(int shortest, int longest, boolean hasNull) {
    Strings values = new Strings();
    int count = 1 + random.nextInt(200);
    int nullAt = hasNull ? random.nextInt(count) : -1;
    byte[] bytes = new byte[longest];
    while (values.count() < count) {
      random.nextBytes(bytes);
      if (values.count() == nullAt) {
        values.addNull();
      } else {
        values.add(bytes, 0, random.nextInt(shortest, longest + 1));
      }
    }
    return values;
  }

  private static void check(Strings values) {
    HeldValues held = new HeldValues(values);
    Strings copy = new Strings();
    for (int index = values.count() - 1; index >= 0; index--) {
      var _ = held.fetch(held.placeOf(index), held.placeOf(index + 1));
      held.addTo(copy, index);
      assertThat(copy.isNull(copy.count() - 1)).isEqualTo(values.isNull(index));
      assertThat(copy.equal(copy.count() - 1, values, index)).isTrue();
    }
    assertThat(held.memoryBytes())
        .isLessThanOrEqualTo(values.bytes().length + 4L * values.offsets().length);
  }
}
