package dev.permacode.core.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.protocol.Envelope;
import dev.permacode.core.protocol.Reply;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CodecTest {
  enum Colour {
    RED,
    GREEN
  }

  sealed interface Figure {}

  record Dot() implements Figure {}

  record Line(int length) implements Figure {}

  record Everything(
      boolean flag,
      Colour colour,
      int small,
      long large,
      String text,
      byte[] bytes,
      int[] ints,
      long[] longs,
      List<Figure> figures) {}

  private static Everything everything(Random random) {
    byte[] bytes = new byte[random.nextInt(200)];
    random.nextBytes(bytes);
    return new Everything(
        random.nextBoolean(),
        Colour.values()[random.nextInt(2)],
        random.nextInt() >> random.nextInt(32),
        random.nextLong(),
        "é東😀a".repeat(random.nextInt(20)),
        bytes,
        random.ints(random.nextInt(9)).map(value -> value >>> random.nextInt(32)).toArray(),
        random.longs(random.nextInt(9)).toArray(),
        Stream.<Figure>generate(() -> random.nextBoolean() ? new Dot() : new Line(random.nextInt()))
            .limit(random.nextInt(5))
            .toList());
  }

  private static Kind refusalOf(Class<?> type, byte[] bytes) {
    try {
      return (Kind) Codec.decode(type, bytes);
    } catch (PermacodeException refusal) {
      return refusal.kind();
    }
  }

  /** Stored records are made of these. */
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
            List.of(new Dot(), new Line(5)));
    assertThat(HexFormat.of().formatHex(Codec.encode(Everything.class, value)))
        .isEqualTo(
            "01 01 ac02 0807060504030201 02c3a9 0109 0201ffffffff0f 010200000000000000 0203446f74044c696e6505"
                .replace(" ", ""));
  }

  @Test
  void recordsComeBackAndNoPartOfOneOrMoreThanOneIsTaken() {
    for (int seed = 0; seed < 200; seed++) {
      Everything value = everything(new Random(seed));
      byte[] bytes = Codec.encode(Everything.class, value);
      assertThat(Codec.decode(Everything.class, bytes)).usingRecursiveComparison().isEqualTo(value);
      for (int length = 0; length <= bytes.length + 1; length++) {
        if (length != bytes.length) {
          assertThat(refusalOf(Everything.class, Arrays.copyOf(bytes, length)))
              .isEqualTo(Kind.DAMAGED);
        }
      }
    }
  }

  @Test
  void aLengthIsNotBelievedBeyondTheInput() {
    for (String length : List.of("ffffffff07", "ffffffff0f", "ffff3f", "ffffffffff01")) {
      for (Class<?> type : List.of(String.class, byte[].class, int[].class, long[].class)) {
        assertThat(refusalOf(type, HexFormat.of().parseHex(length + "00"))).isEqualTo(Kind.DAMAGED);
      }
    }
  }

  @Test
  void aRecordFromALaterReleaseIsNotTakenForDamage() {
    assertThat(refusalOf(Figure.class, Codec.encode(String.class, "Circle")))
        .isEqualTo(Kind.TOO_NEW);
  }

  /** Finds a message that has no codec, or two with one name, before it is first sent. */
  @Test
  void everyMessageHasACodec() {
    Stream.of(Reply.class, Envelope.class.getRecordComponents()[3].getType())
        .flatMap(CodecTest::leaves)
        .forEach(leaf -> assertThat(Codec.of(leaf)).isInstanceOf(RecordCodec.class));
    assertThatThrownBy(() -> Envelope.decode(new byte[0])).isInstanceOf(PermacodeException.class);
  }

  private static Stream<Class<?>> leaves(Class<?> type) {
    assertThat(Codec.of(type)).isNotNull();
    return type.isRecord()
        ? Stream.of(type)
        : Arrays.stream(type.getPermittedSubclasses()).flatMap(CodecTest::leaves);
  }
}
