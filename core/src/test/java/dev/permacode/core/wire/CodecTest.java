package dev.permacode.core.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CodecTest {
  enum Colour {
    @Tag(0)
    RED,
    @Tag(1)
    GREEN
  }

  sealed interface Figure {}

  @Tag(1)
  record Dot() implements Figure {}

  @Tag(2)
  record Line(@Tag(1) int length, @Tag(2) Colour colour) implements Figure {}

  record Everything(
      @Tag(1) boolean flag,
      @Tag(2) Colour colour,
      @Tag(3) int small,
      @Tag(4) long large,
      @Tag(5) String text,
      @Tag(6) byte[] bytes,
      @Tag(7) int[] ints,
      @Tag(8) long[] longs,
      @Tag(9) List<Figure> figures,
      @Tag(10) Optional<Long> limit,
      @Tag(11) Line line) {}

  record Drawing(@Tag(1) Everything everything) {}

  /** {@link Colour} in a later release. */
  enum LaterColour {
    @Tag(0)
    RED,
    @Tag(1)
    GREEN,
    @Tag(value = 2, since = 6)
    BLUE,
    @Tag(Tag.SKIPPABLE)
    PINK
  }

  sealed interface LaterFigure {}

  @Tag(2)
  record LaterLine(
      @Tag(1) int length,
      @Tag(2) LaterColour colour,
      @Tag(value = 3, since = 5) int width,
      @Tag(Tag.SKIPPABLE) String note)
      implements LaterFigure {}

  @Tag(value = 3, since = 7)
  record Circle() implements LaterFigure {}

  private static Everything everything(Random random) {
    byte[] bytes = new byte[random.nextInt(200)];
    random.nextBytes(bytes);
    Line line = new Line(random.nextInt(2), Colour.values()[random.nextInt(2)]);
    return new Everything(
        random.nextBoolean(),
        Colour.values()[random.nextInt(2)],
        random.nextInt() >> random.nextInt(32),
        random.nextLong(),
        "é東😀a".repeat(random.nextInt(90)),
        bytes,
        random.ints(random.nextInt(9)).map(value -> value >>> random.nextInt(32)).toArray(),
        random.longs(random.nextInt(90)).toArray(),
        Stream.<Figure>generate(() -> random.nextBoolean() ? new Dot() : line)
            .limit(random.nextInt(5))
            .toList(),
        random.nextBoolean() ? Optional.empty() : Optional.of(random.nextLong(2)),
        line);
  }

  private static Kind refusalOf(Class<?> type, byte[] bytes) {
    return catchThrowableOfType(PermacodeException.class, () -> Codec.decode(type, bytes)).kind();
  }

  private static byte[] later(LaterFigure figure) {
    return Codec.encode(LaterFigure.class, figure);
  }

  @Test
  void theBytesOfEachTypeNeverChange() {
    Everything value =
        new Everything(
            true,
            Colour.GREEN,
            300,
            0x0102030405060708L,
            "é",
            new byte[] {9},
            new int[] {1, -1},
            new long[] {2},
            List.of(new Dot(), new Line(5, Colour.RED)),
            Optional.of(0L),
            new Line(0, Colour.RED));
    String expected =
        """
        0801 1001 18ac02 210807060504030201 2a02c3a9 320109 3a0601ffffffff0f 42080200000000000000
        4a020a00 4a0412020805 510000000000000000
        """;
    assertThat(HexFormat.of().formatHex(Codec.encode(Everything.class, value)))
        .isEqualTo(expected.replaceAll("\\s", ""));
  }

  @Test
  void recordsComeBackAndNoPartOfOneOrMoreThanOneIsTaken() {
    for (int seed = 0; seed < 100; seed++) {
      Drawing value = new Drawing(everything(new Random(seed)));
      byte[] bytes = Codec.encode(Drawing.class, value);
      assertThat(Codec.decode(Drawing.class, bytes)).usingRecursiveComparison().isEqualTo(value);
      for (int length = 1; length <= bytes.length + 1; length++) {
        if (length != bytes.length) {
          assertThat(refusalOf(Drawing.class, Arrays.copyOf(bytes, length)))
              .isEqualTo(Kind.DAMAGED);
        }
      }
    }
  }

  @Test
  void aLengthIsNotBelievedBeyondTheInput() {
    for (String length : List.of("ffffffff07", "ffffffff0f", "ffff3f", "ffffffffff01")) {
      for (String key : List.of("2a", "32", "3a", "42", "4a", "7a")) {
        assertThat(refusalOf(Everything.class, HexFormat.of().parseHex(key + length + "00")))
            .isEqualTo(Kind.DAMAGED);
      }
    }
  }

  @Test
  void aFieldOfTheWrongTypeOrGivenTwiceIsDamage() {
    for (String bytes : List.of("0a00", "08010802", "0c")) {
      assertThat(refusalOf(Line.class, HexFormat.of().parseHex(bytes))).isEqualTo(Kind.DAMAGED);
    }
  }

  @Test
  void aLargeArrayIsNotCopied() {
    record Bulk(@Tag(1) List<byte[]> blocks, @Tag(2) int after) {}
    Bulk bulk = new Bulk(List.of(new byte[] {1}, new byte[1 << 20]), 7);
    List<byte[]> parts = Codec.encodeInParts(new byte[0], Bulk.class, bulk);
    assertThat(parts.get(1)).isSameAs(bulk.blocks().get(1));
    byte[] whole = Codec.encode(Bulk.class, bulk);
    ByteBuffer joined = ByteBuffer.allocate(whole.length);
    parts.forEach(joined::put);
    assertThat(joined.array()).isEqualTo(whole);
  }

  @Test
  void aLaterReleaseReadsWhatIsMissingAsZero() {
    assertThat(
            Codec.decode(LaterFigure.class, Codec.encode(Figure.class, new Line(5, Colour.GREEN))))
        .isEqualTo(new LaterLine(5, LaterColour.GREEN, 0, ""));
  }

  @Test
  void whatALaterReleaseLeavesUnusedOrMakesSkippableIsPassedOver() {
    assertThat(Codec.decode(Figure.class, later(new LaterLine(5, LaterColour.PINK, 0, "note"))))
        .isEqualTo(new Line(5, Colour.RED));
  }

  @Test
  void anyOtherNewFieldConstantOrKindIsTooNewAndHasItsLevel() {
    List<LaterFigure> figures =
        List.of(
            new LaterLine(5, LaterColour.RED, 1, ""),
            new LaterLine(5, LaterColour.BLUE, 0, ""),
            new Circle());
    assertThat(figures)
        .map(figure -> refusalOf(Figure.class, later(figure)))
        .containsOnly(Kind.TOO_NEW);
    assertThat(figures)
        .map(figure -> Codec.levelOf(LaterFigure.class, figure))
        .containsExactly(5, 6, 7);
    assertThat(Codec.levelOf(LaterFigure.class, new LaterLine(5, LaterColour.PINK, 0, "note")))
        .isEqualTo(FormatLevel.OLDEST);
  }

  @Test
  void aMissingOrRepeatedTagIsNamed() {
    record Untagged(int size) {}
    record Twice(@Tag(1) int one, @Tag(1) int other) {}
    assertThatThrownBy(() -> Codec.validate(Untagged.class))
        .hasMessageContaining("size needs a @Tag");
    assertThatThrownBy(() -> Codec.validate(Twice.class)).hasMessageContaining("tag 1 twice");
  }

  @Test
  void nothingIsWrittenThatCouldNotBeReadBack() {
    record Lists(
        @Tag(1) List<Integer> limited,
        @Tag(2) int[] packed,
        @Tag(value = 3, anyLength = true) List<Integer> stored) {}
    int most = ValueCodec.MAX_ELEMENTS;
    List<Integer> tooMany = Collections.nCopies(most + 1, 1);

    Lists longest = new Lists(tooMany.subList(0, most), new int[most], tooMany);
    Lists read = Codec.decode(Lists.class, Codec.encode(Lists.class, longest));
    assertThat(List.of(read.limited().size(), read.packed().length, read.stored().size()))
        .containsExactly(most, most, most + 1);

    for (Lists refused :
        List.of(
            new Lists(tooMany, new int[0], List.of()),
            new Lists(List.of(), new int[most + 1], List.of()))) {
      assertThatThrownBy(() -> Codec.encode(Lists.class, refused))
          .hasFieldOrPropertyWithValue("kind", Kind.INVALID);
    }
  }

  record Starved(@Tag(1) int length, @Tag(2) Colour colour) {
    Starved {
      if (length > 0) {
        throw new OutOfMemoryError("planted");
      }
    }
  }

  @Test
  void aLackOfMemoryIsNotTakenForDamage() {
    byte[] sound = Codec.encode(Line.class, new Line(1, Colour.RED));
    assertThatThrownBy(() -> Codec.decode(Starved.class, sound))
        .isInstanceOf(OutOfMemoryError.class);
  }
}
