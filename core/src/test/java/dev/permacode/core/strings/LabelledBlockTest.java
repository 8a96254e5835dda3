package dev.permacode.core.strings;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LabelledBlockTest {
  private final Random random = new Random(1);

  private Strings some(int count, boolean mixed, int labelBits) {
    Strings strings = new Strings();
    for (int i = 0; i < count; i++) {
      String uuid = new UUID(random.nextLong(), random.nextLong()).toString();
      strings.add(
          mixed && i % 3 > 0
              ? uuid.substring(random.nextInt(37)).repeat(i % 50 == 1 ? 9 : 1)
              : uuid);
      if (labelBits > 0) {
        long limit = 1L << labelBits;
        strings.setLabel(
            i,
            new Label(1 + random.nextLong(limit), labelBits > 32 ? i : 0, random.nextLong(limit)));
      }
    }
    return strings;
  }

  private static List<String> entries(Strings strings, int from, int to) {
    return IntStream.range(from, to).mapToObj(i -> strings.text(i) + strings.label(i)).toList();
  }

  /** Shows nothing but what was asked for. */
  private static final class Narrow implements BlockReader.Window {
    private final byte[] block;
    private byte[] shown = {};
    int reads;

    Narrow(byte[] block) {
      this.block = block;
    }

    @Override
    public int show(long offset, int length) {
      reads++;
      shown = new byte[length + PackedBlock.PADDING];
      System.arraycopy(block, (int) offset, shown, 0, length);
      return 0;
    }

    @Override
    public byte[] bytes() {
      return shown;
    }
  }

  @ParameterizedTest
  @CsvSource({
    "1,false,20",
    "9,true,47",
    "256,true,0",
    "257,true,8",
    "1024,true,33",
    "1500,false,47",
    "1531,true,0"
  })
  void everyWayOfReadingGivesTheSameStringsAndLabels(int count, boolean mixed, int labelBits) {
    Strings strings = some(count, mixed, labelBits);
    byte[] block = Packer.pack(strings);
    assertThat(entries(PackedBlock.unpack(block), 0, count)).isEqualTo(entries(strings, 0, count));
    BlockReader header = BlockReader.ofOutline(BlockReader.outline(block));
    for (int from = 0; from < count; from++) {
      int to = Math.min(count, from + 1 + random.nextInt(300));
      Narrow window = new Narrow(block);
      Strings read = new Strings();
      header.read(window, window, BlockReader.keyOffsets(block), 0, from, to, read);
      assertThat(window.reads).isOne();
      header.read(window, window, new int[0], 0, from, to, read);
      header.read(window, window, 0, from, read);
      List<String> expected = new ArrayList<>(entries(strings, from, to));
      expected.addAll(entries(strings, from, to));
      expected.add(expected.get(0));
      assertThat(entries(read, 0, read.count())).isEqualTo(expected);
      assertThat(header.label(window, window, 0, from)).isEqualTo(strings.label(from));
    }
  }

  @ParameterizedTest
  @CsvSource({"0", "47"})
  void aUniformBlockIsSlicedAndReadInParts(int labelBits) {
    Strings strings = some(3000, false, labelBits);
    PackedBlock.Parts parts =
        new PackedBlock.Parts(PackedBlock.slice(Packer.pack(strings), 77, 3000));

    Strings part = new Strings();
    List<String> read = new ArrayList<>();
    while (parts.left() > 0) {
      parts.next(new Strings(), part);
      read.addAll(entries(part, 0, part.count()));
    }

    assertThat(read).isEqualTo(entries(strings, 77, 3000));
  }

  @Test
  void labelsGoWhereTheirStringsAreCopied() {
    Strings strings = some(10, true, 30);
    Strings copy = Strings.of(List.of("bare"));
    copy.add(strings, 0);
    copy.addAll(strings, 1, 8);
    copy.addChosen(strings, new int[] {0, 8, 9}, 1, 3);
    copy.add("bare");
    Strings unpacked = PackedBlock.unpack(Packer.pack(copy));
    assertThat(entries(unpacked, 1, 11)).isEqualTo(entries(strings, 0, 10));
    assertThat(List.of(unpacked.label(0).code(), unpacked.label(11).code()))
        .containsOnly(Codes.NONE);
  }

  @Test
  void aDigestCoversEveryWordOfALabelAndIsAsBeforeWithoutOne() {
    KeyedHash hash = new KeyedHash(5, 64);
    Strings strings = Strings.of(Collections.nCopies(5, "a"));
    long bare = hash.digestTerm(strings, 0, hash.of(strings, 0));
    strings.setLabel(1, new Label(1, 0, 1));
    strings.setLabel(2, new Label(2, 0, 1));
    strings.setLabel(3, new Label(1, 1, 1));
    strings.setLabel(4, new Label(1, 0, 2));
    assertThat(
            IntStream.range(0, 5).mapToLong(i -> hash.digestTerm(strings, i, hash.of(strings, i))))
        .startsWith(bare)
        .doesNotHaveDuplicates();
  }
}
