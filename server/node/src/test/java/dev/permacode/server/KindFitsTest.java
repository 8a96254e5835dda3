package dev.permacode.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.client.Dictionary;
import dev.permacode.client.DictionaryOptions;
import dev.permacode.client.LoadOptions;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Fraction;
import dev.permacode.core.values.Reading;
import dev.permacode.core.values.Rule;
import dev.permacode.core.values.ValueKind;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A dictionary is neither given nor advised a kind under which a held string has no code. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class KindFitsTest {
  private static final String LOWER = "0000000a-aaaa-4bbb-8ccc-dddddddddddd";
  private static final String UPPER = "0000000B-AAAA-4BBB-8CCC-DDDDDDDDDDDD";

  private LocalNodes nodes;

  @BeforeAll
  void start(@TempDir Path folder) {
    nodes = new LocalNodes(folder, 1);
  }

  @AfterAll
  void stop() {
    nodes.close();
  }

  private Dictionary holding(List<String> cells) {
    DictionaryOptions options = DictionaryOptions.defaults().withReplicas(1).withShards(1);
    Dictionary dictionary = nodes.client().create(LoadOptions.defaults().id(), options);
    dictionary.load(LoadOptions.defaults().withReading(Reading.EXACT), Strings.of(cells));
    return dictionary;
  }

  @ParameterizedTest
  @CsvSource({
    "INTEGER, 007, 7, Spring Sale",
    "INTEGER, 007, 7, Promo_1",
    "INTEGER, 007, 7, 1.5",
    "INTEGER, 007, 7, deadbeef01",
    "INTEGER, 007, 7, NULL",
    "INTEGER, 007, 7, " + LOWER,
    "INTEGER, 12, 1.2345678e+07, guest",
    "UUID, " + LOWER + ", " + UPPER + ", guest",
    "UUID, " + LOWER + ", " + UPPER + ", 12345",
    "UUID, " + LOWER + ", " + UPPER + ", Spring Sale 2024"
  })
  void oneStringOfAnotherKindEndsTheAdviceAndRefusesTheAlter(
      ValueKind kind, String id, String respelled, String other) {
    Strings next = Strings.of(List.of(respelled));
    assertThatThrownBy(() -> holding(List.of(id)).load(next)).hasMessageContaining("--as " + kind);
    Dictionary mixed = holding(List.of(id, other));

    assertThatThrownBy(() -> mixed.load(next))
        .hasMessageContaining("--as bytes")
        .hasMessageNotContaining("--as " + kind);
    assertThatThrownBy(() -> mixed.alter(kind))
        .hasMessageContainingAll("1 of the 2 strings", other, "--null", "unchanged");
    assertThat(mixed.latest().find(Strings.of(List.of(other))).has(0)).isTrue();

    mixed.alter(rule -> rule.withKind(kind).withNulls(List.of(other)));
    mixed.load(next);
  }

  @ParameterizedTest
  @CsvSource({"INTEGER, 007", "UUID, " + UPPER})
  void aKindThatHasRespelledIdsIsLeftOnlyOnTheUsersWord(ValueKind kind, String id) {
    Dictionary ids = holding(List.of());
    ids.alter(kind);
    ids.alter(ValueKind.BYTES);
    ids.alter(kind);
    Strings row = Strings.of(List.of(id));
    long code = ids.load(row).codes().get(0);

    assertThatThrownBy(() -> ids.alter(ValueKind.BYTES))
        .hasMessageContainingAll("second code", "--exact");
    assertThatThrownBy(() -> ids.alter(_ -> Rule.DEFAULT)).hasMessageContaining("second code");
    assertThat(ids.load(row).codes().get(0)).isEqualTo(code);

    assertThat(ids.alterExactly(rule -> rule.withKind(ValueKind.BYTES)).kind())
        .isEqualTo(ValueKind.BYTES);
  }

  @Test
  void rawUuidsOfWhichOneLooksLikeTextAreAdvisedAndGivenTheirKind() {
    Random random = new Random(1);
    Strings raw = Strings.of(List.of("Spring Sale 2024"));
    for (int row = 0; row < 2_000; row++) {
      byte[] id = new byte[16];
      random.nextBytes(id);
      raw.add(id, 0, id.length);
    }
    Dictionary ids = holding(List.of());
    long code = ids.load(LoadOptions.defaults().withReading(Reading.EXACT), raw).codes().get(0);

    assertThatThrownBy(() -> ids.load(Strings.of(List.of(LOWER))))
        .hasMessageContaining("--as uuid");
    ids.alter(ValueKind.UUID);

    assertThat(ids.load(raw).codes().get(0)).isEqualTo(code);
  }

  @Test
  void noKindIsAdvisedThatTheRowsDoNotFit() {
    Dictionary campaigns = holding(List.of("007"));

    assertThatThrownBy(() -> campaigns.load(Strings.of(List.of("7", "Spring Sale"))))
        .hasMessageNotContaining("--as integer");
  }

  @Test
  void junkIsGivenUpOnlyWithinTheShareThatMayBeInvalid() {
    Dictionary ids =
        holding(
            Stream.concat(
                    IntStream.range(0, 990).mapToObj(Integer::toString),
                    IntStream.range(0, 10).mapToObj(i -> "test user " + i))
                .toList());

    assertThatThrownBy(
            () ->
                ids.alter(
                    rule ->
                        rule.withKind(ValueKind.INTEGER).withMaxInvalid(Fraction.parse("0.5%"))))
        .hasMessageContainingAll("10 of the 1,000 strings", "--max-invalid");
    ids.alter(rule -> rule.withKind(ValueKind.INTEGER).withMaxInvalid(Fraction.parse("1%")));
  }

  @Test
  void noWayIsOfferedToGiveUpADictionaryOfNames() {
    Dictionary names = holding(IntStream.range(0, 100).mapToObj(i -> "Sale " + i).toList());

    assertThatThrownBy(() -> names.alter(ValueKind.INTEGER))
        .hasMessageContaining("--as bytes")
        .hasMessageNotContainingAny("--null", "--max-invalid");
  }

  @ParameterizedTest
  @CsvSource({
    "INTEGER, 0, 000",
    "INTEGER, 000, 0",
    "UUID, " + UPPER + ", 0000000b-aaaa-4bbb-8ccc-dddddddddddd"
  })
  void anEarlierNullTakesNoHeldStringInAnotherSpelling(ValueKind kind, String text, String held) {
    Dictionary ids = holding(List.of(held));
    ids.alter(rule -> rule.withNulls(List.of(text)));
    Strings row = Strings.of(List.of(held));

    assertThatThrownBy(() -> ids.alter(kind))
        .hasMessageContainingAll(held, "--null", "--not-null", "unchanged");
    ids.alter(rule -> rule.withKind(kind).withNulls(List.of()));
    assertThat(ids.latest().find(row).has(0)).isTrue();

    Dictionary junk = holding(List.of(held));
    junk.alter(rule -> rule.withKind(kind).withNulls(List.of(text, held)));
    assertThat(junk.latest().find(row).has(0)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "INTEGER, 0, 000",
    "UUID, 00000000-0000-0000-0000-000000000000, 00000000000000000000000000000000"
  })
  void twoSpellingsOfAnIdCanBeGivenUpAsNullsAndMustStaySo(ValueKind kind, String id, String twin) {
    String other = kind == ValueKind.UUID ? LOWER : "5";
    Dictionary ids = holding(List.of(id, twin, other));
    assertThatThrownBy(() -> ids.alter(kind)).hasMessageContainingAll(id, twin, "--null");
    assertThatThrownBy(() -> ids.alter(rule -> rule.withKind(kind).withNulls(List.of(id))))
        .hasMessageContaining("--null in this spelling too");

    ids.alter(rule -> rule.withKind(kind).withNulls(List.of(id, twin, "none")));

    assertThat(ids.latest().find(Strings.of(List.of(id, twin))).gaps()).isEqualTo(2);
    assertThat(ids.latest().find(Strings.of(List.of(other))).has(0)).isTrue();
    for (List<String> fewer : List.of(List.of(id), List.of(twin), List.<String>of())) {
      assertThatThrownBy(() -> ids.alter(rule -> rule.withNulls(fewer)))
          .hasMessageContainingAll(id, twin, "must stay nulls", "unchanged");
    }
    assertThat(ids.alter(rule -> rule.withNulls(List.of(id, twin))).nulls()).hasSize(2);
  }

  @Test
  void aNullThatIsHeldInOneSpellingCanBeTakenBack() {
    Dictionary ids = holding(List.of("000", "5"));
    Strings row = Strings.of(List.of("000"));
    long code = ids.latest().find(row).get(0);
    ids.alter(rule -> rule.withKind(ValueKind.INTEGER).withNulls(List.of("0", "000")));

    ids.alter(rule -> rule.withNulls(List.of()));

    assertThat(ids.latest().find(row).get(0)).isEqualTo(code);
  }

  @Test
  void anEarlierShareOfInvalidRowsGivesUpNoHeldString() {
    Fraction all = Fraction.parse("100%");
    Dictionary names = holding(List.of("ann", "bob", "7"));
    names.alter(rule -> rule.withMaxInvalid(all));

    assertThatThrownBy(() -> names.alter(ValueKind.INTEGER))
        .hasMessageContainingAll("2 of the 3 strings", "unchanged");

    Rule given = names.alter(rule -> rule.withKind(ValueKind.INTEGER).withMaxInvalid(all));
    assertThat(given.kind()).isEqualTo(ValueKind.INTEGER);
  }

  @Test
  void aKindThatFitsKeepsTheEarlierNullsAndShare() {
    Dictionary ids = holding(List.of("0", "7"));
    Rule before =
        ids.alter(rule -> rule.withNulls(List.of("0")).withMaxInvalid(Fraction.parse("1%")));

    ids.alter(ValueKind.INTEGER);

    assertThat(ids.rule().isSetLike(before.withKind(ValueKind.INTEGER))).isTrue();
  }
}
