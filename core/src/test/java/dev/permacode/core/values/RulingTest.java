package dev.permacode.core.values;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Spelling.Family;
import dev.permacode.core.values.Spelling.Style;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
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
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Loads into a dictionary whose kind was never given. Every value here is one of {@link Cells}. */
final class RulingTest {
  private static final String DIGITS =
      "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz";
  private static final List<String> WORDS =
      List.of("Of", "of", "OF", "decade", "DECADE", "Ann Lee", "ann lee", "O'Neil", "NA", "None");

  private Spellings held = Spellings.NONE;

  private static RowTally tally(List<String> file, boolean exact) {
    Strings values = new Strings();
    file.forEach(value -> Cells.add(value, values));
    List<RowTally.Sighting> sightings = new ArrayList<>();
    new SpellingScan()
        .scan(
            values,
            (spelling, row) ->
                sightings.add(
                    new RowTally.Sighting(
                        spelling, exact, new RowTally.Example(file.get(row), "row " + (row + 1)))));
    return new RowTally(file.size(), 0, List.of(), true, sightings, List.of());
  }

  /** The refusal's message, or nothing if the load passes. */
  private String judge(RowTally tally) {
    return judge(tally, tally.rows());
  }

  private String judge(RowTally tally, long added) {
    return new Ruling("d", Rule.DEFAULT, held, tally, added).onLoad().orElse("");
  }

  private String judge(List<String> file) {
    return judge(tally(file, false));
  }

  private void hold(List<String> file) {
    long strings = held.scanned() + Set.copyOf(file).size();
    held = held.plus(tally(file, true).spellings()).withScanned(strings);
  }

  private static List<String> ids(int from, int to, IntFunction<String> id) {
    return IntStream.range(from, to).mapToObj(id).toList();
  }

  static String uuid(int number) {
    SplittableRandom random = new SplittableRandom(number);
    return new UUID(
            (random.nextLong() & ~0xF000L) | 0x4000, (random.nextLong() >>> 2) | Long.MIN_VALUE)
        .toString();
  }

  private static String ofVersion(int version, int number) {
    return new StringBuilder(uuid(number)).replace(14, 15, "" + version).toString();
  }

  private static String ofAnyBits(int number) {
    SplittableRandom random = new SplittableRandom(number);
    return new UUID(random.nextLong(), random.nextLong()).toString();
  }

  /** As what .NET's {@code ToByteArray} gives is read elsewhere. */
  private static String swapped(String uuid) {
    return uuid.replaceAll("^(..)(..)(..)(..)-(..)(..)-(..)(..)", "$4$3$2$1-$6$5-$8$7");
  }

  private static String hex(int number) {
    return uuid(number).replace("-", "");
  }

  private static String digest(int number, int length) {
    byte[] bytes = new byte[length];
    new SplittableRandom(number).nextBytes(bytes);
    return Cells.of(bytes);
  }

  static String raw(String hex) {
    return Cells.of(HexFormat.of().parseHex(hex.replace("-", "")));
  }

  private static String number(int number) {
    return Long.toString(new SplittableRandom(number).nextLong(100_000_000, 1_000_000_000));
  }

  private static String inBase(int base, int number) {
    return (number < base ? "" : inBase(base, number / base)) + DIGITS.charAt(number % base);
  }

  private static String atRandom(int number, String alphabet, int length) {
    StringBuilder id = new StringBuilder();
    new SplittableRandom(number)
        .ints(length, 0, alphabet.length())
        .forEach(digit -> id.append(alphabet.charAt(digit)));
    return id.toString();
  }

  static String upper(String value) {
    return value.toUpperCase(Locale.ROOT);
  }

  private static Arguments respelled(
      String how, IntFunction<String> id, UnaryOperator<String> change, String advice) {
    return arguments(how, id, change, advice);
  }

  static Stream<Arguments> respellings() {
    IntFunction<String> uuid = RulingTest::uuid;
    IntFunction<String> number = RulingTest::number;
    IntFunction<String> name = n -> Cells.ofText("jos\u00e9" + n);
    String accent = Cells.ofText("\u00e9");
    return Stream.of(
        respelled("upper case", uuid, RulingTest::upper, "--as uuid"),
        respelled("without hyphens", uuid, id -> id.replace("-", ""), "--as uuid"),
        respelled("braces", uuid, id -> '{' + id + '}', "--as uuid"),
        respelled("a prefix", uuid, id -> "urn:uuid:" + id, "--as uuid"),
        respelled("quotes", uuid, id -> "b'" + id + "'", "--as uuid"),
        respelled("padding", uuid, id -> id + "    ", "--as uuid"),
        respelled("raw bytes", uuid, RulingTest::raw, "--as uuid"),
        respelled("invisible", uuid, id -> Cells.ofText("\ufeff") + id, "Correct"),
        respelled(
            "Base64",
            uuid,
            id -> Base64.getEncoder().encodeToString(Cells.bytes(raw(id))),
            "Correct"),
        respelled("leading zeros", number, id -> "000" + id, "--as integer"),
        respelled("a float", number, id -> id + ".0", "--as integer"),
        respelled("scale 10", n -> n + ".0", id -> id + "000000000", "--as integer"),
        respelled("scientific", number, id -> "" + Double.parseDouble(id), "--as integer"),
        respelled("a needless sign", number, id -> "+" + id, "--as integer"),
        respelled("quotes", number, id -> "=\"" + id + '"', "--as integer"),
        respelled("padding", n -> '"' + number(n) + '"', id -> id + "\r", "--as integer"),
        respelled("padding", n -> '{' + uuid(n) + '}', id -> id + "\r", "--as uuid"),
        respelled("padding", n -> "0xa1" + hex(n).substring(18), id -> id + "  ", "Correct"),
        respelled("padding", n -> "0x" + hex(n), id -> id + Cells.ofText("\u00a0"), "Correct"),
        respelled("padding", n -> "0x" + hex(n) + " ", id -> id + " ", "--as uuid"),
        respelled("padding", n -> "0x" + hex(n), id -> id + "\r", "--as uuid"),
        respelled("padding", n -> "\"ann" + n + '"', id -> id + "\r", "Correct"),
        respelled("padding", n -> "0x" + hex(n) + " ", id -> " " + id.strip(), "--as uuid"),
        respelled("padding", n -> hex(n) + " ", id -> id.replace(' ', '\r'), "--as uuid"),
        respelled("padding", n -> hex(n) + "\t", id -> id.replace('\t', '\0'), "--as uuid"),
        respelled(
            "padding", n -> '"' + uuid(n) + '"', id -> id + Cells.ofText("\u00a0"), "Correct"),
        respelled("padding", n -> '"' + uuid(n) + '"', id -> id.replaceAll(".$", " $0"), "Correct"),
        respelled("padding", n -> "'ann" + n + "'", id -> Cells.ofText("\ufeff") + id, "Correct"),
        respelled("braces", n -> '{' + uuid(n) + '}', id -> '"' + id + '"', "--as uuid"),
        respelled("a prefix", n -> "0x" + hex(n), id -> id.replace("0x", "\\x"), "--as uuid"),
        respelled("quotes", n -> '"' + uuid(n) + '"', id -> id.replace('"', '\''), "--as uuid"),
        respelled("padding", n -> "%-8d".formatted(n), id -> id + "    ", "--as integer"),
        respelled("zeros", n -> "user_" + n, id -> id.replace("_", "_00"), "Correct"),
        respelled(
            "hyphens",
            n -> "a1" + hex(n).substring(0, 10),
            id -> id.replaceAll("(..)\\B", "$1-"),
            "Correct"),
        respelled(
            "upper case",
            n -> "a1" + hex(n).substring(0, 10).replaceAll("..", ":$0"),
            RulingTest::upper,
            "Correct"),
        respelled(
            "accents",
            n -> Cells.ofText("mu\u00f1oz" + n),
            id -> Cells.ofText("mun\u0303oz7"),
            "Correct"),
        respelled(
            "accents",
            n -> Cells.ofText("\u010dech" + n),
            id -> Cells.ofText("c\u030cech7"),
            "Correct"),
        respelled(
            "accents",
            n -> Cells.ofText("\u304c\u304f" + n),
            id -> Cells.ofText("\u304b\u3099\u304f7"),
            "Correct"),
        respelled(
            "accents",
            n -> Cells.ofText("\ud55c" + n),
            id -> Cells.ofText("\u1112\u1161\u11ab7"),
            "Correct"),
        respelled("zeros", n -> "0a1" + hex(n).substring(0, 13), id -> id.substring(1), "Correct"),
        respelled("zeros", n -> "0a1" + hex(n).substring(0, 5), id -> id.substring(1), "Correct"),
        respelled(
            "zeros", n -> "0x0a1" + hex(n).substring(0, 5), id -> id.replace("x0", "x"), "Correct"),
        respelled(
            "padding",
            n -> "'ann" + n + "'\r",
            id -> id.strip() + Cells.ofText("\u00a0"),
            "Correct"),
        respelled("zeros", n -> "0a1" + hex(n).substring(3), id -> id.substring(1), "Correct"),
        respelled("a prefix", n -> "a1" + hex(n).substring(0, 14), id -> "0x" + id, "Correct"),
        respelled("a comma", number, id -> id + ",0", "Correct"),
        respelled("an apostrophe", number, id -> "'" + id, "Correct"),
        respelled(
            "64 bits",
            n -> "" + (-4_000_000_000_000_000_000L - n),
            id -> Long.toUnsignedString(Long.parseLong(id)),
            "Correct"),
        respelled("upper case", n -> "a1" + hex(n).substring(0, 6), RulingTest::upper, "Correct"),
        respelled("a prefix", n -> hex(n) + "a1a1a1a1", id -> "0x" + id, "Correct"),
        respelled("raw bytes", n -> "a101" + hex(n) + "a1a1", RulingTest::raw, "Correct"),
        respelled("USER_", n -> "user_" + n, RulingTest::upper, "Correct"),
        respelled("User", n -> "user" + n, id -> id.replace('u', 'U'), "Correct"),
        respelled("upper case", n -> "u" + n + "@example.com", RulingTest::upper, "Correct"),
        respelled(
            "percent-encoding",
            n -> "u" + n + "@example.com",
            id -> id.replace("@", "%40"),
            "Correct"),
        respelled(
            "address at ",
            n -> "Ann" + n + "@firm" + n % 30 + ".com",
            id -> id.replace("@f", "@F"),
            "Correct"),
        respelled("Gmail", n -> "Ann" + n + "@GMail.com", id -> id.replace('M', 'm'), "Correct"),
        respelled("padding", n -> "%-20s".formatted("user_" + n), id -> id + "    ", "Correct"),
        respelled(
            "padding",
            n -> "%-20s".formatted("user_" + n),
            id -> "%20s".formatted(id.strip()),
            "Correct"),
        respelled("quotes", n -> "'user_" + n + "'", id -> "b" + id, "Correct"),
        respelled("quotes", n -> "'%-8d'".formatted(n), id -> id.replaceAll("[ ']", ""), "Correct"),
        respelled("quotes", name, id -> '"' + id + '"', "Correct"),
        respelled("padding", name, id -> id + "\0", "Correct"),
        respelled("invisible", name, id -> id + Cells.ofText("\u00a0"), "Correct"),
        respelled("accents", name, id -> id.replace(accent, Cells.ofText("e\u0301")), "Correct"),
        respelled("other than UTF-8", name, id -> id.replace(accent, "\u00e9"), "Correct"),
        respelled("twice", name, Cells::ofText, "Correct"));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("respellings")
  void oneRowInASecondSpellingIsRefusedWhicheverCameFirst(
      String how, IntFunction<String> id, UnaryOperator<String> change, String advice) {
    List<String> usual = ids(0, 2_000, id);
    String odd = change.apply(id.apply(7));
    List<String> both = new ArrayList<>(usual);
    both.add(1_500, odd);
    assertThat(judge(usual)).isEmpty();
    assertThat(judge(List.of(odd))).isEmpty();
    assertThat(judge(both)).contains("row 1501", how, advice, "alter d --as bytes");
    assertThat(judge(tally(both, true))).isEmpty();

    hold(List.of(odd));
    assertThat(judge(usual)).contains("'d' holds", how, advice);
    held = Spellings.NONE;
    hold(usual);
    assertThat(judge(both)).contains("row 1501", "'d' holds", how, advice);
    hold(both);
    assertThat(judge(both)).as("once it holds both").isEmpty();
  }

  static Stream<Arguments> oddRows() {
    IntFunction<String> mail = n -> "ann" + n + "@example.com";
    IntFunction<String> counter = n -> "" + n;
    return Stream.of(
        arguments("x\1y", mail, "ANN7@EXAMPLE.COM"),
        arguments("x\1y", mail, "ann7@example.com "),
        arguments("1x2y", counter, "NULL"),
        arguments("1x2y", counter, "0042"),
        arguments("a1b2c3d4", counter, "00000042"),
        arguments("guest", counter, "nil"),
        arguments("1xY2zW3vU4tS", (IntFunction<String>) "abcdef%06x"::formatted, "ABCDEF000007"));
  }

  @ParameterizedTest
  @MethodSource("oddRows")
  void oneOddIdEndsNoGuard(String odd, IntFunction<String> id, String respelled) {
    hold(ids(0, 1_000, id));
    hold(Collections.nCopies(100, odd));
    assertThat(judge(List.of(respelled, odd))).contains("row 1: the value");
  }

  static Stream<Arguments> junk() {
    IntFunction<String> mail = n -> "ann" + n + "@example.com";
    IntFunction<String> counter = n -> "" + n;
    IntFunction<String> binary = n -> "x\1" + atRandom(n, DIGITS, 4);
    IntFunction<String> code = n -> n % 10 + "x" + atRandom(n, DIGITS, 2);
    IntFunction<String> hex = n -> "a1" + hex(n).substring(0, 6);
    IntFunction<String> word = n -> atRandom(n, "guest", 9);
    return Stream.of(
        arguments(binary, mail, "ANN7@EXAMPLE.COM"),
        arguments(code, counter, "NULL"),
        arguments(code, counter, "0042"),
        arguments(hex, counter, "00000042"),
        arguments(word, counter, "nil"));
  }

  @ParameterizedTest
  @MethodSource("junk")
  void idsOfAnotherSortEndAGuardOnlyOnceTheyAreCommon(
      IntFunction<String> odd, IntFunction<String> id, String respelled) {
    hold(ids(0, 30_000, id));
    hold(ids(0, 300, odd));
    assertThat(judge(List.of(respelled))).contains("row 1: the value");
    hold(ids(300, 4_000, odd));
    assertThat(judge(List.of(respelled))).isEmpty();
  }

  @Test
  void aCensusIsOneSpellingHoweverTheValuesCame() {
    List<String> words = ids(0, 5_000, n -> atRandom(n, "guest", 9));
    List<RowTally> files =
        IntStream.range(0, 50)
            .mapToObj(n -> tally(words.subList(100 * n, 100 * n + 100), false))
            .toList();
    files.forEach(file -> held = held.plus(file.spellings()));
    List<Spelling> atOnce = tally(words, false).spellings();
    assertThat(held.all()).containsExactlyInAnyOrderElementsOf(atOnce);
    assertThat(RowTally.sum(files).spellings()).containsExactlyInAnyOrderElementsOf(atOnce);
  }

  @Test
  void aNotationThatNoFormWritesIsRefusedBeforeItIsHeld() {
    assertThat(judge(List.of("1.000000000000000000e+07"))).contains("alter d --as integer");
    assertThat(judge(List.of("1.0E7"))).isEmpty();
    hold(List.of("1.2345678E7"));
    assertThat(judge(List.of("1.2345678e+07"))).contains("(e+)", "(E)");
    held = Spellings.NONE;
    hold(List.of("100001"));
    assertThat(judge(List.of("1e+05"))).contains("scientific", "'d' holds", "--as integer");
  }

  @Test
  void integersAreSuspectWhereIdsAreHeldAsSixteenBytes() {
    hold(ids(0, 300, n -> digest(n, 8) + "\0".repeat(8)));
    assertThat(judge(List.of("4611686018427387904"))).contains("128 bits");
    hold(List.of("7"));
    assertThat(judge(List.of("4611686018427387904"))).isEmpty();
  }

  @Test
  void sixteenBytesAreSuspectWhereIdsAreHeldAsIntegers() {
    List<String> raw = ids(0, 300, n -> digest(n, 8) + "\0".repeat(8));
    hold(List.of("4611686018427387904"));
    assertThat(judge(raw)).contains("128 bits");
    hold(List.of(raw(uuid(1))));
    assertThat(judge(raw)).isEmpty();
  }

  /** Each pair is one id in some columns and two in others, with the very same bytes. */
  @ParameterizedTest
  @CsvSource({"a b, a%20b", "ann, Ann", "a1b2c3, A1B2C3", "u17, U17", "0xa1b2, a1b2"})
  void whatMayWellBeTwoIdsIsTakenForTwo(String one, String other) {
    assertThat(judge(List.of(one, other))).isEmpty();
  }

  /** Only the part before the sign differs, whose case is for its mail server to heed or not. */
  @Test
  void addressesInTwoMixedCasesMayBeTwoAliases() {
    List<String> aliases = ids(0, 62 * 62 * 62, n -> "U" + inBase(62, n) + "@relay.example");
    assertThat(aliases).contains("UAnn@relay.example", "UaNN@relay.example");
    assertThat(judge(aliases)).isEmpty();
  }

  @Test
  void onceAddressesAreHeldInTwoCasesTheirDomainsAskNothingMore() {
    hold(List.of("ann@x.com", "Bob@x.com"));
    assertThat(judge(List.of("Cat@X.com"))).isEmpty();
  }

  @Test
  void aFewOfManyDomainsOrPrefixesNeedNoScanOfAnotherReleasesStrings() {
    for (IntFunction<String> id :
        List.<IntFunction<String>>of(
            n -> "Ann@firm" + n + ".com", n -> (char) ('a' + n % 26) + "_" + n)) {
      hold(ids(0, 100, id));
      Ruling ruling = new Ruling("d", Rule.DEFAULT, held, tally(ids(0, 5, id), false), 5);
      assertThat(ruling.needsEveryScan()).as(id.apply(0)).isFalse();
    }
  }

  @Test
  void eachPrefixMayHaveAPaddingOrQuotesOfItsOwn() {
    for (List<String> forms : List.of(List.of("%-20s", "%-32s"), List.of("'%s'", "b'%s'"))) {
      held = Spellings.NONE;
      hold(ids(100, 200, n -> forms.get(0).formatted("user_" + n)));
      assertThat(judge(ids(100, 200, n -> forms.get(1).formatted("anon_" + n)))).isEmpty();
      assertThat(judge(List.of(forms.get(1).formatted("user_117")))).contains("two codes");
    }
  }

  @Test
  void manyDomainsAreOneSpellingHoweverTheyCame() {
    List<String> addresses = ids(0, 500, n -> "Ann@firm" + n + ".com");
    List<RowTally> files = addresses.stream().map(one -> tally(List.of(one), false)).toList();
    files.forEach(file -> held = held.plus(file.spellings()));
    List<Spelling> atOnce = tally(addresses, false).spellings();
    assertThat(atOnce).filteredOn(Spelling::isOfADomain).containsExactly(Spelling.MANY_DOMAINS);
    assertThat(held.all()).containsExactlyInAnyOrderElementsOf(atOnce);
    assertThat(RowTally.sum(files).spellings()).containsExactlyInAnyOrderElementsOf(atOnce);
  }

  /**
   * Whether the strings have any of the file in the other byte order. Lookups go in {@code asked}.
   */
  private boolean haveATwin(List<String> file, List<String> strings, List<String> asked) {
    Strings values = new Strings();
    file.forEach(value -> Cells.add(value, values));
    List<Spelling> found = new ArrayList<>();
    new Twins(
            new Spellings(tally(strings, true).spellings()),
            cells -> {
              List<String> all = ids(0, cells.count(), row -> Cells.of(cells, row));
              asked.addAll(all);
              return new Codes(
                  all.stream().mapToLong(it -> strings.contains(it) ? 1 : Codes.NONE).toArray());
            })
        .scan(values, (spelling, row) -> found.add(spelling));
    return !found.isEmpty();
  }

  @ParameterizedTest
  @MethodSource("layouts")
  void oneUuidIsFoundInTheOtherByteOrderWhicheverCameFirst(UnaryOperator<String> layout) {
    for (int n = 0; n < 200; n++) {
      List<String> one = List.of(layout.apply(uuid(n)));
      List<String> other = List.of(layout.apply(swapped(uuid(n))));
      boolean versionMoves = !uuid(n).regionMatches(14, uuid(n), 16, 2);
      assertThat(haveATwin(other, one, new ArrayList<>())).as(uuid(n)).isEqualTo(versionMoves);
      assertThat(haveATwin(one, other, new ArrayList<>())).as(uuid(n)).isEqualTo(versionMoves);
      assertThat(haveATwin(one, List.of(one.get(0), other.get(0)), new ArrayList<>())).isFalse();
    }
  }

  @Test
  void idsOfTheOrderThatIsHeldAreNotLookedUp() {
    List<String> asked = new ArrayList<>();
    for (IntFunction<String> id :
        List.<IntFunction<String>>of(
            RulingTest::uuid,
            n -> swapped(uuid(n)),
            RulingTest::ofAnyBits,
            n -> ofVersion(7, n),
            n -> "https://example.com/users/by/id/" + uuid(n),
            "%08x-0000-4040-8000-000000000000"::formatted)) {
      assertThat(haveATwin(ids(300, 70_000, id), ids(0, 300, id), asked)).isFalse();
    }
    assertThat(asked).isEmpty();
  }

  @Test
  void twoByteOrdersOfIdsThatAreNotRandomMayBeTwoIds() {
    IntFunction<String> counter = "%08x-0000-4040-8000-000000000000"::formatted;
    assertThat(swapped(counter.apply(1 << 8))).isEqualTo(counter.apply(1 << 16));
    assertThat(judge(ids(0, 100_000, counter))).isEmpty();
  }

  static Stream<UnaryOperator<String>> layouts() {
    return Stream.of(
        id -> id,
        RulingTest::upper,
        id -> '{' + id + '}',
        id -> id.replace("-", ""),
        RulingTest::raw);
  }

  @ParameterizedTest
  @MethodSource("layouts")
  void randomUuidsInTwoByteOrdersAreRefusedWhicheverCameFirst(UnaryOperator<String> layout) {
    List<String> uuids = ids(0, 100, n -> layout.apply(uuid(n)));
    List<String> guids = ids(0, 100, n -> layout.apply(swapped(uuid(n))));
    List<String> both = Stream.concat(uuids.stream(), guids.stream()).toList();
    assertThat(judge(both)).contains("in Microsoft's byte order", "The input has", "Correct");
    assertThat(judge(tally(both, true))).isEmpty();

    hold(guids);
    assertThat(judge(uuids)).contains("'d' holds UUIDs in Microsoft's byte order");
    held = Spellings.NONE;
    hold(uuids);
    hold(List.of(layout.apply(new UUID(0, 0).toString())));
    assertThat(judge(guids)).contains("'d' holds UUIDs in the standard byte order");
    hold(guids);
    assertThat(judge(both)).as("once it holds both").isEmpty();
  }

  /** A dictionary of UUIDs would read them, and give each a second code. */
  @Test
  void rawGuidsBesideTheirTextAreNotSentToAKind() {
    hold(ids(0, 100, RulingTest::uuid));
    assertThat(judge(ids(0, 100, n -> raw(swapped(uuid(n))))))
        .contains("byte order")
        .doesNotContain("--as uuid");
  }

  @Test
  void digestsThatComeOneByOneAmongUuidsShowNoByteOrder() {
    hold(ids(0, 100, RulingTest::uuid));
    Spellings ofUuids = held;
    for (int n = 0; n < 40_000; n++) {
      held = n % 20 == 0 ? ofUuids : held;
      RowTally digest = tally(List.of(ofAnyBits(n)), false);
      assertThat(judge(digest)).isEmpty();
      held = held.plus(digest.spellings());
    }
  }

  @Test
  void amongManyNamesACaseMakesAnotherName() {
    hold(ids(0, 17, n -> "ann".repeat(n + 1) + "_17"));
    assertThat(judge(List.of("ANN_17"))).isEmpty();
  }

  @Test
  void zerosAreOnlyMissingFromAShorterNumber() {
    hold(List.of("02134", "10001"));
    assertThat(judge(List.of("94110", "123456"))).isEmpty();
    assertThat(judge(List.of("2134"))).contains("leading zeros to length 5");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\\N", "NULL", "null", "", "   ", "\"\"", "nan", "None", "NA", "#VALUE!", "n/a", "nil",
        "none", "NaT", "Null", "(NULL)"
      })
  void aNullMarkerIsRefusedUnlessItIsHeld(String marker) {
    List<String> column = new ArrayList<>(ids(0, 30_000, n -> "u" + n));
    column.set(28_765, marker);
    assertThat(judge(column)).contains("row 28766:", "`permacode alter d --null '" + marker + "'`");
    hold(List.of(marker));
    assertThat(judge(column)).isEmpty();
  }

  @Test
  void theOtherValuesShowWhetherAMarkerIsOneOfThem() {
    assertThat(judge(List.of("Smith", "Null", "Nan", "None"))).isEmpty();
    assertThat(judge(List.of("ann@x.org", "None", "\\N"))).contains("--null 'None' --null '\\N'");
    assertThat(judge(List.of("Smith", "NULL", "John"))).contains("--null 'NULL'");
    hold(ids(62 * 62 * 62, 62 * 62 * 63, n -> inBase(62, n)));
    int spellsNull = ((23 * 62 + 30) * 62 + 21) * 62 + 21;
    assertThat(judge(ids(spellsNull - 500, spellsNull + 500, n -> inBase(62, n)))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1.23457E+11",
        "1,23457E+11",
        "1.5000021990232556e+18",
        "1.5000021990232556E18",
        "1.5000021990232556e18",
        "1.23457e+011",
        "9007199254740992.0"
      })
  void aNumberThatMayHaveLostDigitsIsRefusedByItself(String value) {
    assertThat(judge(List.of(value))).contains("lost digits");
  }

  private static Arguments column(String name, IntFunction<String> id) {
    return arguments(name, id);
  }

  static Stream<Arguments> ordinary() {
    return Stream.of(
        column("words and names", n -> WORDS.get(n % WORDS.size())),
        column("URLs", n -> "https://example.com/u/" + atRandom(n, DIGITS, 4) + "?by=A%40b"),
        column("user names", n -> atRandom(n, "annANN", 4) + "_" + n % 100),
        column(
            "UUIDs and names",
            n -> n % 2 == 0 ? uuid(n) : Cells.ofText("\u7528\u6237-\u00e9-" + n)),
        column("names, some with digits", n -> n % 9 == 0 ? "Nat" : atRandom(n, "annbo12", 5)),
        column("padded to one width", n -> "%-8d".formatted(n)),
        column("in quotes, before a CR", n -> '"' + (n % 2 == 0 ? "" : "ann") + n + "\"\r"),
        column("raw ids of any length", n -> digest(n, 4 + n % 60)),
        column("padded inside quotes", n -> "'%-8d'".formatted(n + 1)),
        column("padded from the left, before a CR", n -> "%8d\r".formatted(n)),
        column("after a space", n -> " " + n),
        column("numbered to one width", n -> "user_%04d".formatted(n)),
        column("cookies", n -> number(n) + "." + (1_700_000_000 + 1000 * n)),
        column("hex like numbers", n -> n % 2 == 0 ? n + "e" + n % 90 : hex(n).substring(0, 6)),
        column("hex beside counters", n -> n % 2 == 0 ? "" + n : hex(n).substring(0, 8)),
        column("raw digests", n -> digest(n, List.of(8, 16, 20).get(n % 3))),
        column("hex without zeros", n -> Long.toHexString(new SplittableRandom(n).nextLong())),
        column(
            "digests in hex",
            n -> (hex(n) + hex(~n)).substring(0, List.of(8, 16, 32, 40).get(n % 4))),
        column(
            "32 bits without zeros", n -> Integer.toHexString(new SplittableRandom(n).nextInt())),
        column("32 bits after 0x", n -> "%#x".formatted(new SplittableRandom(n).nextInt())),
        column("32 bits with zeros", n -> "%08x".formatted(new SplittableRandom(n).nextInt())),
        column("commits, abridged", n -> hex(n).substring(0, n % 9 == 0 ? 8 : 7)),
        column(
            "base 36 of 7 or 8 digits", n -> atRandom(n, DIGITS.substring(0, 36), 6 + n % 2) + "A"),
        column("GUIDs", n -> swapped(uuid(n))),
        column("raw GUIDs", n -> raw(swapped(uuid(n)))),
        column("UUIDs of each version", n -> ofVersion(1 + n % 8, n)),
        column("GUIDs of each version", n -> swapped(ofVersion(1 + n % 8, n))),
        column(
            "UUIDs beside sequential GUIDs", n -> n % 2 == 0 ? uuid(n) : swapped(ofVersion(1, n))),
        column("UUIDs beside a few digests", n -> n % 5_000 == 0 ? ofAnyBits(n) : uuid(n)),
        column("addresses at two firms", n -> "Ann" + n + (n % 2 == 0 ? "@a.com" : "@B.com")),
        column("addresses at many firms", n -> "Ann@Firm" + n + ".com"),
        column("handles", n -> (n % 2 == 0 ? "@Ann.Lee" : "@ann.Lee") + n / 2 % 5),
        column("pages of users", n -> "https://x.com/@" + (n % 2 == 0 ? "Ann.Lee" : "ann.Lee")),
        column(
            "numbered and padded", n -> "%-20s".formatted((n % 2 == 0 ? "user_" : "guest-") + n)),
        column("numbered in quotes", n -> "b'user_" + n + "'\r"),
        column(
            "names with any padding", n -> atRandom(n, "annbo", 4) + "_1" + " ".repeat(1 + n % 3)),
        column("hex after 0x", n -> "0x" + hex(n).substring(0, 8)),
        column("base 36 of any length", n -> atRandom(n, DIGITS.substring(0, 36), 8 + n % 4)),
        column("prices", n -> n / 4 + "." + n % 4 * 25),
        column("counters", n -> "" + (n - 100)),
        column("base 36", n -> inBase(36, n).toLowerCase(Locale.ROOT)),
        column("base 62", n -> inBase(62, n)),
        column("base 62 of any length", n -> atRandom(n, DIGITS, 2 + n % 10)),
        column("base 62, sparse", n -> inBase(62, new SplittableRandom(n).nextInt(14_776_336))),
        column("Base64 for URLs", n -> atRandom(n, DIGITS + "-_", 5 + n % 7)));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("ordinary")
  void anOrdinaryColumnPassesHourAfterHour(String name, IntFunction<String> id) {
    Set<String> strings = new HashSet<>();
    for (int hour = 0; hour < 20; hour++) {
      List<String> rows = ids(hour * 10_000, (hour + 1) * 10_000, id);
      strings.addAll(rows);
      RowTally tally = tally(rows, false);
      assertThat(judge(tally, strings.size() - held.scanned()))
          .as("%s, hour %d", name, hour)
          .isEmpty();
      held = held.plus(tally.spellings()).withScanned(strings.size());
    }
  }

  @Test
  void aRawUuidMayBeTextWithPaddingByChance() {
    hold(ids(0, 300, n -> digest(n, 16)));
    assertThat(judge(List.of("k]7~Q{x!0aZ@p#R;", "\3]7~Q{x!0aZ@p#R;"))).isEmpty();
  }

  @Test
  void namesOfSixteenBytesInLatin1AreNoRawIds() {
    hold(ids(0, 500, n -> "jos\u00e9 " + atRandom(n, "guest", 10 + n % 3)));
    assertThat(judge(List.of(Cells.ofText("jos\u00e9 guest")))).contains("other than UTF-8");
    assertThat(judge(List.of("jos\u00e9 guest "))).contains("padding");
  }

  @Test
  void aFewRawIdsOfMixedLengthsPass() {
    for (int first = 0; first < 4_000; first += 40) {
      assertThat(judge(ids(first, first + 40, n -> digest(n, 8 + n % 40)))).isEmpty();
    }
  }

  @Test
  void theVerdictDoesNotDependOnHowRowsAreSplitOrOrdered() {
    List<String> pool =
        new ArrayList<>(List.of("7", "007", "12345", "NULL", "NA", "of", "1z2A", "ab\1c", " x"));
    pool.addAll(List.of(uuid(1), upper(uuid(2)), "user_1", "USER_2", "abcdef12", "ABCDEF12"));
    Random random = new Random(1);
    int refused = 0;
    for (int trial = 0; trial < 2_000; trial++) {
      held = Spellings.NONE;
      hold(ids(0, random.nextInt(3), n -> pool.get(random.nextInt(pool.size()))));
      List<String> rows = new ArrayList<>(ids(0, 4, n -> pool.get(random.nextInt(pool.size()))));
      // About as many prefixes as are kept.
      rows.addAll(ids(0, random.nextInt(13, 18), n -> "x".repeat(n + 1) + "_1"));
      boolean passes = judge(rows).isEmpty();
      refused += passes ? 0 : 1;
      Collections.shuffle(rows, random);
      List<RowTally> files = new ArrayList<>();
      for (int from = 0, to; from < rows.size(); from = to) {
        to = random.nextInt(from, rows.size()) + 1;
        files.add(tally(rows.subList(from, to), false));
      }
      assertThat(judge(RowTally.sum(files)).isEmpty()).as("%s", rows).isEqualTo(passes);
    }
    assertThat(refused).isBetween(400, 1_600);
  }

  /** Edition 3 had other words for padding, which would be rivals of today's, and no byte order. */
  @Test
  void stringsThatAnEarlierEditionScannedAreReadAgain() {
    assertThat(new Spellings(List.of(new Spelling(Family.TEXT, Style.MANY, 3, "200"))).scanned())
        .isZero();
  }

  /** What the third release stored, with no levels, excuses no second spelling. */
  @Test
  void oneStoredValueOfAVarietyExcusesNothing() {
    Spelling lower = new Spelling(Family.HEX, Style.LOWER, 8, "");
    Spelling upper = new Spelling(Family.HEX, Style.UPPER, 8, "");
    Spelling bare = new Spelling(Family.TEXT, Style.BARE, 0, "");
    Spelling padded = new Spelling(Family.TEXT, Style.PADDED, 0, "");
    Spelling shorter = new Spelling(Family.INTEGER, Style.NO_ZEROS, 3, "");
    Spelling zeros = new Spelling(Family.INTEGER, Style.ZEROS, 8, "");
    for (List<Spelling> rivalsAndExcuse :
        List.of(
            List.of(lower, upper, new Spelling(Family.TEXT, Style.CODE, 8, "")),
            List.of(bare, padded, new Spelling(Family.TEXT, Style.BINARY, 0, "")),
            List.of(shorter, zeros, lower))) {
      held = new Spellings(List.of(rivalsAndExcuse.get(0), rivalsAndExcuse.get(2)));
      assertThat(judge(sighted(Spelling.SCAN_EDITION, rivalsAndExcuse.get(1))))
          .contains("two codes");
    }
  }

  private static RowTally sighted(Spelling... spellings) {
    List<RowTally.Sighting> sightings =
        Stream.of(spellings)
            .map(each -> new RowTally.Sighting(each, false, new RowTally.Example("x", "row 1")))
            .toList();
    return new RowTally(1, 0, List.of(), true, sightings, List.of());
  }

  /** What lets a run read values as a kind, with no look at the strings themselves. */
  @Test
  void whateverAKindWouldRespellHasASpellingThatSaysSo() {
    for (ValueKind kind : List.of(ValueKind.UUID, ValueKind.INTEGER)) {
      List<String> cells = CanonizerTest.spelledAtRandom(kind);
      assertThat(cells).hasSizeGreaterThan(1_000);
      for (String cell : cells) {
        Spellings spellings = new Spellings(tally(List.of(cell), true).spellings());
        assertThat(spellings.otherThanStandard(kind).isPresent())
            .as("%s has %s", Cells.show(cell), spellings)
            .isEqualTo(!kind.canonical(cell).orElseThrow().equals(cell));
      }
    }
  }

  @Test
  void theShareOfInvalidRowsIsExactAndTheAdviceAllowsThem() {
    Rule rule = Rule.DEFAULT.withKind(ValueKind.UUID).withMaxInvalid(Fraction.parse("1%"));
    RowTally clean = new RowTally(290, 0, List.of(), false, List.of(), List.of());
    RowTally dirty =
        new RowTally(
            10, 3, List.of(invalid("x", 1), invalid("NULL", 2)), false, List.of(), List.of());
    assertThat(new Ruling("d", rule, held, RowTally.sum(List.of(clean, dirty)), 0).onLoad())
        .isEmpty();
    assertThat(new Ruling("d", rule, held, RowTally.sum(List.of(dirty, clean, dirty)), 0).onLoad())
        .get()
        .asString()
        .contains("6 of 310 rows", "\"NULL\" (4), \"x\" (2)", "--max-invalid 2%", "--null 'NULL'`");
    assertThat(Fraction.parse("0.01")).isEqualTo(rule.maxInvalid());
  }

  @Test
  void aLoadThatIsMostlyInvalidIsNotAdvisedToAllowThat() {
    Rule rule = Rule.DEFAULT.withKind(ValueKind.UUID).withMaxInvalid(Fraction.parse("1%"));
    RowTally junk = new RowTally(10, 6, List.of(invalid("x", 6)), false, List.of(), List.of());
    assertThat(new Ruling("d", rule, held, junk, 0).onLoad())
        .get()
        .asString()
        .contains("the right column", "along with more rows")
        .doesNotContain("--max-invalid");
    RowTally more = new RowTally(590, 0, List.of(), false, List.of(), List.of());
    assertThat(new Ruling("d", rule, held, RowTally.sum(List.of(junk, more)), 0).onLoad())
        .isEmpty();
  }

  private static RowTally.Invalid invalid(String cell, long rows) {
    return new RowTally.Invalid(new RowTally.Example(cell, "row 1"), rows);
  }
}
