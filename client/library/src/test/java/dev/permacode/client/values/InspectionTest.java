package dev.permacode.client.values;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Cells;
import dev.permacode.core.values.Doubts;
import dev.permacode.core.values.Reading;
import dev.permacode.core.values.ValueKind;
import dev.permacode.core.values.Wording;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every value here is one of {@link Cells}, and the dictionary is a set of them. */
final class InspectionTest {
  private static final String DIGITS =
      "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz";
  private static final int SECTIONS = 3;
  private static final int BATCH_ROWS = 1000;

  private final Set<String> dictionary = new HashSet<>();

  /** The refusal's message, or nothing if the column passes. */
  private String verdict(List<String> column, Reading reading, boolean emptyMayBeNull) {
    Inspection inspection =
        new Inspection(
            new Inspection.Subject("f", emptyMayBeNull),
            reading,
            new Doubts(reading, Wording.COMMAND),
            SECTIONS,
            this::find);
    try {
      for (int index = SECTIONS - 1; index >= 0; index--) {
        int end = (index + 1) * column.size() / SECTIONS;
        for (int row = index * column.size() / SECTIONS; row < end; row += BATCH_ROWS) {
          Strings batch = new Strings();
          column.subList(row, Math.min(end, row + BATCH_ROWS)).forEach(v -> Cells.add(v, batch));
          inspection.section(index).read(batch);
        }
        inspection.section(index).end();
      }
      return "";
    } catch (PermacodeException refusal) {
      return refusal.getMessage();
    }
  }

  private String verdict(List<String> column) {
    return verdict(column, Reading.DEFAULT, true);
  }

  @Test
  void aLineOfSpacesIsNoId() {
    List<String> column = List.of("u1", "u2", "   ", "u3");
    assertThat(verdict(column)).contains("row 3", "only spaces", "--null '   '");
    assertThat(verdict(column, Reading.DEFAULT, false)).isEmpty();
  }

  private Codes find(Strings values) {
    return new Codes(
        IntStream.range(0, values.count())
            .mapToLong(row -> dictionary.contains(Cells.of(values, row)) ? 1 : Codes.NONE)
            .toArray());
  }

  private static List<String> ids(int from, int to, IntFunction<String> id) {
    return IntStream.range(from, to).mapToObj(id).toList();
  }

  private static String uuid(int number) {
    SplittableRandom random = new SplittableRandom(number);
    return new UUID(
            (random.nextLong() & ~0xF000L) | 0x4000, (random.nextLong() >>> 2) | Long.MIN_VALUE)
        .toString();
  }

  private static String hex(int number) {
    return uuid(number).replace("-", "");
  }

  private static String digest(int number) {
    byte[] bytes = new byte[16];
    new SplittableRandom(number).nextBytes(bytes);
    return Cells.of(bytes);
  }

  private static String raw(String hex) {
    return Cells.of(HexFormat.of().parseHex(hex));
  }

  private static String number(int number) {
    return Long.toString(new SplittableRandom(number).nextLong(100_000_000, 1_000_000_000));
  }

  private static String inBase(int base, int number) {
    return (number < base ? "" : inBase(base, number / base)) + DIGITS.charAt(number % base);
  }

  private static String upper(String value) {
    return value.toUpperCase(Locale.ROOT);
  }

  private static Arguments column(String name, IntFunction<String> id, String advice) {
    return arguments(name, id, advice);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\\N", "NULL", "null", "", "\"\"", "NaN", "nan", "None", "NA", "<NA>", "<nil>", "#VALUE!",
        "n/a"
      })
  void oneNullMarkerIsFoundInAnyRow(String marker) {
    List<String> column = new ArrayList<>(ids(0, 30_000, InspectionTest::number));
    column.set(28_765, marker);
    assertThat(verdict(column)).contains("f, row 28766:", "--null '" + marker + "'", "--exact");
    assertThat(verdict(column, Reading.DEFAULT.withNulls(List.of(marker)), true)).isEmpty();
    assertThat(verdict(column, Reading.EXACT, true)).isEmpty();
  }

  @Test
  void aColumnShowsWhetherAMarkerIsOneOfItsValues() {
    assertThat(verdict(List.of("Smith", "Null", "Nan", "None"))).isEmpty();
    assertThat(verdict(List.of("ann@x.org", "bob@x.org", "None"))).contains("--null 'None'");
    assertThat(verdict(List.of("US", "NA", "DE"))).isEmpty();
    assertThat(verdict(List.of("Smith", "NULL", "John"))).contains("--null 'NULL'");
    assertThat(verdict(List.of("a", ""), Reading.DEFAULT, false)).isEmpty();
    int spellsNull = ((23 * 62 + 30) * 62 + 21) * 62 + 21;
    List<String> counters = ids(spellsNull - 500, spellsNull + 500, n -> inBase(62, n));
    assertThat(counters).contains("NULL");
    assertThat(verdict(counters)).isEmpty();
  }

  static Stream<Arguments> rewritten() {
    return Stream.of(
        column("floats", n -> number(n) + ".0", "--as integer"),
        column("floats in one chunk", n -> number(n) + (n % 100 < 10 ? ".0" : ""), "--as integer"),
        column("decimals", n -> number(n) + ".0000000000", "--as integer"),
        column("Java's doubles", n -> "" + Double.parseDouble(number(n)), "--as integer"),
        column("rounded floats", n -> "1.50000219902325" + (10 + n % 90) + "e+18", "been lost"),
        column("one cell of a spreadsheet", n -> n == 7 ? "1.23E+11" : hex(n), "been lost"),
        column("R's round number", n -> n == 7 ? "1e+05" : "" + n, "--as integer"),
        column("raw UUIDs", n -> raw(hex(n)), "--as uuid"),
        column("JSON", n -> n % 2 == 0 ? "\"u" + n + '"' : "" + n, "quotes"),
        column("Python's bytes", n -> "b'" + uuid(n) + "'", "--as uuid"),
        column("CHAR(40)", n -> uuid(n) + "    ", "--as uuid"),
        column("zero bytes", n -> (n + "@\0\0\0\0").substring(0, 5), "padding"),
        column("a space after the comma", n -> " u" + n, "padding"));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("rewritten")
  void aRewrittenColumnIsRefusedEvenByAnEmptyDictionary(
      String name, IntFunction<String> id, String advice) {
    for (int rows : new int[] {8, 5_000}) {
      assertThat(verdict(ids(0, rows, id))).as(name).contains("f, row ", advice);
    }
  }

  private static Arguments respelled(
      String name, IntFunction<String> held, UnaryOperator<String> change, String advice) {
    return arguments(name, held, change, advice);
  }

  static Stream<Arguments> respellings() {
    IntFunction<String> uuid = InspectionTest::uuid;
    return Stream.of(
        respelled("upper case", uuid, InspectionTest::upper, "--as uuid"),
        respelled("no hyphens", uuid, id -> upper(id.replace("-", "")), "--as uuid"),
        respelled("braces", uuid, id -> '{' + id + '}', "--as uuid"),
        respelled(
            "held in upper case", n -> upper(uuid(n)), id -> id.toLowerCase(Locale.ROOT), "Spell"),
        respelled(
            "held without hyphens",
            InspectionTest::hex,
            id -> ValueKind.UUID.canonical(id).orElseThrow(),
            "Spell"),
        respelled(
            "held raw",
            InspectionTest::digest,
            id -> HexFormat.of().formatHex(Cells.bytes(id)),
            "raw"),
        respelled("counters with a prefix", n -> "user_" + n, InspectionTest::upper, "lower case"),
        respelled(
            "addresses", n -> "u" + n + "@example.com", id -> id.replace("@", "%40"), "percent"),
        respelled("zeros added", n -> "" + n, id -> "000" + id, "--as integer"),
        respelled("zeros lost", n -> "00" + number(n), id -> id.substring(2), "leading zeros"),
        respelled("held as floats", n -> number(n) + ".0", id -> id.replace(".0", ""), "floats"),
        respelled(
            "accents",
            n -> Cells.ofText("jos\u00e9" + n),
            id -> id.replace(Cells.ofText("\u00e9"), Cells.ofText("e\u0301")),
            "accents"),
        respelled(
            "base 64",
            uuid,
            id -> Base64.getEncoder().encodeToString(Cells.bytes(raw(id.replace("-", "")))),
            "UUIDs"),
        respelled(
            "signed",
            n -> Long.toUnsignedString(-Long.parseLong(number(n))),
            id -> "" + Long.parseUnsignedLong(id),
            "sign"),
        respelled(
            "unsigned",
            n -> "-" + number(n),
            id -> Long.toUnsignedString(Long.parseLong(id)),
            "sign"),
        respelled("a decimal comma", InspectionTest::number, id -> id + ",0", "integers"),
        respelled("an apostrophe", InspectionTest::number, id -> "'" + id, "prefix"),
        respelled(
            "an unbreakable space", n -> "u" + n, id -> id + Cells.ofText("\u00a0"), "padding"),
        respelled("encoded twice", n -> Cells.ofText("jos\u00e9" + n), Cells::ofText, "encoding"));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("respellings")
  void anotherSpellingOfKnownIdsIsRefused(
      String name, IntFunction<String> held, UnaryOperator<String> change, String advice) {
    dictionary.addAll(ids(0, 2_000, held));
    // A few rows, and then a file in which only a fifth of the users are returning.
    for (List<String> column : List.of(ids(100, 108, held), ids(1_000, 6_000, held))) {
      assertThat(verdict(column)).as(name).doesNotContain("second code");
      assertThat(verdict(column.stream().map(change).toList())).contains("second code", advice);
    }
  }

  @Test
  void oneLongIdIsEnoughAndOneShortIdIsNot() {
    dictionary.addAll(List.of(uuid(1), "bob", "ann.lee@example.com"));
    assertThat(verdict(ids(0, 100, n -> upper(uuid(n))))).contains("row 2", uuid(1));
    assertThat(verdict(List.of("Ann.Lee@example.com"))).contains("lower case");
    assertThat(verdict(List.of("Bob"))).isEmpty();
  }

  @Test
  void oneIdThatUnicodeCallsTheSameIsEnough() {
    dictionary.add(Cells.ofText("zo\u00eb"));
    assertThat(verdict(ids(0, 50, n -> n == 9 ? Cells.ofText("zoe\u0308") : "u" + n)))
        .contains("row 10", "composed accents");
  }

  static Stream<Arguments> real() {
    return Stream.of(
        column("both cases", n -> n % 2 == 0 ? uuid(n) : upper(uuid(n)), ""),
        column("cookies", n -> number(n) + "." + (1_700_000_000 + 1000 * n), ""),
        column("hex like numbers", n -> n % 2 == 0 ? n + "e" + n % 90 : hex(n).substring(0, 6), ""),
        column("digests", InspectionTest::digest, ""),
        column("prices", n -> n / 4 + "." + n % 4 * 25, ""),
        column("a stray space", n -> "query " + n + (n % 50 == 0 ? " " : ""), ""),
        column("counters", n -> "" + n, ""),
        column("base 36", n -> inBase(36, n).toLowerCase(Locale.ROOT), ""),
        column("base 62", n -> inBase(62, n), ""),
        column("base 62, at random", n -> inBase(62, new Random(31L * n * n).nextInt(238_328)), ""),
        column(
            "base 62, sparse", n -> inBase(62, new SplittableRandom(n).nextInt(14_776_336)), ""));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("real")
  void aRealColumnPassesHourAfterHour(String name, IntFunction<String> id, String refusal) {
    for (int hour = 0; hour < 20; hour++) {
      List<String> column = ids(Math.max(0, hour * 10_000 - 3_000), (hour + 1) * 10_000, id);
      assertThat(verdict(column)).as("%s, hour %d", name, hour).isEqualTo(refusal);
      dictionary.addAll(column);
    }
  }

  @Test
  void aValueOfAnotherKindIsRefusedEvenIfExact() {
    Reading reading = Reading.EXACT.withKind(ValueKind.UUID);
    assertThat(verdict(List.of(uuid(1), uuid(2), "\\N", "x"), reading, true))
        .contains("f, row 3:", "not a UUID", "--null '\\N'");
  }
}
