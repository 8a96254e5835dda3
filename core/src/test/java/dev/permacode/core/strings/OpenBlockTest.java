package dev.permacode.core.strings;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OpenBlockTest {
  private static OpenBlock open(List<String> values) {
    return OpenBlock.of(Packer.pack(Samples.toStrings(values)), new Strings(), new Strings());
  }

  @Test
  void itHashesAndSelectsAsItsStringsWould() {
    Random random = new Random(1);
    for (int trial = 0; trial < 300; trial++) {
      List<String> values = Samples.mixed(random, random.nextInt(900));
      OpenBlock block = open(values);
      KeyedHash hash = new KeyedHash(trial, Long.SIZE);
      assertThat(block.hashes(hash)).isEqualTo(hash.ofAll(Samples.toStrings(values)));

      int[] chosen = IntStream.range(0, values.size()).filter(i -> random.nextBoolean()).toArray();
      List<String> selected = new ArrayList<>();
      while (selected.size() < chosen.length) {
        OpenBlock.Selection some =
            block.select(chosen, selected.size(), chosen.length, 1 + random.nextInt(9000));
        Strings strings = PackedBlock.unpack(some.block());
        selected.addAll(Samples.toList(strings));
        assertThat(some.end()).isEqualTo(selected.size());
        assertThat(some.plainBytes()).isEqualTo(strings.totalBytes());
      }
      assertThat(selected).isEqualTo(IntStream.of(chosen).mapToObj(values::get).toList());
    }
  }

  @Test
  void aUnionHasEachStringOnceInSegmentOrderWhateverTheShapes() {
    KeyedHash hash = new KeyedHash(1, 12);
    BlockUnion union = new BlockUnion(1);
    for (String prefixes : List.of("a", "aa", "aab", "aba")) {
      union.clear();
      List<String> added = new ArrayList<>();
      for (String prefix : prefixes.split("", prefixes.length())) {
        OpenBlock block = open(numbered(prefix));
        int from = added.size() / 2;
        union.add(block, block.hashes(hash), from, from + 3000);
        added.addAll(numbered(prefix).subList(from, from + 3000));
      }
      BlockUnion.Distinct distinct = union.distinct();
      Strings sorted = new Strings();
      distinct.strings().unpack(sorted);
      long[] hashes = distinct.hashes();
      assertThat(hashes).isEqualTo(hash.ofAll(sorted));
      assertThat(IntStream.range(1, hashes.length))
          .allMatch(i -> KeyedHash.compare(hashes[i - 1], sorted, i - 1, hashes[i], sorted, i) < 0);
      assertThat(IntStream.range(0, added.size()).mapToObj(i -> sorted.text(distinct.ranks()[i])))
          .isEqualTo(added);
      assertThat(distinct.strings().packed().map(it -> Samples.toList(PackedBlock.unpack(it))))
          .contains(Samples.toList(sorted));
      assertThat(distinct.strings().even() == null).isEqualTo(prefixes.contains("b"));
    }
  }

  private static List<String> numbered(String prefix) {
    return IntStream.range(1000, 9999).mapToObj(i -> prefix + i).toList();
  }

  @Test
  void equalKeysOfDifferentShapesAreDifferentStrings() {
    EvenKeys stored =
        Objects.requireNonNull(PackedBlock.evenKeysOf(Packer.pack(Strings.of(numbered("user-")))));
    OpenBlock same = open(numbered("user-"));
    assertThat(same.isPackedAs(7, stored.shape(), stored.block(), stored.startOf(7))).isTrue();
    assertThat(same.isPackedAs(8, stored.shape(), stored.block(), stored.startOf(7))).isFalse();
    BlockUnion union = new BlockUnion(1);
    union.add(same, same.hashes(new KeyedHash(1, Long.SIZE)), 7, 8);
    assertThat(
            union
                .distinct()
                .strings()
                .isPackedAs(0, stored.shape(), stored.block(), stored.startOf(7)))
        .isTrue();
    OpenBlock other = open(numbered("item-"));
    assertThat(other.isPackedAs(7, stored.shape(), stored.block(), stored.startOf(7))).isFalse();
  }
}
