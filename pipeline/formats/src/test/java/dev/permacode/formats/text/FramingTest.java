package dev.permacode.formats.text;

import static dev.permacode.formats.Input.Layout.NEW_COLUMN_ONLY;
import static dev.permacode.formats.Input.Layout.WHOLE_TABLE;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import dev.permacode.core.PermacodeException;
import dev.permacode.formats.Input;
import dev.permacode.formats.NewColumn;
import java.io.IOException;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A file that can be read in two ways is refused until an option says which, and no other is. */
class FramingTest extends TextTestBase {
  private static final String ESCAPED = "--escape backslash --quote none";

  private static String in(String encoding, String text) {
    return new String(text.getBytes(Charset.forName(encoding)), ISO_8859_1);
  }

  private static List<String> thirty(IntFunction<String> value) {
    return IntStream.range(0, 30).mapToObj(value).toList();
  }

  private static List<String> plus(List<String> values, String last) {
    List<String> all = new ArrayList<>(values);
    all.add(last);
    return all;
  }

  private static Arguments table(
      String ending, String content, int line, String options, String... expected) {
    return arguments(ending, content, "id", line, options, "id", list(expected));
  }

  private static Arguments unnamed(
      String ending, String content, String options, String column, List<String> expected) {
    return arguments(ending, content, null, 1, options, column, expected);
  }

  static Stream<Arguments> anOptionSettlesIt() {
    String query = "id\tq\nu1\tshoes\nu2\t\"smart tv\nu3\thats\nu4\t27\"\n";
    String enclosed = "--escape backslash --quote double";
    return Stream.of(
        table(".tsv", query, 3, "--quote none --escape backslash", "u1", "u2", "u3", "u4"),
        table(".csv", query.replace('\t', ','), 3, "--quote none", "u1", "u2", "u3", "u4"),
        table(".tsv", query, 3, "--quote double", "u1", "u2"),
        table(".tsv", "id\nCORP\\\\ann\n\\N\n\nt\\tx\n", 2, ESCAPED, "CORP\\ann", null, "", "t\tx"),
        table(".tsv", "n\tid\n1\ta\n2\t\"q\"\n", 3, "--quote none", "a", "\"q\""),
        table(".tsv", "n\tid\n1\ta,b\n2\t\"c\td\"\n", 3, "--quote double", "a,b", "c\td"),
        table(".tsv", "n\tid\n1\t\"o\"\"k\"\n", 2, "--quote double", "o\"k"),
        table(".tsv", "n\tid\n1\ta\\\nb\\\tc\n", 2, ESCAPED, "a\nb\tc"),
        table(".tsv", "id\na\rb\n", 2, "--quote none --escape backslash", "a\rb"),
        table(".tsv", "id\nCORP\\ann\nCORP\\tom\n", 3, "--escape none", "CORP\\ann", "CORP\\tom"),
        table(".csv", "id\no\"k\n\"q\"\n", 3, "--quote none", "o\"k", "\"q\""),
        table(".csv", "n,id\n1,a\\,b\n", 2, "--escape backslash", "a,b"),
        table(".csv", "n,id\n1,\"a\\\\b\"\n2,\\N\n", 2, enclosed, "a\\b", null),
        table(".csv", "id\n\"a,\\\\b\"\nc\\tom\n", 2, "--escape spark", "a,\\b", "c\\tom"),
        table(".csv", "id\n\"o\\\"k\"\nc\\ann\n", 2, "--escape backslash", "o\"k", "c\\ann"),
        table(".csv", "n,id\r\n1,jos\351\r\n", 2, "--encoding windows-1252", utf8("josé")),
        table(".jsonl", "{\"id\":\"jos\351\"}", 1, "--encoding latin1", utf8("josé")),
        table(".jsonl", "{\"id\":7.0}", 1, "--as integer", "7.0"),
        unnamed(".txt", "id\tn\nann\t1\nann\t2\n", "--delimiter tab", "id", list("ann", "ann")),
        unnamed(".txt", "id\nann\n", "--column", "id", list("ann")),
        unnamed(".txt", "id\nann\n", "--no-header", null, list("id", "ann")),
        unnamed(".txt", "b\\\\c\n", "--escape backslash", null, list("b\\c")),
        unnamed(".txt", "\"b,c\"\na\n", "--quote double", null, list("b,c", "a")),
        unnamed(".txt", "# exported today\na\n", "--skip-rows 1", null, list("a")),
        unnamed(".csv", "ann\nbob7\ncyd8\n", "--no-header", null, list("ann", "bob7", "cyd8")),
        unnamed(".csv", "u3\nu6\n", "--no-header", null, list("u3", "u6")),
        unnamed(".csv", "ann\nbob\n", "--no-header", "1", list("ann", "bob")),
        unnamed(".csv", "u3\n", "--no-header", null, list("u3")),
        unnamed(".csv", "city\nRome\n", "--column", "city", list("Rome")),
        unnamed(".txt", "1|a\n2|b\n", "--delimiter | --no-header", "2", list("a", "b")),
        unnamed(".txt", "a\0011\nb\0012\n", "--delimiter \1 --no-header", "1", list("a", "b")));
  }

  @ParameterizedTest(name = "{index} {0} {4}")
  @MethodSource
  void anOptionSettlesIt(
      String ending,
      String content,
      String firstColumn,
      int line,
      String settling,
      String column,
      List<String> expected)
      throws IOException {
    for (String name : List.of(ending, ending + ".gz")) {
      options = "";
      assertThatThrownBy(() -> values(open(name, content, firstColumn, 4)))
          .hasMessageStartingWith(file(name) + ", line " + line + ": ")
          .hasMessageContaining(settling.split(" ", 2)[0]);
      options = settling;
      assertThat(values(open(name, content, column, 4))).isEqualTo(expected);
    }
  }

  private static List<String> under(String first, List<String> values) {
    return Stream.concat(Stream.of(first), values.stream()).toList();
  }

  static Stream<Arguments> onlyExactTakesIt() {
    List<String> uuids = thirty(i -> "6513270e-269e-4d37-b2a7-4de452e6b4" + (10 + i));
    List<String> mails = thirty(i -> "x".repeat(1 + i) + "@example.com");
    List<String> block = plus(List.of("a", "b".repeat(4090)), "ccc");
    return Stream.of(
        arguments(".txt", plus(uuids.subList(0, 2), "dadb1380-"), "line 3", "cut short"),
        arguments(".csv", plus(mails, "xx"), "line 32", "cut short"),
        arguments(".csv", plus(mails, "bo"), "line 32", "cut short"),
        arguments(".txt", plus(mails, "alonglocalpart@exam"), "line 31", "cut short"),
        arguments(".txt", under("Besucher", uuids), "line 1", "If it is a header"),
        arguments(".txt", under("0", uuids), "line 1", "If it is a header"),
        arguments(
            ".txt", under("Empf\303\244nger", mails.subList(0, 2)), "line 1", "If it is a header"),
        arguments(".txt", under("Kunde", thirty(i -> "" + i)), "line 1", "If it is a header"),
        arguments(".csv", plus(uuids, uuids.get(0) + "id"), "line 32", "repeats the header"),
        arguments(".txt", block, "line 3", "cut short"),
        arguments(".csv", list("a", "id", "b"), "line 3", "repeats the header"),
        arguments(".csv", list("a", "ID", "b"), "line 3", "repeats the header"),
        arguments(".txt", plus(uuids, uuids.get(0) + uuids.get(1)), "line 31", "two UUIDs"),
        arguments(".csv", list("a", "(1 row)"), "line 3", "count of the rows"),
        arguments(".csv", list("--", "a"), "line 2", "a rule or a comment"),
        arguments(".txt", list("# exported today", "a"), "line 1", "a rule or a comment"),
        arguments(".txt", list("a", BOM + "b"), "line 2", "byte order mark"),
        arguments(".txt", list("a\0b", "\0"), "line 1", "control character 0x00"),
        arguments(".txt", list("a", "\032"), "line 2", "control character 0x1a"),
        arguments(".txt", list("\377\376", "\376"), "line 1", "not UTF-8"),
        arguments(".txt", list("{\"id\":1}", "{\"id\":2}"), "line 1", "--format jsonl"));
  }

  @ParameterizedTest(name = "{index} {3}")
  @MethodSource
  void onlyExactTakesIt(String ending, List<String> values, String place, String cause)
      throws IOException {
    String content = (ending.equals(".csv") ? "id\n" : "") + String.join("\n", values);
    assertThatThrownBy(() -> values(open(ending, content, null)))
        .hasMessageContainingAll(place + ": ", cause, "--as-is");
    options = "--as-is";
    assertThat(values(open(ending, content, null))).isEqualTo(values);
  }

  static Stream<List<String>> realColumnsNeedNoOption() {
    return Stream.of(
        list("CORP\\sam", "CORP\\ann"),
        list("#1", "-", "--", "5\" disk", "o'neil", "Null", "David", "(x)", "ORC"),
        list("David", "a b", utf8("José 😀")),
        thirty(i -> "6513270e-269e-4d37-b2a7-4de452e6b4" + (10 + i)),
        plus(thirty(i -> "6513270e-269e-4d37-b2a7-4de452e6b4" + (10 + i)), "guest"),
        plus(thirty(i -> "user-" + i), "0042"),
        under("guest", plus(thirty(i -> "user-" + i), "anonymous")),
        list("ann", "bob7", "cyd8"),
        list("ann", "bob", "david"),
        thirty(i -> Integer.toString(30 - i)),
        thirty(i -> Integer.toString(i)),
        thirty(i -> ("d41d8cd98f00b204e9800998ecf842" + (10 + i)).repeat(1 + i / 25)),
        thirty(i -> "x".repeat(1 + i % 7) + "@example.com"),
        thirty(i -> "1234567890.17000000" + (10 + i)));
  }

  @ParameterizedTest
  @MethodSource
  void realColumnsNeedNoOption(List<String> values) throws IOException {
    String lines = String.join("\n", values);
    assertThat(values(open(".txt", lines, null))).isEqualTo(values);
    for (String name : List.of("id", "user_id", "visitorId", "value")) {
      assertThat(values(open(".csv", name + "\n" + lines, null))).isEqualTo(values);
      assertThat(values(open(".tsv", "n\t" + name + ("\n" + lines).replace("\n", "\n1\t"), name)))
          .isEqualTo(values);
    }
  }

  static Stream<Arguments> hasOneReading() {
    return Stream.of(
        arguments(".tsv", "\"id\"\n\"a\"\n", "id", list("a")),
        arguments(".tsv", "id\tq\na\t\"two\nlines\"\n", "id", list("a")),
        arguments(".csv", "id,q\nc\\tom,\"x\"\"y,\"\n", "id", list("c\\tom")),
        arguments(".csv", "id,q\na,\"{\"\"k\"\":\"\"\\\"\"\"\"}\"\n", "id", list("a")),
        arguments(".csv", "account\n17\n4711\n", null, list("17", "4711")),
        arguments(".csv", "id\nCORP\\tom\n", "id", list("CORP\\tom")),
        arguments(".csv", "id,q\na,\"Hello,\nfrom Ann, Rome\"\n", "id", list("a")),
        arguments(".csv", "n,key,id\n1,key,a\n2,id,b\n", "key", list("key", "id")),
        arguments(".csv", "n|userid\n1|a\n", "userId", list("a")),
        arguments(".csv", "n,id\n  \n1,a\n", "id", list(null, "a")),
        arguments(".txt", "user\n", null, list("user")),
        arguments(".csv", "ID,id\n1,a\n", "id", list("a")),
        arguments(".txt", "n,id\n1,a\n", "id", list("a")),
        arguments(".jsonl", "{\"userid\":1}\n{}", "userId", list("1", null)),
        arguments(".jsonl", "{}\n{}", "id", list(null, null)),
        arguments(
            ".jsonl",
            "{\"id\":0,\"u\":{\"v\":{\"id\":9},\"id\":1}}\n{\"u\":null}\n{\"u.id\":2}",
            "u.id",
            list("1", null, "2")),
        arguments(".csv", "id\nauth0|1\nauth0|2\n", null, list("auth0|1", "auth0|2")),
        arguments(".tsv", "n\tid\n1\t\\N\n2\t\"\"\n", "id", list("\\N", "")),
        arguments(".jsonl", "{\"ID\":1,\"id\":2}\n{\"_id\":3}", "id", list("2", null)));
  }

  @ParameterizedTest(name = "{index} {0}")
  @MethodSource
  void hasOneReading(String ending, String content, String column, List<String> expected)
      throws IOException {
    assertThat(values(open(ending, content, column))).isEqualTo(expected);
  }

  static Stream<Arguments> isRefused() {
    String bare = "--no-header";
    return Stream.of(
        arguments(".csv", "id,n\na,1\nn,id\n2,b\n", "id", "", "line 3: it repeats the header"),
        arguments(".csv", "id,n\na,1\n\"id\",n\n", "id", "", "line 3: it repeats the header"),
        arguments(
            ".csv", "id,n\na,1\n" + BOM + "ID,n\n", "id", "--as-is", "line 3: it repeats the"),
        arguments(".csv", "user_id\nu1\nu2user_id\n", null, "", "line 3: it repeats the header"),
        arguments(".txt", "Hourly export\nof events\n", "id", "--as-is", "no column \"id\""),
        arguments(".csv", "Id,ID\n1,2\n", "id", "", "more than one column"),
        arguments(".tsv", "#Version: 1\n1\ta\n", "2", bare, "--skip-rows"),
        arguments(".csv", "id,q\na,\"27\\\"\"\nb,x\"\n", "id", "--quote double", "--escape spark"),
        arguments(".jsonl", "{\"u\":[{\"id\":1}]}", "u.id", "", "is an array"),
        arguments(".csv", "a,1\nb,2\n", "id", "", "use --no-header"),
        arguments(".csv", "1,2\n3,4\n", "2", "", "line 1: the first row may be"),
        arguments(
            ".csv", "n,user_id\n1,a\n", "2", bare, "line 1: the first row looks like a header"),
        arguments(".txt", "+--+\n|id|\n|a |\n|b |\n", null, "", "a rule or a comment"),
        arguments(".txt", "title\n1,a\n2,b\n3,c\n", null, "", "whole rows of a table"),
        arguments(".csv", "a,1\nb,2\n", null, "", "use --no-header"),
        arguments(".csv", "a,1\n", "id", bare, "a position from 1"),
        arguments(".csv", "a,1\nb\n", "1", bare, "line 2: the row has 1 cell but the first has 2"),
        arguments(".csv", "1;2,5\n3;4,5\n", "1", bare, "--delimiter ';'"),
        arguments(".tsv", "id\na\\q\n", "id", "--escape backslash", "line 2: a backslash"),
        arguments(".tsv", "id\n\"a\"\n", "id", "--escape backslash", "--quote double"),
        arguments(".jsonl", "{\"userId\":1}\n{\"userid\":2}", "userId", "", "line 2: the row has"),
        arguments(".jsonl", "{\"userId\":1}\n{\"user_id\":2}", "userId", "", "has \"user_id\""),
        arguments(".csv", "id\na\n\201\n", "id", "--encoding windows-1252", "line 3: it is not"),
        arguments(".csv", utf8("id\né\n"), "id", "--encoding latin1", "as UTF-8 as well as"),
        arguments(".csv", BOM + "id\n", "id", "--encoding latin1", "the mark of UTF-8"),
        arguments(".txt", "ann\nbob\n", null, "--encoding utf-16", "doesn't seem to be in"),
        arguments(".txt", in("UTF-16", "ab\n") + "\0", null, "--encoding utf-16", "cut short"),
        arguments(".txt", in("UTF-16", "ab\n"), null, "--as-is", "--encoding"),
        arguments(".txt", "ORC\n\6\022\4", null, "--as-is", "an ORC file"),
        arguments(".txt", "Obj\1\4\026avro", null, "--as-is", "an Avro file"),
        arguments(".csv", "SEQ\6\031org", null, "--as-is", "a SequenceFile"),
        arguments(".txt", "ARROW1\0\0", null, "--as-is", "an Arrow file"));
  }

  @ParameterizedTest(name = "{index} {4}")
  @MethodSource
  void isRefused(String ending, String content, String column, String given, String message) {
    options = given;
    assertThatThrownBy(() -> values(open(ending, content, column)))
        .isInstanceOf(PermacodeException.class)
        .hasMessageStartingWith(file(ending).toString())
        .hasMessageContaining(message);
  }

  @Test
  void objectsNeedNoLineBreakBetweenThem() throws IOException {
    Input input = open(".json", "{\"id\":\"}{\\\"}{\"}{\"n\":[{},{}]} {\"id\":7}\n{}{}", "id");
    assertThat(values(input)).containsExactly("}{\"}{", null, "7", null, null);
    assertThat(encode(".json", input, WHOLE_TABLE, String::length).lines())
        .hasSize(5)
        .contains("{\"id\":7,\"id_code\":1}");

    int objects = Window.MAX_ROW_BYTES / 1000;
    String object = "{\"id\":\"a\",\"n\":\"" + "x".repeat(1000) + "\"}";
    assertThat(values(open(".json", object.repeat(objects), "id"))).hasSize(objects);
  }

  @Test
  void aJsonFileThatNeverHasTheFieldHoldsNullsOnlyIfThatIsSaid() throws IOException {
    assertThatThrownBy(() -> open(".json", "{\"uid\":3}\n{}\n", "id"))
        .hasMessageContainingAll(
            "in.json: it has no column \"id\", only \"uid\"", "--allow-absent");
    options = "--allow-absent";
    assertThat(values(open(".json", "{\"n\":3}\n{}\n", "id"))).containsExactly(null, null);
  }

  @Test
  void anOptionOrAKindSaysWhatAnUnusualFirstLineIs() throws IOException {
    String lines = "who\n12345678\n23456789\n";
    options = "--skip-rows 1";
    assertThat(values(open(".txt", lines, null))).containsExactly("12345678", "23456789");
    for (String option : List.of("--no-header", "--as integer")) {
      options = option;
      assertThat(values(open(".txt", lines, null))).startsWith("who");
    }
  }

  @Test
  void aKindLeavesOddValuesToTheDictionarysRule() throws IOException {
    options = "--as uuid";
    List<String> junk = list("\377", "a\\tb", "\1", "(1 row)", "id");
    assertThat(values(open(".tsv", "id\n" + String.join("\n", junk) + "\n", "id"))).isEqualTo(junk);
  }

  @Test
  void linesAboveTheRowsArePassedOverAndLeftOutOfTheOutput() throws IOException {
    options = "--skip-rows 2";
    for (String ending : List.of(".csv", ".csv.gz")) {
      Input input = open(ending, BOM + "a \"title\r\n\r\nn,id\r\n1,ann\r\n", "id", 4);
      assertThat(encode(ending, input, WHOLE_TABLE, String::length))
          .isEqualTo(BOM + "n,id,id_code\r\n1,ann,3\r\n");
    }
    assertThat(values(open(".jsonl", "x\ny\n{\"id\":1}", "id"))).containsExactly("1");
    assertThat(values(open(".csv", "x\n", "id"))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"þ", "||", "€~"})
  void aDelimiterMayHaveSeveralBytes(String delimiter) throws IOException {
    options = "--quote double --delimiter " + delimiter;
    String rows = "1@aé|b@€\n2@\"c@d\"@\n".repeat(20_000);
    Input input = open(".txt", utf8(("n@id@q\n" + rows).replace("@", delimiter)), "id", 1000);
    assertThat(values(input))
        .hasSize(40_000)
        .containsOnly(utf8("aé|b"), utf8("c" + delimiter + "d"));
    assertThat(encode(".txt", input, WHOLE_TABLE, _ -> 7))
        .isEqualTo(utf8(("n@id@q@id_code\n" + rows.replace("\n", "@7\n")).replace("@", delimiter)));
  }

  @Test
  void codesAloneHaveAnEmptyLineJustWhereTheirTableHas() throws IOException {
    Input input = open(".csv", "n,id\n1,\n\n2,ann\n3,\n\n", "id", 4);
    assertThat(encode(".csv", input, NEW_COLUMN_ONLY, String::length))
        .isEqualTo("id_code\n\"\"\n\n3\n\"\"\n\n");
    options = "--quote none --as-is";
    assertThat(decode(".csv", open(".csv", "code\n\"\"\n3\n", null), NEW_COLUMN_ONLY, _ -> "a"))
        .isEqualTo("code_value\n\na\n");
  }

  @Test
  void twoQuotesInAListMayBeANull() throws IOException {
    options = "--quote double";
    assertThat(open(".txt", "a\n\"\"\n", null).emptyMayBeNull()).isTrue();
    assertThat(open(".jsonl", "{\"id\":\"\"}", null).emptyMayBeNull()).isFalse();
  }

  @Test
  void anOutputIsWrittenAsItsInputWas() throws IOException {
    options = "--no-header --escape backslash";
    Input bare = open(".tsv", "a\\\nb\t1\n\\N\t2\n", "1");
    assertThat(encode(".tsv", bare, WHOLE_TABLE, String::length))
        .isEqualTo("a\\\nb\t1\t3\n\\N\t2\t\\N\n");
    assertThat(encode(".tsv", bare, NEW_COLUMN_ONLY, String::length)).isEqualTo("3\n\"\"\n");
    assertThat(bare.rewrite(NewColumn.CODE, WHOLE_TABLE).newNames()).containsExactly("3");

    for (String encoding : List.of("UTF-16", "x-UTF-16LE-BOM", "UTF-32LE", "cp1252", "GB18030")) {
      options = "--encoding " + encoding.replace("x-UTF-16LE-BOM", "UTF-16");
      String rows = "é€;1\r\n".repeat(50_000);
      Input input = open(".csv.gz", in(encoding, "clé;n\r\n" + rows), "clé");
      assertThat(encode(".csv.gz", input, WHOLE_TABLE, String::length))
          .isEqualTo(in(encoding, "clé;n;clé_code\r\n" + rows.replace("1", "1;5")));
    }
    options = "--encoding latin1";
    Input codes = open(".csv", "code\n1\n", null);
    assertThatThrownBy(() -> decode(".csv", codes, WHOLE_TABLE, _ -> utf8("€")))
        .hasMessageContaining("line 2: ISO-8859-1 can't hold the value");
  }
}
