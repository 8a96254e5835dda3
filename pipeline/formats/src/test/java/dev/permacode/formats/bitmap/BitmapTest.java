package dev.permacode.formats.bitmap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.PermacodeException;
import dev.permacode.formats.Source;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.longlong.Roaring64Bitmap;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

final class BitmapTest {
  private static final long[] STARTS = {1, (1L << 32) - 70_000, 1L << 40, Long.MAX_VALUE >> 1};

  @TempDir Path folder;

  /** Runs, dense and sparse stretches, which make all three kinds of container. */
  private static long[] numbers(Random random, int most) {
    long start = STARTS[random.nextInt(STARTS.length)];
    int count = random.nextInt(1 + (most >> random.nextInt(16)));
    return random.nextInt(4) == 0
        ? LongStream.range(start, start + count).toArray()
        : random.longs(count, start, start + (1L << random.nextInt(14, 40))).toArray();
  }

  private static long[] distinct(LongStream numbers) {
    return numbers.sorted().distinct().toArray();
  }

  @Test
  void aRunningUnionOfBatchesAndPiecesCountsEachMemberOnce(@TempDir Path files) throws IOException {
    Random random = new Random(1);
    BitSet expected = new BitSet();
    RunningUnion union = new RunningUnion();
    for (int day = 0; day < 8; day++) {
      int least = day == 0 ? 30_000_000 : random.nextInt(20_000_000);
      long[] members = random.longs(day % 3 == 0 ? 1000 : 1_500_000, least, 2L * least).toArray();
      Arrays.stream(members).forEach(member -> expected.set((int) member));
      Bitmap bitmap = Bitmap.of(members);
      if (day % 2 == 0) {
        union.add(List.of(bitmap, Bitmap.of(), bitmap));
      } else {
        Source file =
            new Source(Files.write(files.resolve("day"), BitmapFormat.ROARING.write(bitmap)));
        BitmapFormat.readInPieces(file, piece -> union.add(List.of(piece)));
        assertThat(BitmapFormat.count(file)).isEqualTo(bitmap.count());
      }
      assertThat(union.count()).isEqualTo(expected.cardinality());
    }
  }

  @Test
  void aUnionHasEachMemberOnce() throws IOException {
    Random random = new Random(1);
    for (int trial = 0; trial < 100; trial++) {
      List<long[]> all = new ArrayList<>();
      List<Bitmap> parts = new ArrayList<>();
      for (int left = random.nextInt(40); left > 0; left--) {
        all.add(numbers(random, 50_000));
        parts.add(
            random.nextBoolean()
                ? Bitmap.of(all.getLast().clone())
                : read(writtenByTheLibrary(all.getLast()), BitmapFormat.ROARING));
      }
      long[] expected = distinct(all.stream().flatMapToLong(LongStream::of));
      Bitmap union = Bitmap.union(parts);
      assertThat(union.count()).isEqualTo(expected.length);
      assertThat(union.members().toArray()).isEqualTo(expected);
      Roaring64NavigableMap theirs = new Roaring64NavigableMap();
      theirs.deserializePortable(
          new DataInputStream(new ByteArrayInputStream(BitmapFormat.ROARING.write(union))));
      assertThat(theirs.toArray()).isEqualTo(expected);
    }
  }

  @Test
  void intersectionsAndDifferencesAreThoseOfTheMembers() throws IOException {
    Random random = new Random(1);
    for (int trial = 0; trial < 200; trial++) {
      long[][] sides = new long[2][];
      for (int side = 0; side < 2; side++) {
        int count = trial == 0 ? 1_500_000 : random.nextInt(1 << random.nextInt(17));
        LongStream near = random.longs(count, 1, trial == 0 ? 30_000_000 : 200_000);
        sides[side] = distinct(LongStream.concat(near, LongStream.of(numbers(random, 100_000))));
      }
      LargeBitmap one = LargeBitmap.of(read(writtenByTheLibrary(sides[0]), BitmapFormat.ROARING));
      LargeBitmap other = LargeBitmap.of(read(writtenByTheLibrary(sides[1]), BitmapFormat.ROARING));
      LongPredicate shared = number -> Arrays.binarySearch(sides[1], number) >= 0;

      assertThat(one.and(other).members().toArray())
          .isEqualTo(LongStream.of(sides[0]).filter(shared).toArray());
      assertThat(one.andNot(other).members().toArray())
          .isEqualTo(LongStream.of(sides[0]).filter(shared.negate()).toArray());
      assertThat(one.or(other).members().toArray())
          .isEqualTo(distinct(Arrays.stream(sides).flatMapToLong(LongStream::of)));
    }
  }

  @Test
  void aFormulaIsCountedAsItIsListed() throws IOException {
    Random random = new Random(2);
    for (int trial = 0; trial < 300; trial++) {
      BitSet expected = new BitSet();
      long start = STARTS[trial % STARTS.length];
      int[] pool = random.ints(1 << random.nextInt(4, 16), 0, 1 << random.nextInt(8, 25)).toArray();
      LargeBitmap set = formula(random, 3, start, pool, expected);

      assertThat(set.count()).isEqualTo(expected.cardinality());
      assertThat(set.members().toArray())
          .isEqualTo(expected.stream().mapToLong(at -> start + at).toArray());
      if (!expected.isEmpty()) {
        assertThat(set.whole().last()).isEqualTo(start + expected.length() - 1);
      }
    }
  }

  /** Its sets are drawn from one pool, so that sparse ones overlap too. */
  private LargeBitmap formula(Random random, int depth, long start, int[] pool, BitSet members)
      throws IOException {
    if (depth == 0 || random.nextInt(4) == 0) {
      List<Bitmap> parts = new ArrayList<>();
      for (int left = random.nextInt(4); left > 0; left--) {
        int[] drawn =
            random.ints(random.nextInt(pool.length), 0, pool.length).map(i -> pool[i]).toArray();
        Arrays.stream(drawn).forEach(members::set);
        long[] codes = Arrays.stream(drawn).mapToLong(at -> start + at).toArray();
        parts.add(
            random.nextInt(4) > 0
                ? Bitmap.of(codes)
                : read(writtenByTheLibrary(codes), BitmapFormat.ROARING));
      }
      return LargeBitmap.union(parts);
    }
    BitSet others = new BitSet();
    LargeBitmap left = formula(random, depth - 1, start, pool, members);
    LargeBitmap right = formula(random, depth - 1, start, pool, others);
    int operator = random.nextInt(3);
    List.<Consumer<BitSet>>of(members::and, members::or, members::andNot)
        .get(operator)
        .accept(others);
    return List.of(left.and(right), left.or(right), left.andNot(right)).get(operator);
  }

  @Test
  void runsTakeNoMoreMemoryThanTheirFile() throws IOException {
    long[] numbers = LongStream.range(1, 500_000).filter(n -> n % 30_000 > 9).toArray();
    byte[] file = writtenByTheLibrary(numbers);
    Bitmap read = read(file, BitmapFormat.ROARING);

    assertThat(Character.BYTES * read.data.length).isLessThan(file.length);
    assertThat(read.members().toArray()).isEqualTo(numbers);
    assertThat(copy(read, BitmapFormat.ROARING).members().toArray()).isEqualTo(numbers);
    assertThat(Bitmap.union(List.of(read, Bitmap.of(1, 10))).count()).isEqualTo(numbers.length + 1);
  }

  private static byte[] writtenByTheLibrary(long[] numbers) throws IOException {
    Roaring64NavigableMap bitmap = Roaring64NavigableMap.bitmapOf(numbers);
    bitmap.runOptimize();
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    bitmap.serializePortable(new DataOutputStream(bytes));
    return bytes.toByteArray();
  }

  /** The offsets too, which only readers that skip about in a file use. */
  @Test
  void withoutRunsTheBytesAreTheLibrarys() throws IOException {
    for (int count : List.of(1, 4_096, 4_097, 32_768, 100_000)) {
      long[] numbers = LongStream.range(0, count).map(n -> (1L << 32) - 65_536 + 2 * n).toArray();
      assertThat(BitmapFormat.ROARING.write(Bitmap.of(numbers.clone())))
          .isEqualTo(writtenByTheLibrary(numbers));
    }
  }

  @ParameterizedTest
  @EnumSource
  void whatIsWrittenIsRead(BitmapFormat format) throws IOException {
    Random random = new Random(2);
    for (int trial = 0; trial < 300; trial++) {
      long[] numbers = numbers(random, 20_000);
      assertThat(copy(Bitmap.of(numbers.clone()), format).members().toArray())
          .isEqualTo(distinct(LongStream.of(numbers)));
    }
  }

  /**
   * The first is from StarRocks's manual; the last is what ClickHouse 26.7 makes of its members.
   */
  @ParameterizedTest
  @CsvSource({
    "STARROCKS, 1 2 3, 02 3a300000 01000000 0000 0200 10000000 0100 0200 0300",
    "DORIS, '', 00",
    "DORIS, 4294967295, 01 ffffffff",
    "DORIS, 4294967296, 03 0000000001000000",
    "DORIS, 7 4294967296, 04 02 00000000 3a300000 01000000 0000 0000 10000000 0700"
        + " 01000000 3a300000 01000000 0000 0000 10000000 0000",
    "ROARING, '', 0000000000000000",
    "CLICKHOUSE, 0 1 2, 00 03 0000000000000000 0100000000000000 0200000000000000",
  })
  void theBytesAreAsTheirReadersDefineThem(BitmapFormat format, String members, String hex) {
    long[] numbers =
        Arrays.stream(members.split(" "))
            .filter(n -> !n.isEmpty())
            .mapToLong(Long::parseLong)
            .toArray();
    assertThat(HexFormat.of().formatHex(format.write(Bitmap.of(numbers))))
        .isEqualTo(hex.replace(" ", ""));
  }

  @Test
  void otherWritersLayoutsAreRead() throws IOException {
    ByteArrayOutputStream narrow = new ByteArrayOutputStream();
    RoaringBitmap.bitmapOf(1, 70_000, -1).serialize(new DataOutputStream(narrow));
    assertThat(read(narrow.toByteArray(), BitmapFormat.ROARING).members())
        .containsExactly(1L, 70_000L, 4_294_967_295L);

    ByteArrayOutputStream old = new ByteArrayOutputStream();
    Roaring64NavigableMap.bitmapOf(1, 1L << 32, 3L << 40)
        .serializeLegacy(new DataOutputStream(old));
    assertThat(read(old.toByteArray(), BitmapFormat.ROARING).members())
        .containsExactly(1L, 1L << 32, 3L << 40);

    for (String start : List.of("0502", "0a02000000")) {
      byte[] set = HexFormat.of().parseHex(start + "0000000001000000" + "0700000000000000");
      assertThat(read(set, BitmapFormat.DORIS).members()).containsExactly(7L, 1L << 32);
      assertThat(read(set, BitmapFormat.STARROCKS).members()).containsExactly(7L, 1L << 32);
    }
  }

  private static byte[] asJavaTree(long[] numbers) throws IOException {
    Roaring64Bitmap bitmap = Roaring64Bitmap.bitmapOf(numbers);
    bitmap.runOptimize();
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    bitmap.serialize(new DataOutputStream(bytes));
    return bytes.toByteArray();
  }

  @Test
  void javasTreeOfKeysIsReadUnlessItIsEmpty() throws IOException {
    Random random = new Random(3);
    for (int trial = 0; trial < 100; trial++) {
      long[] numbers =
          distinct(LongStream.concat(LongStream.of(7), LongStream.of(numbers(random, 20_000))));
      assertThat(read(asJavaTree(numbers), BitmapFormat.ROARING).members().toArray())
          .isEqualTo(numbers);
    }
    assertThatThrownBy(() -> read(asJavaTree(new long[0]), BitmapFormat.ROARING))
        .hasMessageContainingAll("empty Roaring64Bitmap", "serializePortable");
  }

  /** It has no checksum, so a changed member can't show. A changed size must cost no memory. */
  @Test
  void aDamagedTreeIsRefusedOrKeepsItsCount() throws IOException {
    long[] numbers = LongStream.range(1, 7).map(n -> n << 17 | n).toArray();
    byte[] whole = asJavaTree(numbers);
    for (int at = 0; at < whole.length; at++) {
      byte[] cut = Arrays.copyOf(whole, at);
      assertThatThrownBy(() -> read(cut, BitmapFormat.ROARING)).hasMessageContaining("damaged");
      byte[] changed = whole.clone();
      changed[at] ^= 0x7F;
      try {
        assertThat(read(changed, BitmapFormat.ROARING).count()).isEqualTo(numbers.length);
      } catch (PermacodeException refused) {
        assertThat(refused).hasMessageContaining("damaged");
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void aFileOfAnotherLengthIsRefused(BitmapFormat format) {
    for (int members : List.of(1, 2, 40)) {
      byte[] whole =
          format.write(Bitmap.of(LongStream.range(0, members).map(n -> n << 29).toArray()));
      for (int length = 0; length <= whole.length + 1; length++) {
        byte[] bytes = Arrays.copyOf(whole, length);
        if (length != whole.length) {
          assertThatThrownBy(() -> read(bytes, format)).hasMessageContaining("damaged");
        }
      }
    }
  }

  /** The formats have no checksum, so a changed byte may give another set. It must be a set. */
  @Test
  void aChangedByteNeverGivesACountThatDiffersFromTheMembers() throws IOException {
    Random random = new Random(3);
    long[] numbers =
        LongStream.concat(
                LongStream.concat(LongStream.range(5, 900), random.longs(6_000, 70_000, 130_000)),
                random.longs(50, 1L << 32, (1L << 32) + 300_000))
            .toArray();
    byte[] whole = writtenByTheLibrary(numbers);
    int refused = 0;
    for (int trial = 0; trial < 2_000; trial++) {
      byte[] bytes = whole.clone();
      bytes[Math.floorMod(random.nextInt(-200, 100), bytes.length)] = (byte) random.nextInt();
      try {
        Bitmap bitmap = read(bytes, BitmapFormat.ROARING);
        assertThat(bitmap.count()).isEqualTo(bitmap.members().distinct().count());
      } catch (PermacodeException e) {
        refused++;
      }
    }
    assertThat(refused).isGreaterThan(1_000);
  }

  private Bitmap copy(Bitmap bitmap, BitmapFormat format) throws IOException {
    return read(format.write(bitmap), format);
  }

  private Bitmap read(byte[] bytes, BitmapFormat format) throws IOException {
    Path file = folder.resolve("b" + format.ending());
    Files.deleteIfExists(file);
    return BitmapFormat.read(new Source(Files.write(file, bytes)));
  }
}
