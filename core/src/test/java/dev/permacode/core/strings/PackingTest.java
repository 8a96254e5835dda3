package dev.permacode.core.strings;

import static dev.permacode.core.strings.Samples.toList;
import static dev.permacode.core.strings.Samples.toStrings;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PackingTest {
  /** Shows only what was asked for, and junk after it, as a window over pages may. */
  private static final class NarrowWindow implements BlockReader.Window {
    private final byte[] block;
    private byte[] shown = new byte[0];

    NarrowWindow(byte[] block) {
      this.block = block;
    }

    @Override
    public int show(long offset, int length) {
      shown = new byte[length + Long.BYTES];
      Arrays.fill(shown, (byte) 0xA5);
      System.arraycopy(block, (int) offset, shown, 0, length);
      return 0;
    }

    @Override
    public byte[] bytes() {
      return shown;
    }
  }

  private static void assertRoundTrip(List<String> values, Object label) {
    byte[] block = Packer.pack(toStrings(values));
    assertThat(toList(PackedBlock.unpack(block))).as("%s, whole", label).isEqualTo(values);

    NarrowWindow offsets = new NarrowWindow(block);
    NarrowWindow data = new NarrowWindow(block);
    BlockReader header = BlockReader.at(offsets, 0);
    Strings backwards = new Strings(0, 0);
    for (int index = values.size() - 1; index >= 0; index--) {
      header.read(offsets, data, 0, index, backwards);
    }
    List<String> read = new ArrayList<>(toList(backwards));
    Collections.reverse(read);
    assertThat(read).as("%s, one by one", label).isEqualTo(values);
  }

  private static List<String> uuids(int count) {
    Random random = new Random(count);
    return Stream.generate(() -> Samples.uuid(random)).limit(count).toList();
  }

  @Test
  void anyMixOfValuesComesBack() {
    for (int seed = 0; seed < 1500; seed++) {
      Random random = new Random(seed);
      assertRoundTrip(Samples.mixed(random, random.nextInt(seed % 10 == 0 ? 3000 : 150)), seed);
    }
  }

  @Test
  void everyByteAtEveryPlaceInAShapeComesBack() {
    String usual = uuids(1).get(0);
    for (int at = 0; at < usual.length(); at++) {
      for (char odd = 0; odd < 256; odd++) {
        // At an index that the learner doesn't sample, so that only the packer can notice.
        List<String> values = new ArrayList<>(uuids(40));
        values.set(1, usual.substring(0, at) + odd + usual.substring(at + 1));
        assertThat(toList(PackedBlock.unpack(Packer.pack(toStrings(values))))).isEqualTo(values);
      }
    }
  }

  @Test
  void valuesOfEveryAwkwardLengthComeBack() {
    Random random = new Random(1);
    int[] lengths = {0, 1, 7, 8, 9, 190, 191, 192, 255, 256, 511, 512, 513, 65_534, 65_535};
    for (int length : lengths) {
      assertRoundTrip(List.of(Samples.anyBytes(random, length)), length);
      assertRoundTrip(Collections.nCopies(20, "7".repeat(length)), length);
    }
    assertRoundTrip(IntStream.of(lengths).mapToObj("f"::repeat).toList(), "all lengths");
  }

  @Test
  void theLargestBlocksComeBack() {
    assertRoundTrip(Collections.nCopies(PackedBlock.MAX_COUNT, ""), "most strings");
    List<String> values = new ArrayList<>();
    while (!PackedBlock.isFull(toStrings(values))) {
      values.add("x".repeat(Strings.MAX_VALUE_BYTES));
    }
    assertRoundTrip(values, "most bytes");
  }

  @Test
  void aChoiceOfStringsIsCutIntoBlocksThatAddUp() {
    for (int seed = 0; seed < 100; seed++) {
      Random random = new Random(seed);
      List<String> values = Samples.mixed(random, 500);
      Strings strings = toStrings(values);
      int[] chosen = random.ints(values.size() / 2, 0, values.size()).toArray();
      int maxBytes = 1 + random.nextInt(5000);
      Strings unpacked = new Strings();
      for (int from = 0, to; from < chosen.length; from = to) {
        Packer packer = new Packer(Keys.of(strings), chosen, from, chosen.length, maxBytes);
        to = packer.end();
        assertThat(to).isGreaterThan(from);
        PackedBlock.unpack(packer.block(), unpacked);
      }
      assertThat(toList(unpacked)).isEqualTo(IntStream.of(chosen).mapToObj(values::get).toList());
    }
  }

  @Test
  void aUuidPacksToItsSixteenBytes() {
    assertThat(Packer.pack(toStrings(uuids(10_000))).length).isLessThan(10_000 * 16 + 100);
  }

  @Test
  void aMangledBlockIsRefusedOrStaysWithinOneBlocksSize() {
    int refused = 0;
    for (int seed = 0; seed < 300; seed++) {
      Random random = new Random(seed);
      byte[] sound = Packer.pack(toStrings(Samples.mixed(random, 40)));
      for (int round = 0; round < 60; round++) {
        byte[] block = Arrays.copyOf(sound, round % 4 == 0 ? 1 + random.nextInt(64) : sound.length);
        block[random.nextInt(Math.min(block.length, 48))] = (byte) random.nextInt();
        try {
          Strings strings = PackedBlock.unpack(block);
          assertThat(strings.count()).isLessThanOrEqualTo(PackedBlock.MAX_COUNT);
          assertThat(strings.totalBytes()).isLessThan(2 * PackedBlock.TARGET_BYTES);
        } catch (PermacodeException refusal) {
          assertThat(refusal.kind()).isIn(Kind.DAMAGED, Kind.TOO_NEW);
          refused++;
        }
      }
    }
    assertThat(refused).isPositive();
  }

  @Test
  void aValueThatCannotBeStoredIsRefused() {
    Strings strings = new Strings();
    assertThatThrownBy(() -> strings.add("x".repeat(65_536))).hasMessageContaining("65535");
    assertThatThrownBy(() -> strings.add("\ud800")).hasMessageContaining("surrogate");
    assertThat(strings.count()).isZero();
  }

  @Test
  void nullsSurviveCopyingAndDifferFromEmptyValues() {
    Strings copy = Strings.of(List.of("first"));
    copy.addAll(Strings.of(Arrays.asList(null, "", null, "é", null)), 1, 4);
    assertThat(IntStream.range(0, copy.count()).mapToObj(copy::text))
        .containsExactly("first", "", null, "é");
    assertThat(copy.nullCount()).isOne();
  }

  @Test
  void codesOfEveryWidthComeBackWithTheirGaps() {
    for (int seed = 0; seed < 5000; seed++) {
      Random random = new Random(seed);
      long lowest = seed % 3 == 0 ? 1 : 1 + (random.nextLong() >>> (2 + random.nextInt(62)));
      long range = (1L << random.nextInt(62)) - random.nextInt(2);
      int gapsInFour = random.nextInt(5);
      long[] codes = new long[random.nextInt(40)];
      for (int i = 0; i < codes.length; i++) {
        long distance = List.of(0L, range, random.nextLong(range + 1)).get(random.nextInt(3));
        codes[i] = random.nextInt(4) < gapsInFour ? Codes.NONE : lowest + distance;
      }
      byte[] packed = PackedCodes.pack(codes);
      assertThat(PackedCodes.unpack(packed, codes.length)).as("seed %d", seed).isEqualTo(codes);
      assertThat(PackedCodes.gaps(packed))
          .isEqualTo(Arrays.stream(codes).filter(code -> code == Codes.NONE).count());
    }
    assertThatThrownBy(() -> PackedCodes.unpack(PackedCodes.pack(new long[] {1, 2}), 3))
        .hasMessageContaining("wrong number of codes");
  }
}
