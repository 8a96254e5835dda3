package dev.permacode.core.values;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.strings.Strings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class CanonizerTest {
  private static final String UUID = "00f1e2d3-c4b5-4697-8879-6a5b4c3d2e20";
  private static final Rule UUIDS = Rule.DEFAULT.withKind(ValueKind.UUID);
  private static final Rule DIGESTS = UUIDS.withRawDigests(true);
  private static final Rule INTEGERS = Rule.DEFAULT.withKind(ValueKind.INTEGER);
  private static final String INVALID = "invalid";

  private static List<@Nullable String> read(Rule rule, @Nullable String... cells) {
    Strings batch = new Strings();
    for (String cell : cells) {
      if (cell == null) {
        batch.addNull();
      } else {
        Cells.add(cell, batch);
      }
    }
    BitSet invalid = new BitSet();
    Strings values = new Canonizer(rule).values(batch, invalid::set);
    assertThat(invalid.stream()).allMatch(values::isNull);
    return IntStream.range(0, values.count())
        .<@Nullable String>mapToObj(row -> invalid.get(row) ? INVALID : values.text(row))
        .toList();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        UUID,
        "00F1E2D3-C4B5-4697-8879-6A5B4C3D2E20",
        "00f1e2d3c4b5469788796a5b4c3d2e20",
        "{00F1E2D3-C4B5-4697-8879-6A5B4C3D2E20}",
        "urn:uuid:" + UUID,
        "0x00F1E2D3C4B5469788796A5B4C3D2E20",
        "\\x00f1e2d3c4b5469788796a5b4c3d2e20",
        '"' + UUID + '"',
        " " + UUID + "  ",
        UUID + "\0\0\0\0"
      })
  void aUuidHasOneText(String cell) {
    assertThat(read(UUIDS, cell)).containsExactly(UUID);
  }

  @Test
  void aUuidIsCanonicalOnlyWithTheRightByteInEveryPlace() {
    for (int at = 0; at < UUID.length(); at++) {
      for (char next = 0; next < 256; next++) {
        Strings cells = new Strings();
        Cells.add(UUID.substring(0, at) + next + UUID.substring(at + 1), cells);
        String allowed = UUID.charAt(at) == '-' ? "-" : "0123456789abcdef";
        assertThat(ValueKind.UUID.isStandard(cells, 0)).isEqualTo(allowed.indexOf(next) >= 0);
      }
    }
  }

  @Test
  void sixteenBytesOfTextAreInvalid() {
    for (String cell : List.of("nicht verf\u00fcgbar.", "Total rows:\t1000", "not-a-valid-uuid")) {
      assertThat(read(UUIDS, UUID, cell)).containsExactly(UUID, INVALID);
      assertThat(read(UUIDS, cell)).containsExactly(INVALID);
      assertThat(read(UUIDS, RulingTest.raw(UUID), cell)).containsExactly(UUID, INVALID);
      assertThat(
              read(
                  UUIDS.withNulls(List.of("not-a-valid-uuid")),
                  RulingTest.raw(UUID),
                  "not-a-valid-uuid"))
          .containsExactly(UUID, null);
    }
  }

  @Test
  void rawDigestsAreIdsBesideTextButWordsAreNoneBesideDigests() {
    String withControl = RulingTest.raw("01f1e2d3-c4b5-0697-0879-6a5b4c3d2e20");
    String withNone = RulingTest.raw("f1f1e2d3-c4b5-f697-7879-6a5b4c3d2e20");
    assertThat(read(UUIDS, UUID, UUID, UUID, withControl, withNone)).doesNotContain(INVALID);
    assertThat(read(DIGESTS, withControl, withNone, "k]7~Q{x!0aZ@p#R;")).doesNotContain(INVALID);
    for (String words : List.of("unknown_user_id_", "NULL            ", "9f86d081884c7d65")) {
      assertThat(read(DIGESTS, withControl, withNone, words)).endsWith(INVALID);
    }
  }

  @Test
  void rawGuidsInMicrosoftsByteOrderAreIdsInAnyCompany() {
    String likeLatin1 = RulingTest.raw("41424344-4546-f748-894a-4b4c4d4e4f50");
    String withBothVersions = RulingTest.raw("01f1e2d3-c4b5-4647-8879-6a5b4c3d2e20");
    assertThat(read(UUIDS, likeLatin1)).doesNotContain(INVALID);
    assertThat(read(UUIDS, withBothVersions, likeLatin1)).doesNotContain(INVALID);
  }

  @Test
  void rawDigestsAreIdsAloneAndBesideText() {
    Random random = new Random(1);
    byte[] digest = new byte[Uuids.BYTES];
    for (int n = 0; n < 30_000; n++) {
      random.nextBytes(digest);
      assertThat(read(DIGESTS, Cells.of(digest)).get(0)).isNotEqualTo(INVALID);
      assertThat(read(DIGESTS, UUID, Cells.of(digest)).get(1)).isNotEqualTo(INVALID);
    }
    assertThat(read(DIGESTS, "k]7~Q{x!0aZ@p#R;")).doesNotContain(INVALID);
  }

  @ParameterizedTest
  @ValueSource(strings = {"NotAvailable(12)", "k]7~Q{x!0aZ@p#R;", "k]7~Q{x!0\u00e9@p#R;"})
  void readableBytesAreAnIdOnlyIfTheRuleExpectsDigests(String text) {
    Strings cells = new Strings();
    Cells.add(Cells.ofText(text), cells);
    for (int inText = 0; inText < 2; inText++, cells.markAsText()) {
      assertThat(new Canonizer(UUIDS).values(cells, row -> {}).nullCount()).isOne();
      assertThat(new Canonizer(DIGESTS).values(cells, row -> {}).nullCount()).isZero();
    }
  }

  @Test
  void aCellIsReadAlikeHoweverTheRowsAreCut() {
    Random random = new Random(2);
    List<String> cells = new ArrayList<>(List.of(UUID));
    while (cells.size() < 3_000) {
      byte[] cell = new byte[Uuids.BYTES];
      random.nextBytes(cell);
      // From digests to words, by way of everything between.
      for (int letters = random.nextInt(60); letters > 0; letters--) {
        cell[random.nextInt(cell.length)] = (byte) ('a' + random.nextInt(26));
      }
      cells.add(random.nextInt(9) == 0 ? RulingTest.uuid(cells.size()) : Cells.of(cell));
    }
    List<@Nullable String> whole = read(UUIDS, cells.toArray(String[]::new));
    assertThat(whole).contains(INVALID);
    for (int rows : List.of(1, 2, 5)) {
      List<@Nullable String> inCalls = new ArrayList<>();
      for (int from = 0; from < cells.size(); from += rows) {
        inCalls.addAll(read(UUIDS, cells.subList(from, from + rows).toArray(String[]::new)));
      }
      assertThat(inCalls).isEqualTo(whole);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "[ADVERTISING_ID]",
        "${ADVERTISER_ID}",
        "${advertisingId}",
        "{{AdvertiserID}}",
        "01/02/2024 10:00",
        "aZ3kQ9xB7mN2pL5w",
        "Not Logged In Us",
        "\u043d\u0435\u0438\u0437\u0432\u0435\u0441\u0442",
        "\u672a\u77e5\u7528\u6237_001"
      })
  void junkOfSixteenBytesIsInvalidInAnyCompany(String text) {
    String junk = Cells.ofText(text);
    String digest = RulingTest.raw("01f1e2d3-c4b5-0697-0879-6a5b4c3d2e20");
    assertThat(junk).hasSize(Uuids.BYTES);
    assertThat(read(UUIDS, junk)).containsExactly(INVALID);
    assertThat(read(UUIDS, digest, junk)).endsWith(INVALID);
    assertThat(read(DIGESTS, digest, junk)).endsWith(INVALID);
  }

  @Test
  void inAColumnOfTextAllThatIsReadableIsInvalid() {
    Strings cells = Strings.of(Arrays.asList("client \u00e9tranger", null, "{\"uid\": \"Ab12\"} "));
    BitSet invalid = new BitSet();
    new Canonizer(UUIDS).values(cells, invalid::set);
    assertThat(invalid.stream()).containsExactly(0, 2);

    Cells.add(RulingTest.raw(UUID), cells);
    Strings copy = new Strings();
    Cells.add(UUID, copy);
    copy.addAll(cells, 0, 4);
    assertThat(new Canonizer(UUIDS).values(copy, row -> {}).nullCount()).isEqualTo(3);
    assertThat(new Canonizer(UUIDS).values(cells.markAsText(), row -> {}).text(3)).isEqualTo(UUID);
  }

  @Test
  void rawBytesKeepWhatWouldBePaddingInText() {
    assertThat(read(UUIDS, RulingTest.raw(UUID))).containsExactly(UUID);
    assertThat(read(UUIDS, Cells.ofText("Jos\u00e9.Meier@x.or"))).containsExactly(INVALID);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "not-a-valid-uuid",
        "1-2-3-4-5",
        "00f1e2d3-c4b5-4697-8879-6a5b4c3d2e2",
        "00f1e2d3-c4b5-4697-8879-6a5b4c3d2e2g",
        "00f1e2d3c-4b5-4697-8879-6a5b4c3d2e20",
        "00f1e2d3c4b5469788796a5b4c3d2e20abcd"
      })
  void nothingElseIsAUuid(String cell) {
    assertThat(read(UUIDS, cell)).containsExactly(INVALID);
  }

  @ParameterizedTest
  @CsvSource({
    "7, 7",
    "007, 7",
    "+7, 7",
    "-0, 0",
    "-0.0, 0",
    "-7.0, -7",
    "' 7 ', 7",
    "\"7\", 7",
    "5.0000000000, 5",
    "9007199254740991.0, 9007199254740991",
    "1500002199023255553.0000000000, 1500002199023255553",
    "123456789012345678901234567890, 123456789012345678901234567890",
    "5.0476649E8, 504766490",
    "5.047664900000000000e+08, 504766490",
    "1e+05, 100000"
  })
  void anIntegerHasOneText(String cell, String value) {
    assertThat(read(INTEGERS, cell)).containsExactly(value);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "-",
        "7.5",
        "1,234",
        "12e4",
        "NaN",
        "9007199254740992.0",
        "1500002199023255552.000000",
        "1.5000021990232556e+18",
        "1.5000021990232556E18",
        "1.23457E+11",
        "1e+06"
      })
  void nothingIsAnIntegerThatMayHaveBeenAnother(String cell) {
    assertThat(read(INTEGERS, cell)).containsExactly(INVALID);
  }

  @Test
  void aNullIsOneInEverySpellingAndEveryRowKeepsItsPlace() {
    Rule rule = INTEGERS.withNulls(List.of("\\N", "", "00"));
    assertThat(read(rule, "1", null, "0", "\\N", "2.0", "", "0.0", "x", "3"))
        .containsExactly("1", null, null, null, "2", null, null, INVALID, "3");
    Rule upper =
        UUIDS
            .withForms(List.of(new Form("", "", 0, true, 0)), new long[0])
            .withNulls(List.of(UUID));
    String other = RulingTest.upper(RulingTest.uuid(1));
    assertThat(read(upper, RulingTest.upper(UUID), RulingTest.raw(UUID), RulingTest.uuid(1), other))
        .containsExactly(null, null, other, other);
  }

  /** Cells that the kind reads, in all manner of spellings. */
  static List<String> spelledAtRandom(ValueKind kind) {
    Random random = new Random(1);
    List<List<String>> parts =
        List.of(
            List.of("", "", "", " ", "\t", "\0"),
            List.of("", "", "", "\"", "'", "b'", "=\""),
            kind == ValueKind.UUID
                ? List.of("", "", "{", "urn:uuid:", "URN:UUID:", "0x", "0X", "\\x")
                : List.of("", "", "", "-", "+", "0", "-00"),
            kind == ValueKind.UUID
                ? List.of(
                    UUID,
                    RulingTest.upper(UUID),
                    UUID.replace("-", ""),
                    UUID.replace('f', 'F'),
                    "1".repeat(32),
                    RulingTest.raw(UUID))
                : List.of(
                    "0",
                    "7",
                    "100000",
                    "12345678",
                    "9007199254740991",
                    "1".repeat(32),
                    "1.2345678E7",
                    "1e+05",
                    "1.0E7"),
            kind == ValueKind.UUID ? List.of("", "", "}") : List.of("", "", ".", ".0", ".00000000"),
            List.of("", "", "\"", "'"),
            List.of("", "", "", "  ", "\0\0"));
    return Stream.generate(
            () ->
                parts.stream()
                    .map(choices -> choices.get(random.nextInt(choices.size())))
                    .collect(Collectors.joining()))
        .limit(200_000)
        .distinct()
        .filter(cell -> kind.canonical(cell).isPresent())
        .toList();
  }

  /** So decoding and encoding agree, whichever form a dictionary keeps. */
  @Test
  void whateverAFormWritesIsReadAsTheSameId() {
    for (ValueKind kind : List.of(ValueKind.UUID, ValueKind.INTEGER)) {
      List<String> cells = spelledAtRandom(kind);
      Set<String> ids =
          new HashSet<>(
              kind == ValueKind.UUID
                  ? Set.of("41414141-4141-4141-4141-414141414141")
                  : Set.of("9007199254740993", "9".repeat(200)));
      Set<Form> forms = new HashSet<>();
      for (String cell : cells) {
        String id = kind.canonical(cell).orElseThrow();
        ids.add(id);
        Form.of(kind, cell, id).ifPresent(forms::add);
      }
      assertThat(forms).hasSizeGreaterThan(100);
      for (Form form : forms) {
        ids.forEach(
            id -> assertThat(kind.canonical(form.write(kind, id))).as("%s", form).contains(id));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"00007, 00123", "7.0, 123.0", "'    7', '  123'", "1.0E7, 123.0", "\"+7\", \"+123\""})
  void aFormIsLearntFromOneCell(String cell, String other) {
    ValueKind kind = ValueKind.INTEGER;
    Form form = Form.of(kind, cell, kind.canonical(cell).orElseThrow()).orElseThrow();
    assertThat(form.write(kind, "123")).isEqualTo(other);
  }
}
