package dev.permacode.vectors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.permacode.core.strings.KernelSwitch;
import dev.permacode.core.strings.Kernels;
import dev.permacode.core.strings.KeyPacker;
import dev.permacode.core.strings.KeyedHash;
import dev.permacode.core.strings.Keys;
import dev.permacode.core.strings.PackedBlock;
import dev.permacode.core.strings.Packer;
import dev.permacode.core.strings.Polymur;
import dev.permacode.core.strings.Shapes;
import dev.permacode.core.strings.Slots;
import dev.permacode.core.strings.SnappyBlock;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Canonizer;
import dev.permacode.core.values.Cells;
import dev.permacode.core.values.Fraction;
import dev.permacode.core.values.Rule;
import dev.permacode.core.values.SpellingScan;
import dev.permacode.core.values.ValueKind;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.xerial.snappy.Snappy;

/** Holds each kernel, as the JIT has compiled it, against its plain twin or the library. */
class KernelsTest {
  private static final int TRIALS = Integer.getInteger("trials", 1000);
  private static Kernels kernels;

  private final RandomGenerator random = new SplittableRandom(1);

  @BeforeAll
  static void compile() {
    assumeTrue(Vectors.areSupported(), "needs AVX2");
    kernels = Vectors.prepare(true).orElseThrow();
  }

  @AfterAll
  static void switchOff() {
    KernelSwitch.use(null);
  }

  private static <T> T bothWays(Supplier<T> work) {
    KernelSwitch.use(null);
    T plain = work.get();
    KernelSwitch.use(kernels);
    assertThat(work.get()).isEqualTo(plain);
    return plain;
  }

  @Test
  void hashes() {
    String[] templates =
        IntStream.range(0, 140)
            .mapToObj(n -> (n % 2 == 0 ? "?" : "\u00ff").repeat(n / 2))
            .toArray(String[]::new);
    for (int trial = 0; trial < TRIALS; trial++) {
      KeyedHash hash = new KeyedHash(random.nextLong(), Long.SIZE);
      Strings strings =
          switch (trial % 4) {
            case 0 -> column(templates());
            case 1 -> column(templates[random.nextInt(templates.length)], templates[2 * 36 + 1]);
            default -> column(templates);
          };
      int from = random.nextInt(9);
      long[] hashes =
          bothWays(
              () -> {
                long[] into = new long[3 + strings.count() - from];
                hash.ofRange(strings, from, strings.count(), into, 3);
                return Arrays.copyOfRange(into, 3, into.length);
              });
      assertThat(hashes)
          .isEqualTo(
              IntStream.range(from, strings.count()).mapToLong(i -> hash.of(strings, i)).toArray());
    }
  }

  @Test
  void hashesOfOneLength() {
    for (int length = 0; length < 70; length++) {
      KeyedHash hash = new KeyedHash(random.nextLong(), Long.SIZE);
      Strings strings = Samples.strings(random, 203, "?".repeat(length), "\u00ff".repeat(length));
      long[] hashes =
          bothWays(
              () -> {
                long[] into = new long[strings.count()];
                hash.ofRange(strings, 0, into.length, into, 0);
                return into;
              });
      assertThat(hashes)
          .isEqualTo(
              IntStream.range(0, hashes.length).mapToLong(i -> hash.of(strings, i)).toArray());
    }
  }

  @Test
  void hashesWithTheLargestKeys() {
    for (int trial = 0; trial < TRIALS; trial++) {
      long[] k =
          random.longs(5, Polymur.PRIME - (1L << random.nextInt(50, 61)), Polymur.PRIME).toArray();
      Polymur keys =
          new Polymur(
              null,
              k[0],
              k[1],
              2 * k[2],
              k[3] << random.nextInt(2),
              k[4] / 32 * 15,
              random.nextLong());
      Strings strings = Samples.strings(random, 200, "?".repeat(36), "\u00ff".repeat(36));
      long[] plain = new long[200];
      long[] quick = new long[200];
      keys.ofRange(strings, 0, 200, plain, 0);
      kernels.hashing(keys).ofRange(strings, 0, 200, quick, 0);
      assertThat(quick).isEqualTo(plain);
    }
  }

  @Test
  void keysAndSlots() {
    for (int trial = 0; trial < TRIALS; trial++) {
      String[] templates = templates();
      Shapes shapes = Shapes.learn(Samples.strings(random, 100, templates), 100);
      Strings strings = column(templates);
      int count = strings.count();
      KeyPacker packer = new KeyPacker(shapes, count);
      Strings keys = new Strings(0, 0);
      bothWays(
          () -> {
            keys.clear();
            packer.pack(strings, 0, 5, keys);
            packer.pack(strings, 5, count, keys);
            return cells(keys);
          });
      List<String> unpacked =
          bothWays(
              () -> {
                Strings into = Strings.of(List.of("first"));
                new Keys(shapes, keys).unpack(into);
                return cells(into);
              });
      assertThat(unpacked.subList(1, unpacked.size())).isEqualTo(cells(strings));
      long[] hashes = random.longs(count).toArray();
      bothWays(
          () -> {
            long[] slots = Slots.roomFor(count - 1);
            packer.packSlots(strings, 1, count, hashes, 7, keys, slots);
            return IntStream.range(0, Slots.WORDS * (count - 1))
                .mapToLong(word -> strings.isNull(1 + word / Slots.WORDS) ? 0 : slots[word])
                .toArray();
          });
    }
  }

  @Test
  void blocksOfOneShape() {
    for (int trial = 0; trial < TRIALS; trial++) {
      Strings strings = Samples.strings(random, 200 + random.nextInt(500), templates()[0]);
      byte[] block = Packer.pack(strings);
      assertThat(bothWays(() -> cells(PackedBlock.unpack(block)))).isEqualTo(cells(strings));
    }
  }

  @Test
  void valuesAfterTheirLengths() {
    for (int trial = 0; trial < TRIALS; trial++) {
      byte[] page = Samples.prefixed(column(templates()));
      if (random.nextBoolean()) {
        damage(page, 20);
      }
      int end = random.nextBoolean() ? page.length : random.nextInt(page.length);
      int most = random.nextInt(1000);
      int room = random.nextInt(2 * page.length);
      bothWays(
          () -> {
            Strings into = new Strings(0, room);
            into.add("first");
            return List.of(into.addPrefixed(page, 0, end, most), cells(into));
          });
    }
  }

  @Test
  void checksOfUuids() {
    List<String> uuids =
        List.of(
            "xxxxxxxx-xxxx-4xxx-axxx-xxxxxxxxxxxx",
            "xxxxxxxx-xxxx-7xxx-9xxx-xxxxxxxxxxxx",
            "xxxxxxxx-xxxx-xx4x-bxxx-xxxxxxxxxxxx",
            "xxxxxxxx-xxxx-xxxx-xxxx-xxxxxxxxxxxx",
            "00000000-0000-0000-0000-0000000000xx");
    for (int trial = 0; trial < TRIALS; trial++) {
      Strings cells = new Strings();
      for (int stretch = 0; stretch < 3; stretch++) {
        String template = uuids.get(random.nextInt(uuids.size()));
        Strings some =
            column(random.nextInt(4) == 0 ? template.toUpperCase(Locale.ROOT) : template);
        cells.addAll(some, 0, some.count());
      }
      List<String> nulls = List.of(random.nextBoolean() ? "-" : uuids.getLast().replace('x', '0'));
      Rule rule =
          new Rule(
              0, ValueKind.UUID, true, List.of(), new long[0], nulls, Fraction.NONE, Rule.NO_LIMIT);
      bothWays(
          () -> {
            List<Object> found = new ArrayList<>();
            new SpellingScan().scan(cells, (spelling, row) -> found.add(List.of(spelling, row)));
            found.addAll(cells(new Canonizer(rule).values(cells, found::add)));
            return found;
          });
    }
  }

  @Test
  void snappyTakesWhatIsValidAndNothingThatTheLibraryRefuses() throws IOException {
    int damagedButValid = 0;
    for (int trial = 0; trial < TRIALS; trial++) {
      byte[] block =
          random.nextBoolean()
              ? Snappy.compress(
                  Samples.prefixed(Samples.strings(random, 1 << random.nextInt(12), templates())))
              : Samples.snappy(
                  random, random.nextInt(1 << random.nextInt(18)), 1 << random.nextInt(12));
      int size = Snappy.uncompressedLength(block);
      assertThat(expand(block, size)).isEqualTo(Snappy.uncompress(block));
      assertThat(expand(block, size + 1)).isNull();
      for (int again = 0; again < 20; again++) {
        byte[] damaged =
            Arrays.copyOf(
                block, again % 4 > 0 ? block.length : 1 + random.nextInt(block.length + 200));
        damage(damaged, random.nextInt(3));
        byte[] expanded = expand(damaged, size);
        if (expanded != null) {
          assertThat(expanded).isEqualTo(Snappy.uncompress(damaged));
          damagedButValid++;
        }
      }
    }
    assertThat(damagedButValid).isBetween(TRIALS, 19 * TRIALS);
  }

  private byte[] expand(byte[] block, int size) {
    int start = random.nextInt(100);
    byte[] stored = new byte[start + block.length + random.nextInt(2) * 200];
    random.nextBytes(stored);
    System.arraycopy(block, 0, stored, start, block.length);
    return bothWays(
        () -> {
          byte[] area = new byte[size + SnappyBlock.SLACK];
          random.nextBytes(area);
          return SnappyBlock.expand(stored, start, block.length, area, size)
              ? Arrays.copyOf(area, size)
              : null;
        });
  }

  private void damage(byte[] bytes, int places) {
    for (int i = 0; i < places; i++) {
      bytes[random.nextInt(bytes.length)] ^=
          (byte) (random.nextBoolean() ? 1 << random.nextInt(8) : random.nextInt(256));
    }
  }

  /** Some columns have nulls, and some a few wrong bytes. */
  private Strings column(String... templates) {
    Strings strings = new Strings(0, 0);
    for (int parts = random.nextInt(1, 3), part = 0; part < parts; part++) {
      if (part > 0) {
        strings.addNull();
      }
      Strings some = Samples.strings(random, random.nextInt(140, 400), templates);
      damage(some.bytes(), random.nextInt(2) * random.nextInt(20));
      strings.addAll(some, 0, some.count());
    }
    return strings;
  }

  private String[] templates() {
    return Stream.generate(this::template)
        .limit(1 + random.nextInt(2) * random.nextLong(6))
        .toArray(String[]::new);
  }

  private String template() {
    int length = random.nextBoolean() ? 36 : random.nextInt(8 << random.nextInt(6));
    StringBuilder template = new StringBuilder();
    while (template.length() < length) {
      template.repeat(
          "xxxX?-\u00e97".charAt(random.nextInt(8)), 1 + random.nextInt(1 + length / 3));
    }
    return template.substring(0, length);
  }

  private static List<String> cells(Strings strings) {
    return IntStream.range(0, strings.count()).mapToObj(i -> Cells.of(strings, i)).toList();
  }
}
