package dev.permacode.storage.cache;

import static dev.permacode.core.env.Memory.PAGE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.env.HeapMemory;
import dev.permacode.core.env.Memory;
import dev.permacode.core.strings.Strings;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** All hashes are equal here, so all strings share a bucket. */
class PairTableTest {
  private final Memory memory = new HeapMemory(PAGE_BYTES);
  private final PairTable table = new PairTable(memory);
  private final PairTable.Owner owner = table.newOwner();

  PairTableTest() {
    table.moveTo(new long[] {0});
  }

  private static void add(PairTable.Owner to, List<String> values, long... codes) {
    to.add(Strings.of(values), new long[codes.length], codes, (_, _) -> {});
  }

  private static long[] find(PairTable.Owner in, List<String> values) {
    long[] codes = new long[values.size()];
    in.find(Strings.of(values), new long[codes.length], (i, code) -> codes[i] = code);
    return codes;
  }

  private void flip(int bit) {
    byte[] one = new byte[1];
    memory.read(bit / Byte.SIZE, one, 0, 1);
    one[0] ^= (byte) (1 << (bit % Byte.SIZE));
    memory.write(bit / Byte.SIZE, one, 0, 1);
  }

  @Test
  void noFlippedBitGivesAWrongCodeEvenAfterItsBucketIsRewritten() {
    // Many of these differ in one bit, and so do the two owners' numbers.
    List<String> values = IntStream.range(0, 40).mapToObj(Integer::toString).toList();
    long[] codes = LongStream.rangeClosed(1, 40).toArray();
    add(owner, values, codes);
    add(table.newOwner(), List.of("b"), 1);
    PairTable.Owner other = table.newOwner();
    byte[] sound = new byte[PAGE_BYTES];
    memory.read(0, sound, 0, PAGE_BYTES);
    assertThat(find(owner, values)).isEqualTo(codes);
    for (int bit = 0; bit < PAGE_BYTES * Byte.SIZE; bit++) {
      memory.write(0, sound, 0, PAGE_BYTES);
      flip(bit);
      add(other, List.of("c"), 1);
      long[] found = find(owner, values);
      assertThat(IntStream.range(0, 40)).allMatch(i -> found[i] == 0 || found[i] == codes[i]);
      assertThat(find(other, values)).containsOnly(0);
    }
  }

  @Test
  void theStringsThatWereAddedLongestAgoMakeWay() {
    add(owner, List.of("daily", "once"), 1, 2);
    for (int code = 3; code < 200; code++) {
      add(owner, List.of("x".repeat(code), "daily"), code, 1);
    }
    assertThat(find(owner, List.of("daily", "once", "x".repeat(198), "x".repeat(199))))
        .containsExactly(1, 0, 198, 199);
  }

  @Test
  void whatDoesNotFitAnEntryIsLeftOut() {
    List<String> values = List.of("", "x".repeat(499), "x".repeat(500), "high", "higher");
    add(owner, values, 1, 2, 3, (1L << 45) - 1, 1L << 45);
    assertThat(find(owner, values)).containsExactly(1, 2, 0, (1L << 45) - 1, 0);
  }

  @Test
  void aClosedOwnerLeavesNothingToTheNextOfItsNumber() {
    PairTable.Owner staying = table.newOwner();
    add(owner, List.of("a"), 1);
    add(staying, List.of("a"), 2);
    owner.close();
    PairTable.Owner next = table.newOwner();
    add(next, List.of("b"), 3);
    add(owner, List.of("late"), 4);
    assertThat(find(next, List.of("a", "b", "late"))).containsExactly(0, 3, 0);
    assertThat(find(owner, List.of("a", "b", "late"))).containsOnly(0);
    assertThat(find(staying, List.of("a"))).containsExactly(2);
  }
}
