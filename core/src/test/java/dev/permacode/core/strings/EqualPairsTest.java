package dev.permacode.core.strings;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Strings that are compared in packed form, many at once, count as equal only if they are (R3). */
class EqualPairsTest {
  private static final int STORED = 600;

  /** Has only what was last asked for, and never where it lies in the block. */
  private static final class NarrowWindow implements BlockReader.Window {
    private final byte[] block;
    private byte[] shown = {};

    NarrowWindow(byte[] block) {
      this.block = block;
    }

    @Override
    public int show(long offset, int length) {
      shown = new byte[3 + length + PackedBlock.PADDING];
      System.arraycopy(block, (int) offset, shown, 3, length);
      return 3;
    }

    @Override
    public byte[] bytes() {
      return shown;
    }
  }

  private static String draw(String form, Random random) {
    StringBuilder text = new StringBuilder();
    form.chars()
        .forEach(
            c -> text.append(c == '#' ? Character.forDigit(random.nextInt(16), 16) : (char) c));
    return text.toString();
  }

  private static String withOneDigitChanged(String value, Random random) {
    StringBuilder text = new StringBuilder(value);
    int[] digits =
        IntStream.range(0, value.length())
            .filter(i -> Character.digit(value.charAt(i), 16) >= 0)
            .toArray();
    int at = digits[random.nextInt(digits.length)];
    text.setCharAt(at, value.charAt(at) == '1' ? '2' : '1');
    return text.toString();
  }

  static Stream<List<String>> forms() {
    List<String> mixed =
        List.of(
            "######",
            "id-" + "#".repeat(22),
            "########-####-####-####-############",
            "#".repeat(80),
            "#".repeat(600));
    return Stream.concat(mixed.stream().map(List::of), Stream.of(mixed));
  }

  @ParameterizedTest
  @MethodSource("forms")
  void aDifferenceInAnyDigitShows(List<String> forms) {
    Random random = new Random(1);
    List<String> values = new ArrayList<>();
    for (int i = 0; i < STORED; i++) {
      values.add(draw(forms.get(random.nextInt(forms.size())), random));
    }
    for (int i = 0; i < STORED; i++) {
      values.add(withOneDigitChanged(values.get(i), random));
    }
    byte[] block = Packer.pack(Strings.of(values));
    OpenBlock packed = OpenBlock.of(block, new Strings(), new Strings());
    OpenBlock plain = OpenBlock.of(Strings.of(values));
    BlockReader reader = BlockReader.at(new NarrowWindow(block), 0);
    IndexPairs pairs = new IndexPairs();

    for (int count = 1; count <= IndexPairs.MOST; count++) {
      OpenBlock others = count % 3 == 0 ? plain : packed;
      long equal = 0;
      for (int i = 0, index = random.nextInt(64); i < count; i++, index += random.nextInt(9)) {
        boolean same = random.nextBoolean();
        pairs.setLast(i, index, same ? index : STORED + index);
        equal |= same ? 1L << i : 0;
      }
      assertThat(
              reader.equalPairs(
                  new NarrowWindow(block), new NarrowWindow(block), 0, pairs, others, block.length))
          .isEqualTo(equal);
    }
  }
}
